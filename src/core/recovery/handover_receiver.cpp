#include "recovery/handover_receiver.hpp"

#include <algorithm>
#include <span>

namespace interlock {
namespace {

// No index of a lock has this bit.
constexpr MasterHandle kTemporaryHandleBit = 1U << 30;

}  // namespace

// A witness trusts its records in the new epoch only after every earlier transfer has arrived here.
void HandoverReceiver::end_epoch(const View& previous_view) {
  pending_replies_.clear();
  while (!temporary_records_.empty()) {
    erase_temporary_records(temporary_records_.begin()->first);
  }
  const NodeMask changed_masters = context_.get_changed_masters(previous_view);
  std::erase_if(continued_transfers_, [&](const auto& entry) {
    return (changed_masters &
            (get_node_bit(entry.first) | get_node_bit(context_.get_local_node()))) != 0;
  });
}

void HandoverReceiver::handle_message(MemberId sender, const SuspendMessage& message) {
  if (message.destination >= kMaxNodeCount ||
      (context_.view.get_serving_nodes() & get_node_bit(message.destination)) == 0) {
    throw ProtocolError(fmt::format("destination={} is not serving", message.destination));
  }
  link_.suspend_locks(get_node(sender), message);
  PendingReply reply{sender, message.round};
  for (WitnessRecordMessage record : message.records) {
    const std::optional<NodeId> witness = serving_.directory.get_shard_map().find_witness(
        get_shard(HashedName(record.name)), context_.get_local_node());
    if (witness) {
      record.handle = kTemporaryHandleBit | (++last_temporary_handle_ % kTemporaryHandleBit);
      record.acknowledge = true;
      reply.record_numbers[*witness] = witness_link_.send_temporary_record(*witness, record);
      temporary_records_[{get_node(sender), message.round.value}].push_back(
          {*witness, record.handle, std::string(record.name)});
    }
  }
  // A master counts the replies of each round, so their order does not matter.
  if (reply.record_numbers.empty()) {
    context_.send(sender, SuspendReply{message.round});
  } else {
    pending_replies_.push_back(std::move(reply));
  }
}

void HandoverReceiver::send_witnessed_replies() {
  std::erase_if(pending_replies_, [this](const PendingReply& reply) {
    const bool is_witnessed = std::ranges::all_of(reply.record_numbers, [this](const auto& entry) {
      return witness_link_.is_acknowledged(entry.first, entry.second);
    });
    if (is_witnessed) {
      context_.send(reply.master, SuspendReply{reply.round});
    }
    return is_witnessed;
  });
}

void HandoverReceiver::handle_message(MemberId sender, const ResumeMessage& message) {
  link_.resume_locks(get_node(sender), message);
  erase_temporary_records({get_node(sender), message.round.value});
}

void HandoverReceiver::erase_temporary_records(RoundKey round) {
  if (const auto entry = temporary_records_.extract(round)) {
    for (const auto& [witness, handle, name] : entry.mapped()) {
      if ((context_.view.get_serving_nodes() & get_node_bit(witness)) != 0) {
        witness_link_.send_temporary_record(witness, {.handle = handle, .name = name});
      }
    }
  }
}

void HandoverReceiver::handle_message(MemberId sender, const RebindMessage& message) {
  link_.rebind_locks(get_node(sender), message);
  for (const auto& entry : message.locks) {
    completer_.resume_rebound_delivery(entry.lock);
  }
}

void HandoverReceiver::handle_message(MemberId sender, const TransferMessage& message) {
  context_.fencing_clock.observe_token(message.last_token);
  serving_.master.raise_last_sequence(message.last_sequence);
  if (message.is_continued) {
    return continued_transfers_[get_node(sender)].push_back(encode(message));
  }
  const auto parts = continued_transfers_.extract(get_node(sender));
  if (!parts) {
    return install_resources(get_node(sender), message.locks);
  }
  std::vector<TransferredLock> locks;
  for (const std::string& part : parts.mapped()) {
    std::ranges::copy(decode<TransferMessage>(part).locks, std::back_inserter(locks));
  }
  std::ranges::copy(message.locks, std::back_inserter(locks));
  install_resources(get_node(sender), locks);
}

// The shard may have moved on since the sender's epoch. This node then has yet to register.
void HandoverReceiver::install_resources(NodeId sender, const std::vector<TransferredLock>& locks) {
  Master& master = serving_.master;
  for (const TransferredLock& lock : locks) {
    if (!lock.name.empty()) {
      master.get_resources().prefetch_slot(HashedName(lock.name).hash);
    }
  }
  std::vector<PoolIndex> handles;
  std::vector<std::pair<PoolIndex, std::size_t>> resources;  // With their lock counts.
  for (auto first = locks.begin(); first != locks.end();) {
    const auto last = std::find_if(first + 1, locks.end(),
                                   [](const TransferredLock& lock) { return !lock.name.empty(); });
    const PoolIndex resource = master.install_holders({first, last}, handles);
    if (const HashedName name(first->name); serving_.directory.is_local(name)) {
      serving_.directory.remove_master(name, sender);
    } else {
      master.get_resources().mark_displaced(resource);
    }
    resources.emplace_back(resource, last - std::exchange(first, last));
  }
  context_.statistics.rebuilt_resource_count += resources.size();

  std::map<MemberId, RebindMessage> messages;
  for (std::size_t index = 0; index < locks.size(); ++index) {
    const auto [owner, id] = locks[index].reference;
    RebindMessage& message = messages[owner];
    if (message.locks.size() == kMaxHandoverLockCount) {
      context_.send(owner, std::exchange(message, {}));
    }
    message.locks.push_back({id, locks[index].handle, handles[index]});
  }
  for (const auto& [owner, message] : messages) {
    context_.send(owner, message);
  }

  std::size_t offset = 0;
  for (const auto& [resource, count] : resources) {
    master.install_requests(resource, std::span(locks).subspan(offset, count),
                            std::span(handles).subspan(offset, count));
    offset += count;
  }
}

}  // namespace interlock
