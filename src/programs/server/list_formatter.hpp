// Fetches, sorts and encodes long lock lists on a thread of its own, so that they delay no other
// client of the socket. Not thread-safe.
#pragma once

#include <deque>
#include <interlock/interlock.hpp>
#include <memory>
#include <optional>

#include "base/byte_queue.hpp"
#include "posix/job_thread.hpp"
#include "server/client_lock_table.hpp"
#include "server/pending_reply.hpp"

namespace interlock::server {

class ListFormatter {
 public:
  struct Reply {
    ConnectionId connection = 0;
    // It has unused space on both sides, for the connection's earlier and later output.
    ByteQueue bytes;
  };

  // `queue` outlives the formatter.
  explicit ListFormatter(CompletionQueue& queue) : queue_(queue) {}

  // Takes the result of the ended query of `connection`. Returns it if it is short. Otherwise it
  // returns nothing, and take_reply() later returns the encoded `reply` with it.
  std::optional<Result<std::vector<LockDetails>>> take_short_list(ConnectionId connection,
                                                                  const PendingReply& reply,
                                                                  bool is_resp3);
  bool has_pending_reply() const { return !replies_.empty(); }
  // Returns the oldest reply if it is complete.
  std::optional<Reply> take_reply();

 private:
  CompletionQueue& queue_;
  std::deque<std::pair<ConnectionId, std::future<ByteQueue>>> replies_;
  std::unique_ptr<posix::JobThread> thread_;  // Starts with the first long list.
};

}  // namespace interlock::server
