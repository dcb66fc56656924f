#include "simulator/checks/witness_checker.hpp"

#include <algorithm>

namespace interlock::simulator {

void WitnessChecker::handle_send(MemberId sender, MemberId receiver, std::string_view bytes) {
  const View& view = cluster_.get_engine(get_node(sender)).get_membership().get_view();
  const auto get_master_id = [&](MemberId member) {
    return make_member_id(get_node(member), view.role_epochs[get_node(member)]);
  };
  Records& records = records_[{get_master_id(sender), get_master_id(receiver)}];
  std::optional<WitnessCompleteMessage> confirmation;
  while (!bytes.empty()) {
    const Frame frame = take_frame(bytes);
    if (frame.type == WitnessRecordMessage::kType) {
      const auto message = decode<WitnessRecordMessage>(frame.payload);
      const WitnessRecord& record = message.witness_record;
      records[std::string(message.name)][{message.handle, record.is_assignment}] = record.mode;
    } else if (frame.type == WitnessResetMessage::kType) {
      const auto message = decode<WitnessResetMessage>(frame.payload);
      std::erase_if(records, [&](const auto& entry) {
        return std::ranges::binary_search(message.shards, get_shard(HashedName(entry.first)));
      });
    } else if (frame.type == WitnessCompleteMessage::kType) {
      confirmation = decode<WitnessCompleteMessage>(frame.payload);
    } else if (frame.type == FlushMarkerMessage::kType) {
      confirmation.reset();  // It was of an earlier epoch than `view`.
    }
  }
  if (confirmation) {
    check_records(get_node(sender), get_node(receiver), records, *confirmation);
  }
}

// In another node's shard, a directory entry may be the bound.
void WitnessChecker::check_records(NodeId master, NodeId witness, const Records& records,
                                   const WitnessCompleteMessage& message) {
  const Engine& engine = cluster_.get_engine(master);
  const ShardMap& map = get_shard_map(engine.get_membership().get_view().get_directory_nodes());
  const auto check_lock = [&](const LockDescription& lock) {
    const Mode mode = lock.held_mode.value_or(Mode::NL);
    const ShardId shard = get_shard(HashedName(lock.name));
    if (mode == Mode::NL || lock.master.value_or(master) != master ||
        map.get_owner(shard) != master || map.find_witness(shard, master) != witness ||
        std::ranges::binary_search(message.incomplete_shards, shard)) {
      return;
    }
    const auto is_bound = [mode](const auto& record) { return is_at_least(record.second, mode); };
    const auto entry = records.find(lock.name);
    if (entry == records.end() || std::ranges::none_of(entry->second, is_bound)) {
      throw Violation("witness", "node {} confirms shard={} to node {} without its {} lock on {}",
                      master, shard, witness, get_mode_name(mode), lock.name);
    }
  };
  engine.scan_locks(0, UINT32_MAX, check_lock);
}

const ShardMap& WitnessChecker::get_shard_map(NodeMask directory_nodes) {
  const auto [entry, is_new] = shard_maps_.try_emplace(directory_nodes);
  if (is_new) {
    entry->second.assign_shards(directory_nodes);
  }
  return entry->second;
}

}  // namespace interlock::simulator
