// Takes each message that is routed by name one step closer to the name's master.
#pragma once

#include <deque>
#include <string>

#include "directory/directory.hpp"
#include "directory/route_cache.hpp"
#include "master/master.hpp"
#include "requester/route_resolver.hpp"

namespace interlock {

// A node that masters the name handles the message. Any other node passes it to the directory node,
// which passes it to the recorded master or chooses one. There is no separate lookup.
class Router final : public RouteResolver {
 public:
  Router(NodeContext& context, const LockPolicy& policy, Directory& directory, Master& master)
      : context_(context), policy_(policy), directory_(directory), master_(master) {}

  NodeId find_route(const HashedName& name) const override;
  void record_route(const HashedName& name, NodeId master) override;

  void handle(MemberId sender, const AcquireMessage& message);
  void handle(MemberId sender, const RestoreMessage& message);
  void handle(MemberId sender, const LocateMessage& message);
  void handle(MemberId sender, const AssignMessage& message);
  void handle(MemberId sender, const RemoveMessage& message);
  void handle(MemberId sender, const RegisterMessage& message);

  // Drops the messages that wait for a shard's registrations. Their origins send them again.
  void install_view() { parked_messages_.clear(); }
  bool has_parked_messages() const { return !parked_messages_.empty(); }
  // Routes one slice of them again. Needs the registrations to be complete.
  void release_parked_messages();

 private:
  struct ParkedMessage {
    MessageType type = 0;
    std::string payload;
  };

  template <typename Message>
  void route_message(const Message& message);
  void handle_mastered(PoolIndex resource, const HashedName& name, const AcquireMessage& message);
  void handle_mastered(PoolIndex resource, const HashedName& name, const RestoreMessage& message);
  void handle_mastered(PoolIndex resource, const HashedName& name, const LocateMessage& message);
  void handle_unmastered(bool is_orphaned, const HashedName& name, const AcquireMessage& message);
  void handle_unmastered(bool is_orphaned, const HashedName& name, const RestoreMessage& message);
  void handle_unmastered(bool is_orphaned, const HashedName& name, const LocateMessage& message);
  void assign_master(const HashedName& name, const AcquireMessage& message);

  NodeContext& context_;
  const LockPolicy& policy_;
  Directory& directory_;
  Master& master_;
  RouteCache route_cache_;
  // Bounded by the members' limits on unanswered requests and restores.
  std::deque<ParkedMessage> parked_messages_;
};

}  // namespace interlock
