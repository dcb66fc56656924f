// Carries value blocks from a demoted or leaving master to its successors.
#pragma once

#include <functional>

#include "base/page_containers.hpp"
#include "master/resource_table.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// A master that has stopped granting has the latest value of each resource without a writer. Its
// successor can vouch for that copy only if it took over directly, so each further change of
// masters discards the copies. Until every lock is restored, a copy follows the successor's writes.
//
// A demoted master also sends the value of a resource with a writer, and forwards that writer's
// late write. Such a copy is the latest only if every member reports without a write at the
// successor.
class ValueHandover {
 public:
  // recall_copies(resource) precedes the return of a value that was invalid.
  ValueHandover(NodeContext& context, const ShardMap& shard_map, ResourceTable& resources,
                ValueStore& values, const LockQueues& queues,
                std::function<void(Resource&)> recall_copies)
      : context_(context),
        shard_map_(shard_map),
        resources_(resources),
        values_(values),
        queues_(queues),
        recall_copies_(std::move(recall_copies)) {}

  // Sends the value of `resource`, if it is certain, to its directory node in `successors`.
  void send_value(PoolIndex resource, const ShardMap& successors, std::uint32_t epoch) const;

  // Needs the new shard map, and precedes Master::clear().
  void handle_master_change(const View& previous_view);
  // Throws ProtocolError.
  void handle_message(MemberId sender, const ValueHandoverMessage& message);
  void handle_message(MemberId sender, const LateWriteMessage& message);
  // Takes an update or a release that is addressed to an ended master on this node.
  template <typename Message>
  void forward_late_write(MemberId sender, const Message& message) {
    if (message.written_value && context_.is_demoted()) {
      context_.outbox.broadcast(
          context_.view.get_serving_nodes(),
          LateWriteMessage{
              context_.view.epoch - 1, {sender, message.lock}, *message.written_value});
    }
  }
  // Precedes each new lock. Returns whether the resource had no lock, and now has the value of a
  // copy.
  bool try_initialize_value(PoolIndex resource, const HashedName& name) {
    return is_active_ && resources_[resource].is_idle && try_apply_copy(resource, name);
  }
  void record_write(PoolIndex resource) {
    if (is_active_) [[unlikely]] {
      update_copy(resource);
    }
  }
  // Needs every member's locks to be restored.
  void finish_handover();

 private:
  struct Copy {
    StoredName name;
    std::uint8_t sender = 0;
    bool is_relinquished = false;
    bool has_writer = false;
    bool is_written = false;  // By this master. It is used only once its sender is known.
    StoredValue value = StoredValue::empty;
    std::uint32_t epoch = 0;
  };

  bool has_ended(NodeId sender, std::uint32_t epoch) const {
    return (senders_ & get_node_bit(sender)) != 0 && epoch == sender_epoch_;
  }
  void send_writer_value(PoolIndex resource, std::uint32_t epoch) const;
  bool try_apply_copy(PoolIndex resource, const HashedName& name);
  PoolIndex find_or_create_copy(const HashedName& name);
  void update_copy(PoolIndex resource);
  // Keeps them if a leaving master has sent one in `epoch`.
  void clear_copies(std::uint32_t epoch);

  NodeContext& context_;
  const ShardMap& shard_map_;
  ResourceTable& resources_;
  ValueStore& values_;
  const LockQueues& queues_;
  std::function<void(Resource&)> recall_copies_;
  bool is_active_ = false;  // Some copy may be usable, now or later in this takeover.
  std::uint32_t master_change_epoch_ = 0;
  // The masters that the latest change of masters ended, and their last epoch.
  NodeMask senders_ = 0;
  std::uint32_t sender_epoch_ = 0;
  std::uint32_t latest_copy_epoch_ = 0;
  NameTable<Copy> copies_;
  PageHashMap<std::pair<MemberId, LockId>, PoolIndex> copies_by_writer_;
  ValueStore copied_values_;
};

}  // namespace interlock
