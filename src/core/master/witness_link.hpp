// Makes the locks that this node holds at its own master known to a second node.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "master/answer_gate.hpp"
#include "master/resource_table.hpp"
#include "protocol/byte_window.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// An answer to the local requester waits until the witness has acknowledged every earlier record.
// So a witness that stops acknowledging has an upper bound on all that this node can ever use.
//
// A shard's records last for as long as its master and its witness do, unless the master gains the
// shard. The witness of an owned shard must also know its assigned names and the master's lost
// locks, for which the former owner's directory stood. In each epoch, a witness trusts the records
// only after WitnessCompleteMessage, so no answer waits beyond the end of its epoch.
class WitnessLink {
 public:
  WitnessLink(NodeContext& context, const ShardMap& shard_map, ResourceTable& resources,
              LockQueues& queues)
      : context_(context), shard_map_(shard_map), resources_(resources), queues_(queues) {}

  // Sends `message` about a lock on `resource` to its owner, in order with earlier ones. A handover
  // then suspends the locks again, since a RebindMessage could overtake `message`.
  template <typename Message>
  void send_to_owner(MemberId owner, PoolIndex resource, const Message& message) {
    resources_[resource].is_unchanged = false;
    send_behind_records(owner, awaited_nodes_ != 0 ? find_witness(owner, resource) : std::nullopt,
                        message);
  }
  // The same for any locks whose resources have `witness`.
  template <typename Message>
  void send_behind_records(MemberId owner, std::optional<NodeId> witness, const Message& message) {
    if (!witness || owner != context_.self || links_[*witness].answer_sizes.empty()) {
      gate_.send(owner, message);
      return;
    }
    Link& link = links_[*witness];
    const std::size_t previous_size = link.answers.get_size();
    context_.outbox.append_message(link.answers, message);
    link.answer_sizes.back() += link.answers.get_size() - previous_size;
  }

  // Sends a message that tells the owner of `lock` a grant, a position or a conflict.
  template <typename Message>
  void send_decision(MasterLockIndex lock, const Message& message) {
    const MasterLock& record = queues_.get_lock(lock);
    if (record.owner == context_.self) {
      send_record(lock, make_witness_record(lock), true);
    }
    send_to_owner(record.owner, record.resource, message);
  }

  // For a change that lets the owner do nothing new.
  void report_change(MasterLockIndex lock) {
    if (queues_.get_lock(lock).owner == context_.self) {
      send_record(lock, make_witness_record(lock), false);
    }
  }
  // The same for a restored lock. No witness trusts an unsynchronized shard, so the record is left
  // to the scan, which has a window, if that has yet to reach `lock`.
  void report_restore(MasterLockIndex lock) {
    if (const MasterLock& record = queues_.get_lock(lock);
        record.owner == context_.self &&
        !(lock_cursor_ && *lock_cursor_ <= lock && needs_synchronization(record.resource))) {
      report_change(lock);
    }
  }
  // Precedes report_release(). Later answers to the owner of `lock` wait until the witness knows.
  void report_acknowledged_release(MasterLockIndex lock) {
    if (queues_.get_lock(lock).owner == context_.self) {
      send_record(lock, {}, true);
    }
  }
  // Until report_release(), the record of this node's `lock` stays as it is now.
  void pin_record(PoolIndex lock) { pinned_records_.emplace(lock, make_witness_record(lock)); }
  bool has_pinned_record(PoolIndex lock) const {
    return !pinned_records_.empty() && pinned_records_.contains(lock);
  }
  void report_release(MasterLockIndex lock) {
    if (!pinned_records_.empty()) [[unlikely]] {
      pinned_records_.erase(lock);
    }
    const MasterLock& record = queues_.get_lock(lock);
    if (record.is_witnessed) {
      record.owner == context_.self
          ? send_record(lock, {}, false)
          : send_departed_record(record.owner, lock, resources_.get_name(record.resource), {});
    }
  }
  // The witness then also learns of the end of this lock of a departed owner.
  void report_retained_lock(PoolIndex lock);
  void send_departed_record(MemberId owner, MasterHandle handle, const HashedName& name,
                            WitnessRecord witness_record, RangeView range = {},
                            bool is_bound = false);

