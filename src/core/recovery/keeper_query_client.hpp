// Runs this node's queries of the lock log.
#pragma once

#include <map>

#include "protocol/encoded_list.hpp"
#include "recovery/deferred_tasks.hpp"

namespace interlock {

// One part of a query is in flight at a time, so a large one stalls no node. A new keeper restarts
// a listing, and ends a purge with `retryable`, since the reply for some locks may be lost.
class KeeperQueryClient {
 public:
  using Output = std::shared_ptr<EncodedList<LockDetails>>;
  // The second argument is KeeperReply::covers_orphan.
  using EndHandler = std::function<void(StatusCode, bool)>;

  KeeperQueryClient(NodeContext& context, Requester& requester, DeferredTasks& tasks)
      : context_(context),
        link_(requester.get_link().get_publisher().get_keeper_link()),
        tasks_(tasks) {}

  // See LockQuery::restarts_timeout. `output` may be null for a query with `departed`.
  Status start_query(KeeperQuery message, bool restarts_timeout, Output output,
                     EndHandler handle_end);
  // Ends with `status` each query whose timeout began at or before `time`.
  void fail_older(MonotonicTime time, StatusCode status);

 private:
  struct Query {
    KeeperQuery message;
    bool restarts_timeout = false;
    Output output;
    EndHandler handle_end;
    MonotonicTime start_time;          // Of its timeout.
    MemberId keeper = MemberId::none;  // Of the latest part. The cursor is an index of its store.
  };

  void send_part(std::uint64_t id);
  void handle_reply(std::uint64_t id, const KeeperReply& reply);
  void finish_query(std::uint64_t id, StatusCode status, bool covers_orphan);

  NodeContext& context_;
  KeeperLink& link_;
  DeferredTasks& tasks_;
  std::map<std::uint64_t, Query> queries_;
  std::uint64_t last_query_id_ = 0;
};

}  // namespace interlock
