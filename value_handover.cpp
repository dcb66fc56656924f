#include "master/value_handover.hpp"

namespace interlock {

void ValueHandover::handle_master_change(const View& previous_view) {
  discard_values();
  if (context_.view.epoch != previous_view.epoch + 1) {
    return;
  }
  const NodeMask demoted_nodes = context_.view.demoted_nodes & previous_view.get_serving_nodes();
  if ((demoted_nodes & get_node_bit(context_.get_local_node())) != 0) {
    send_values();
  } else {
    senders_ = demoted_nodes;
  }
}

void ValueHandover::send_values() {
  resources_.get_records().visit_all([this](PoolIndex index) {
    const Resource& resource = resources_[index];
    if (has_bytes(resource.value) &&
        (LockQueues::get_held_modes(resource.queues) & kWriterModes) == 0 &&
        !resource.is_restricted()) {
      const HashedName name = resources_.get_name(index);
      context_.outbox.send(shard_map_.get_directory_node(name),
                           ValueHandoverMessage{context_.view.epoch, name.bytes,
                                                values_.get_field(resource.value).value_or("")});
    }
  });
}

void ValueHandover::handle_message(MemberId sender, const ValueHandoverMessage& message) {
  const NodeId node = get_node(sender);
  if ((senders_ & get_node_bit(node)) != 0 && message.epoch == context_.view.role_epochs[node]) {
    entries_.push_back({std::string(message.name), make_value_block(message.value)});
  }
}

void ValueHandover::apply_values() {
  for (const Entry& entry : entries_) {
    const HashedName name(entry.name);
    const PoolIndex index = resources_.find(name);
    if (index != 0 && !resources_[index].is_idle &&
        resources_[index].value == StoredValue::invalid && !written_names_.contains(name.hash)) {
      values_.assign(resources_[index].value, entry.value.get_bytes());
    }
  }
  discard_values();
}

void ValueHandover::discard_values() {
  senders_ = 0;
  entries_ = std::vector<Entry>();
  written_names_ = PageHashSet<std::uint64_t>();
}

}  // namespace interlock
