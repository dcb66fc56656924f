// The socket server's copy of the lockspaces, and the opening of their services.
#pragma once

#include "protocol/fair_share.hpp"
#include "server/lock_service.hpp"

namespace interlock::server {

// The epoll tag of a named lockspace's queue. It only ends the server's wait.
inline constexpr std::uint64_t kLockspaceQueueTag = UINT64_MAX - 8;

// `root` is the service of the default lockspace. Methods that take it may wait for the engine's
// thread. Not thread-safe.
class ServerLockspaces {
 public:
  explicit ServerLockspaces(int epoll) : epoll_(epoll) {}

  // Follows each join.
  void reset_table(LockService& root);
  // Costs one load unless a definition has changed.
  void update_table(LockService& root);
  // Rises whenever a connection's user may have gained or lost its lockspace.
  std::uint64_t get_change_count() const { return change_count_; }
  const LockspaceTable& get_table() const { return table_; }
  FairShare& get_fair_share() { return fair_share_; }

  // Afterwards root.find_service() has the result. Fails as authorize_user() does.
  Result<LockspaceId> open_lockspace(LockService& root, std::string_view name,
                                     std::uint32_t user_id);

 private:
  int epoll_;
  LockspaceTable table_;
  std::uint64_t revision_ = 0;
  std::uint64_t change_count_ = 0;
  // A command's events, its reply and its work in the engines cost about as much again.
  FairShare fair_share_{/*cost_factor=*/2};
};

}  // namespace interlock::server
