// Runs this node's queries of a resource's locks.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>

#include "directory/shard_map.hpp"
#include "protocol/lock_query.hpp"
#include "protocol/member_barrier.hpp"
#include "recovery/deferred_tasks.hpp"

namespace interlock {

// The queries of one resource share a round of messages that starts after their calls, and again in
// each new epoch.
class LockQueryClient {
 public:
  using Output = std::shared_ptr<EncodedList<LockDetails>>;

  LockQueryClient(NodeContext& context, const ShardMap& shard_map, MemberBarrier& barrier,
                  DeferredTasks& tasks)
      : context_(context), shard_map_(shard_map), barrier_(barrier), tasks_(tasks) {}

  Status start_query(std::string_view name, Output output,
                     std::function<void(StatusCode)> handle_end);
  void handle_report(MemberId sender, const LockQueryReport& report);

  // Queries wait from begin_epoch() until resume_queries(), which needs every lock to have a
  // master.
  void begin_epoch();
  void resume_queries();
  // Ends with `status` each query whose timeout began at or before `time`.
  void fail_older(MonotonicTime time, StatusCode status);

 private:
  struct Query {
    std::string name;
    Output output;
    std::function<void(StatusCode)> handle_end;
    MonotonicTime start_time;
  };

  struct QueueOrder {
    bool operator()(const ReportedLock& first, const ReportedLock& second) const;
  };

  struct Round {
    std::string name;
    std::deque<std::uint64_t> query_ids;
    // They move to `result` in slices, once all have arrived.
    std::multiset<ReportedLock, QueueOrder> locks;
    EncodedList<LockDetails> result;
    std::uint32_t part_count = 0;  // 0 while it is unknown.
    std::uint32_t finished_part_count = 0;
    std::uint32_t repetition_count = 0;
    bool lacks_persistent_lock = false;
  };

  void enqueue_query(std::uint64_t id, const std::string& name);
  void start_rounds();
  void send_query(std::uint64_t round_id, std::string_view name);
  void record_part(Round& round, const LockQueryReport& report);
  // Runs one slice of the locks and then the queries of a complete round, and schedules the next.
  void deliver_round(std::uint64_t round_id);
  void finish_query(std::uint64_t id, StatusCode status);

  NodeContext& context_;
  const ShardMap& shard_map_;
  MemberBarrier& barrier_;
  DeferredTasks& tasks_;
  std::map<std::uint64_t, Query> queries_;
  std::map<std::uint64_t, Round> rounds_;  // By the ID in their messages.
  // The resource queries without a round, by name, and those names in arrival order.
  std::map<std::string, std::deque<std::uint64_t>> waiting_queries_;
  std::deque<std::string> waiting_names_;
  std::uint64_t last_query_id_ = 0;  // Also of rounds.
  bool is_suspended_ = true;
};

}  // namespace interlock
