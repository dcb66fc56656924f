// Divides a node's recoveries among the lockspaces that have a recovery handler.
#pragma once

#include "dispatch/membership_feed.hpp"
#include "engine/engine.hpp"
#include "protocol/per_lockspace.hpp"

namespace interlock::detail {

// Each lockspace has a MembershipFeed. Those with LockspaceDefinition::has_recovery_handler also
// get recovery_requested, and the engine's recovery completes once each of them has completed it.
// So no lockspace ends another's retained locks. Not thread-safe.
class RecoveryHandlers {
 public:
  RecoveryHandlers(Engine& engine, PortTable& ports)
      : engine_(engine),
        feeds_([&ports](LockspaceId /*lockspace*/) { return MembershipFeed(ports); }) {}

  MembershipFeed& get_feed(const ClientState& client) { return feeds_[client.lockspace]; }

  void push_event(const Event& event);
  Status complete_recovery(const ClientState& client, MemberId member);
  // Completes the recoveries that await no lockspace which still has a handler. Called outside the
  // engine.
  void complete_unawaited_recoveries();
  // This node passes the recovery to another.
  void withdraw_recovery(Incarnation failed);

  // Whether each lockspace with a handler has a subscriber.
  bool has_subscribers() const;
  // Also true while some handler may act on a request, or has completed only its own part and
  // still repairs. Another node would request that part again.
  bool is_running() const;

 private:
  struct Recovery {
    LockspaceMask awaited_lockspaces = 0;
    LockspaceMask completed_lockspaces = 0;
  };

  LockspaceMask get_handled_lockspaces() const;

  Engine& engine_;
  PerLockspace<MembershipFeed> feeds_;
  std::map<Incarnation, Recovery> recoveries_;
};

}  // namespace interlock::detail
