#include "engine/router.hpp"

namespace interlock {
namespace {

HashedName parse_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) {
    throw ProtocolError(fmt::format("a message has a name of invalid size={}", name.size()));
  }
  return HashedName(name);
}

}  // namespace

NodeId Router::find_route(const HashedName& name) const {
  const NodeId directory_node = directory_.get_shard_map().get_directory_node(name);
  const ResourceTable& resources = master_.get_resources();
  if (directory_node == context_.get_local_node() ||
      (resources.may_be_assigned(name) && resources.find(name) != 0)) {
    return context_.get_local_node();
  }
  const std::optional<NodeId> master = route_cache_.find(name);
  return master && (context_.view.nodes & get_node_bit(*master)) != 0 ? *master : directory_node;
}

void Router::record_route(const HashedName& name, NodeId master) {
  if (master == directory_.get_shard_map().get_directory_node(name)) {
    route_cache_.erase(name);
  } else {
    route_cache_.insert(name, master);
  }
}

template <typename Message>
void Router::route_message(const Message& message) {
  const Route& route = message.route;
  if (route.epoch != context_.view.epoch) {
    return;
  }
  if (!context_.view.contains(route.origin)) {
    throw ProtocolError("a routed message has an unknown origin");
  }
  const HashedName name = parse_name(route.name);
  if (const PoolIndex resource = master_.get_resources().find(name)) {
    handle_mastered(resource, name, message);
    return;
  }
  if (!directory_.is_local(name)) {
    context_.outbox.send(directory_.get_shard_map().get_directory_node(name), message);
    return;
  }
  const DirectoryAnswer answer = directory_.look_up(name);
  if (answer.kind == DirectoryAnswer::Kind::mastered) {
    context_.outbox.send(answer.master, message);
  } else if (answer.kind == DirectoryAnswer::Kind::unknown) {
    parked_messages_.push_back({Message::kType, encode(message)});
  } else {
    handle_unmastered(answer.kind == DirectoryAnswer::Kind::orphaned, name, message);
  }
}

void Router::handle(MemberId /*sender*/, const AcquireMessage& message) { route_message(message); }
void Router::handle(MemberId /*sender*/, const RestoreMessage& message) { route_message(message); }
void Router::handle(MemberId /*sender*/, const LocateMessage& message) { route_message(message); }

void Router::handle_mastered(PoolIndex resource, const HashedName& name,
                             const AcquireMessage& message) {
  ResourceTable& resources = master_.get_resources();
  const MemberId origin = message.route.origin;
  if (policy_.placement == Placement::adaptive && origin != context_.self &&
      resources[resource].usage.is_about_to_dominate(get_node(origin), policy_) &&
      resources.can_erase(resource) && directory_.is_local(name)) {
    resources.erase(resource);
    assign_master(name, message);
    return;
  }
  master_.handle(resource, message);
}

void Router::handle_mastered(PoolIndex resource, const HashedName& /*name*/,
                             const RestoreMessage& message) {
  master_.handle(resource, message);
}

void Router::handle_mastered(PoolIndex /*resource*/, const HashedName& /*name*/,
                             const LocateMessage& message) {
  context_.send(message.route.origin, LocatedMessage{message.query, context_.get_local_node()});
}

void Router::handle_unmastered(bool is_orphaned, const HashedName& name,
                               const AcquireMessage& message) {
  if (is_orphaned) {
    master_.handle(master_.create_frozen_resource(name), message);
  } else if (policy_.placement == Placement::first_requester &&
             message.route.origin != context_.self) {
    assign_master(name, message);
  } else {
    master_.handle(master_.get_resources().create(name), message);
  }
}

void Router::handle_unmastered(bool is_orphaned, const HashedName& name,
                               const RestoreMessage& message) {
  if (!is_orphaned) {
    throw ProtocolError("a restored lock names a resource whose master has not departed");
  }
  master_.handle(master_.create_frozen_resource(name), message);
}

void Router::handle_unmastered(bool /*is_orphaned*/, const HashedName& /*name*/,
                               const LocateMessage& message) {
  context_.send(message.route.origin, LocatedMessage{message.query, std::nullopt});
}

void Router::assign_master(const HashedName& name, const AcquireMessage& message) {
  ++context_.statistics.remastered_resource_count;
  directory_.record_master(name, message.route.origin);
  context_.send(message.route.origin, AssignMessage{message});
}

// The resource is created even if the request's epoch is over, since the sender has recorded it.
void Router::handle(MemberId /*sender*/, const AssignMessage& message) {
  const HashedName name = parse_name(message.acquire.route.name);
  ResourceTable& resources = master_.get_resources();
  if (resources.find(name) != 0) {
    throw ProtocolError("an assignment names a resource that this node already masters");
  }
  const PoolIndex resource = resources.create_assigned(name);
  if (message.acquire.route.epoch == context_.view.epoch) {
    route_message(message.acquire);
  } else {
    resources.mark_idle(resource);
  }
}

void Router::handle(MemberId sender, const RemoveMessage& message) {
  directory_.remove_master(HashedName(message.name), sender);
}

void Router::handle(MemberId sender, const RegisterMessage& message) {
  const HashedName name = parse_name(message.name);
  if (message.epoch == context_.view.epoch && directory_.is_local(name) &&
      sender != context_.self) {
    directory_.record_master(name, sender);
  }
}

void Router::release_parked_messages() {
  for (std::uint32_t count = 0; count < context_.slice_size && has_parked_messages(); ++count) {
    const ParkedMessage parked = std::move(parked_messages_.front());
    parked_messages_.pop_front();
    if (parked.type == AcquireMessage::kType) {
      route_message(decode<AcquireMessage>(parked.payload));
    } else if (parked.type == RestoreMessage::kType) {
      route_message(decode<RestoreMessage>(parked.payload));
    } else {
      route_message(decode<LocateMessage>(parked.payload));
    }
  }
}

}  // namespace interlock
