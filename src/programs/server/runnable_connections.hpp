// Chooses the connections of each round.
#pragma once

#include <bit>
#include <queue>
#include <tuple>

#include "protocol/fair_share.hpp"
#include "server/limits.hpp"

namespace interlock::server {

class Connection;

// Each lockspace takes its turn, and within one the lowest rank comes first. Not thread-safe.
class RunnableConnections {
 public:
  explicit RunnableConnections(const FairShare& fair_share) : fair_share_(fair_share) {}

  void add_connection(Connection& connection, LockspaceId lockspace, MonotonicTime rank) {
    queues_[lockspace].emplace(rank, ++added_count_, &connection);
    lockspaces_ |= get_lockspace_bit(lockspace);
  }

  // When take_connections() next has a result: kNever, or a time that may have passed.
  MonotonicTime get_next_time() const {
    MonotonicTime time = kNever;
    for (LockspaceMask mask = lockspaces_; mask != 0; mask &= mask - 1) {
      const LockspaceId lockspace = std::countr_zero(mask);
      time = std::min(time, fair_share_.get_turn(lockspace) == FairShare::Turn::none
                                ? fair_share_.get_resume_time(lockspace)
                                : MonotonicTime::min());
    }
    return time;
  }

  // Appends up to `max_count` connections to `round`.
  void take_connections(std::size_t max_count, auto& round) {
    // Each lockspace is the first in turn, since `max_count` may be small.
    for (LockspaceMask mask = std::rotr(lockspaces_, ++first_lockspace_); mask != 0;
         mask &= mask - 1) {
      const LockspaceId lockspace =
          (std::countr_zero(mask) + first_lockspace_) % kMaxLockspaceCount;
      const FairShare::Turn turn = fair_share_.get_turn(lockspace);
      Queue& queue = queues_[lockspace];
      for (std::size_t count = turn == FairShare::Turn::full      ? max_count
                               : turn == FairShare::Turn::reduced ? kMaxConnectionsPerReducedTurn
                                                                  : 0;
           count != 0 && !queue.empty() && round.size() < max_count; --count, queue.pop()) {
        round.push_back(std::get<Connection*>(queue.top()));
      }
      lockspaces_ &= queue.empty() ? ~get_lockspace_bit(lockspace) : ~LockspaceMask{0};
    }
  }

 private:
  // By rank, and then in FIFO order.
  using Entry = std::tuple<MonotonicTime, std::uint64_t, Connection*>;
  using Queue = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;

  const FairShare& fair_share_;
  std::array<Queue, kMaxLockspaceCount> queues_;
  LockspaceMask lockspaces_ = 0;  // Those with a connection.
  std::uint64_t added_count_ = 0;
  std::uint8_t first_lockspace_ = 0;
};

}  // namespace interlock::server