  WitnessRecord make_witness_record(PoolIndex lock) const;
  // Sends a record that stands for no lock of this master. If it asks for an acknowledgement, the
  // result is its number for is_acknowledged(), until the end of the epoch.
  std::uint64_t send_temporary_record(NodeId witness, const WitnessRecordMessage& message) {
    send_to_witness(witness, message);
    return links_[witness].acknowledged_count + links_[witness].answer_sizes.size();
  }
  bool is_acknowledged(NodeId witness, std::uint64_t number) const {
    return links_[witness].acknowledged_count >= number;
  }

  // Assigns an idle resource of this node's shards to this node, if its locks would need a witness.
  void assign_resource(PoolIndex resource, const HashedName& name);

  // Takes only messages of the current epoch. Throws ProtocolError.
  void handle_message(MemberId sender, const WitnessAcknowledgementMessage& message);

  AnswerGate& get_gate() { return gate_; }

  // Passes every waiting answer to the gate.
  void install_view();
  // Accompanies Master::clear().
  void clear() {
    gate_.discard_answers();
    pinned_records_.clear();
  }
  // Follows the new shard map. `changed_masters` have begun or ended.
  void update_witnesses(NodeMask changed_masters);
  // This node may have lost locks in `shard`, which its witness lacks until they are restored.
  void mark_unsynchronized(ShardId shard);
  // Completes the shards whose witness has stayed. Needs this node's locks on their names to be
  // restored.
  void confirm_records();
  // Begins to send the records of the other shards. Needs all this node's locks to be restored.
  void begin_synchronization() { is_synchronizing_ = unsynchronized_shards_.any(); }
  bool is_synchronizing() const { return is_synchronizing_; }
  // False while the ByteWindow of a witness is full.
  bool has_background_work() const { return is_synchronizing_ && full_nodes_ == 0; }
  void run_slice();

 private:
  // An empty record, whose acknowledgement covers the synchronized ones before it.
  struct Marker {
    std::uint64_t number = 0;  // For is_acknowledged().
    ByteWindow::Mark mark;
  };
  struct Synchronization {
    bool is_full() const {
      return !markers.empty() && window.get_unconfirmed_count() >= window.get_size();
    }

    ByteWindow window;
    std::deque<Marker> markers;
    std::size_t unmarked_byte_count = 0;
  };
  struct Link {
    ByteQueue answers;
    // For each unacknowledged record, the size of the answers that follow it.
    std::deque<std::uint32_t> answer_sizes;
    std::uint64_t acknowledged_count = 0;
  };

  std::optional<NodeId> find_witness(MemberId owner, PoolIndex resource) const {
    return owner == context_.self ? find_witness(resource) : std::nullopt;
  }
  std::optional<NodeId> find_witness(PoolIndex resource) const;
  void send_record(PoolIndex lock, WitnessRecord witness_record, bool acknowledge);
  // Does nothing unless the resource has an assignment that needs a witness.
  void send_assignment(PoolIndex resource, bool acknowledge);
  bool needs_synchronization(PoolIndex resource) const {
    return unsynchronized_shards_.test(get_shard(resources_.get_name(resource)));
  }
  void send_to_witness(NodeId witness, const WitnessRecordMessage& message);
  void count_synchronized_record(PoolIndex resource, RangeView range);
  void finish_markers(NodeId witness);

  NodeContext& context_;
  const ShardMap& shard_map_;
  ResourceTable& resources_;
  LockQueues& queues_;
  AnswerGate gate_{context_};
  std::array<Link, kMaxNodeCount> links_;
  NodeMask awaited_nodes_ = 0;
  std::map<PoolIndex, WitnessRecord> pinned_records_;
  // By shard: the master ID of the node that gets its records, or MemberId::none.
  std::vector<MemberId> witness_ids_ = std::vector<MemberId>(kShardCount);
  ShardSet owned_shards_;
  ShardSet unsynchronized_shards_;  // Their witness lacks records from before it became that.
  bool is_synchronizing_ = false;
  std::map<NodeId, Synchronization> synchronizations_;  // By witness, in this epoch.
  NodeMask full_nodes_ = 0;                             // Those whose Synchronization is_full().
  ScanCursor resource_cursor_;
  ScanCursor lock_cursor_;
};

}  // namespace interlock
