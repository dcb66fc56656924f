#include "recovery/handover_sender.hpp"

#include <algorithm>

namespace interlock {
namespace {

// A silent owner delays the sealed resources for this long, or for twice the latest round trip.
constexpr Duration kMinRoundTimeout = std::chrono::milliseconds(25);
constexpr Duration kMaxRoundTimeout = std::chrono::seconds(2);
constexpr Duration kHandoverRetryDelay = std::chrono::milliseconds(100);
// A round selects about 64 resources per destination by default, and at most a background slice
// for each kRoundTripPerBackgroundSlice that the previous round took, up to a whole slice. So a
// slow network gets larger rounds, at no larger share of the engine's time.
constexpr std::uint32_t kSelectionsPerSlice = 16;
constexpr Duration kRoundTripPerBackgroundSlice = std::chrono::microseconds(1500);
// A resource with this many slices of locks is oversized, and a round that has as many is full. By
// default these are 65,536 locks.
constexpr std::uint32_t kMaxLockSliceCount = 64;

}  // namespace

void HandoverSender::end_epoch() {
  phase_ = Phase::suspended;
  finish_round(false);
  awaited_nodes_ = 0;
  unanswered_counts_ = {};
}

void HandoverSender::begin_epoch(const View& previous_view) {
  const NodeId local_node = context_.get_local_node();
  const ShardSet previous_shards = std::exchange(owned_shards_, {});
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    owned_shards_[shard] = shard_map_.get_owner(shard) == local_node;
  }
  if ((context_.get_changed_masters(previous_view) & get_node_bit(local_node)) != 0) {
    held_shards_.reset();
    resource_cursor_.reset();
  } else if (const ShardSet lost_shards = previous_shards & ~owned_shards_;
             lost_shards.any() && resources_.get_records().get_size() != 0) {
    held_shards_ |= lost_shards;
    resource_cursor_ = 0;
  }
  held_shards_ &= ~owned_shards_;
}

void HandoverSender::allow_rounds() {
  if (phase_ == Phase::suspended) {
    phase_ = resource_cursor_ && held_shards_.any() ? Phase::scanning_all
             : context_.is_demoted()                ? Phase::idle
                                                    : Phase::scanning_displaced;
    displaced_cursor_ = 0;
    has_kept_resource_ = false;
    oversized_count_ = 0;
    retry_time_ = context_.now;
  }
}

void HandoverSender::send_shards(const ShardSet& shards, bool is_finished) const {
  std::map<NodeId, std::vector<ShardId>> shards_by_owner;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    if (shards.test(shard)) {
      shards_by_owner[shard_map_.get_owner(shard)].push_back(shard);
    }
  }
  for (const auto& [owner, ids] : shards_by_owner) {
    context_.outbox.send(owner, PredecessorMessage{context_.view.epoch, ids, is_finished,
                                                   context_.fencing_clock.get_last_token()});
  }
}

// A late serving member is demoted soon, and may be a destination. So no round starts meanwhile.
MonotonicTime HandoverSender::get_next_deadline() const {
  const bool is_scanning = phase_ == Phase::scanning_all || phase_ == Phase::scanning_displaced;
  if (round_deadline_ != kNever || !is_scanning ||
      (awaited_nodes_ & context_.view.get_serving_nodes()) != 0) {
    return round_deadline_;
  }
  return std::max(context_.now, retry_time_);
}

void HandoverSender::run_timers() {
  if (get_next_deadline() > context_.now) [[likely]] {
    return;
  }
  if (round_deadline_ != kNever) {
    return finish_round(false);
  }
  if (phase_ == Phase::scanning_displaced && !displaced_cursor_) {
    return finish_scan();
  }
  select_resources();
  begin_round();
}

void HandoverSender::select_resources() {
  const std::uint32_t slice_size = (context_.slice_size - 1) / kSelectionsPerSlice + 1;
  const auto select = [this](PoolIndex resource) { select_resource(resource); };
  const std::int64_t max_count =
      context_.get_background_slice_size() *
      std::max<std::int64_t>(1, longest_round_trip_ / kRoundTripPerBackgroundSlice);
  const auto is_full = [&] {
    return selected_lock_count_ >= kMaxLockSliceCount * context_.slice_size ||
           selected_count_ >=
               std::min<std::int64_t>(
                   max_count, slice_size * std::max(1, std::popcount(selected_destinations_)));
  };
  selected_lock_count_ = selected_count_ = selected_destinations_ = 0;
  for (std::uint32_t count = 0; count < kSelectionsPerSlice && !is_full(); ++count) {
    if (phase_ == Phase::scanning_all) {
      ++progress_;
      resource_cursor_ = resources_.get_records().scan(*resource_cursor_, slice_size, select);
      if (!resource_cursor_) {
        phase_ = Phase::scanning_displaced;
        return;
      }
    } else if (displaced_cursor_) {
      displaced_cursor_ =
          resources_.get_displaced_resources().scan(*displaced_cursor_, slice_size, select);
    }
  }
}

// A sealed resource is marked as displaced, so that it is registered with any later directory node,
// which may have a witness record of the destination for it.
void HandoverSender::select_resource(PoolIndex resource) {
  if (resources_[resource].is_assigned && !is_retiring()) {
    return;
  }
  const NodeId destination = get_destination(resource);
  if (destination == context_.get_local_node()) {
    return resources_.unmark_displaced(resource);
  }
  ++selected_count_;
  selected_destinations_ |= get_node_bit(destination);
  if (resources_.can_erase(resource)) {
    resources_.get_displaced_resources().contains(resource)
        ? resources_.erase(resource)
        : resources_.erase_unregistered(resource);
    return;
  }
  resources_.mark_displaced(resource);
  const std::uint32_t max_lock_count = kMaxLockSliceCount * context_.slice_size;
  const bool is_round_full = selected_lock_count_ >= max_lock_count;
  const std::uint32_t lock_count =
      is_round_full ? 0
                    : master_.get_queues().count_locks(resources_[resource].queues, max_lock_count);
  // A takeover could lose the value block.
  const bool must_move =
      is_retiring() && master_.get_queues().get_value(resources_[resource].queues) != 0;
  if (lock_count == max_lock_count && !must_move) {
    oversized_count_ += phase_ == Phase::scanning_displaced ? 1 : 0;
    register_resource(resource, destination);
  } else if (!is_round_full && master_.can_move_resource(resource, awaited_nodes_)) {
    selected_lock_count_ += lock_count;
    resources_[resource].is_sealed = true;
    sealed_resources_.push_back({resource, destination});
  } else if (phase_ == Phase::scanning_displaced) {
    keep_resource(resource, destination);
  }
}

void HandoverSender::keep_resource(PoolIndex resource, NodeId destination) {
  has_kept_resource_ = true;
  register_resource(resource, destination);
}

// The scan of the displaced resources that ends in one epoch has registered all that remain.
void HandoverSender::register_resource(PoolIndex resource, NodeId destination) {
  const HashedName name = resources_.get_name(resource);
  if (phase_ == Phase::scanning_displaced && held_shards_.test(get_shard(name))) {
    context_.outbox.send(destination, RegisterMessage{context_.view.epoch, name.bytes,
                                                      resources_[resource].is_assigned});
  }
}

void HandoverSender::finish_scan() {
  send_shards(std::exchange(held_shards_, {}), true);
  const std::uint32_t oversized_count = std::exchange(oversized_count_, 0);
  if (std::exchange(has_kept_resource_, false) ||
      (is_retiring() ? resources_.get_records().get_size() > oversized_count
                     : oversized_count != 0)) {
    displaced_cursor_ = 0;
    retry_time_ = context_.now + kHandoverRetryDelay;
  } else if (is_retiring()) {
    phase_ = Phase::confirming;
    visit_nodes(context_.view.get_directory_nodes(), [this](NodeId node) {
      send_suspension({node, context_.view.members[node]}, {.destination = node});
    });
  } else {
    phase_ = Phase::idle;
  }
}

// The destination takes part even without a lock, so that it is never sent more than it can absorb.
void HandoverSender::begin_round() {
  if (sealed_resources_.empty()) {
    return;
  }
  const LockQueues& queues = master_.get_queues();
  std::map<Link, SuspendMessage> messages;
  NodeMask destinations = 0;
  round_nodes_ = 0;
  for (std::uint32_t position = 0; position < sealed_resources_.size(); ++position) {
    const NodeId destination = sealed_resources_[position].destination;
    Resource& resource = resources_[sealed_resources_[position].index];
    resource.is_unchanged = true;
    destinations |= get_node_bit(destination);
    queues.visit_locks(resource.queues, [&](PoolIndex lock) {
      const MasterLock& record = queues.get_lock(lock);
      const Link link(destination, record.owner);
      SuspendMessage& message = messages[link];
      message.destination = destination;
      if (message.locks.size() == kMaxHandoverLockCount) {
        send_suspension(link, std::exchange(message, {.destination = destination}));
      }
      message.locks.push_back({record.id, lock});
      suspended_locks_.push_back({position, link, {record.id, lock}});
      if (get_node(record.owner) == destination) {
        const WitnessRecord bound = master_.get_witness_link().make_witness_record(lock);
        if (!bound.is_empty()) {
          message.records.push_back({.witness_record = bound,
                                     .name = resource.name.get_view(),
                                     .range = {queues.get_range(lock)}});
        }
      }
    });
  }
  visit_nodes(destinations, [&](NodeId node) {
    messages[destination_links_.emplace_back(node, context_.view.members[node])].destination = node;
  });
  for (const auto& [link, message] : messages) {
    send_suspension(link, message);
  }
  round_deadline_ = context_.now + std::clamp(2 * std::exchange(longest_round_trip_, {}),
                                              kMinRoundTimeout, kMaxRoundTimeout);
}

// The destination is this node's witness for the resources.
void HandoverSender::send_suspension(Link link, const SuspendMessage& message) {
  const NodeId node = get_node(link.second);
  master_.get_witness_link().send_behind_records(link.second, link.first, message);
  ++unanswered_counts_[node];
  send_times_[node] = context_.now;
  awaited_nodes_ |= get_node_bit(node);
  round_nodes_ |= get_node_bit(node);
}

void HandoverSender::handle_message(MemberId sender, const SuspendReply& /*reply*/) {
  const NodeId node = get_node(sender);
  if (unanswered_counts_[node] == 0) {
    throw ProtocolError("a SuspendReply answers no SuspendMessage");
  }
  if (--unanswered_counts_[node] != 0) {
    return;
  }
  awaited_nodes_ &= ~get_node_bit(node);
  longest_round_trip_ = std::max(longest_round_trip_, context_.now - send_times_[node]);
  if (phase_ == Phase::confirming && (awaited_nodes_ & context_.view.get_directory_nodes()) == 0) {
    phase_ = Phase::retired;
  } else if (round_deadline_ != kNever && (awaited_nodes_ & round_nodes_) == 0) {
    finish_round(true);
  }
}

void HandoverSender::finish_round(bool can_transfer) {
  if (std::exchange(round_deadline_, kNever) == kNever) {
    return;
  }
  std::map<NodeId, std::vector<PoolIndex>> transfers;
  std::vector<Outcome> outcomes;
  for (const auto [resource, destination] : std::exchange(sealed_resources_, {})) {
    const bool can_move = can_transfer && !LockQueues::is_empty(resources_[resource].queues);
    if (can_move && resources_[resource].is_unchanged) {
      outcomes.push_back(Outcome::transferred);
      transfers[destination].push_back(resource);
    } else if (can_move && master_.can_move_resource(resource, awaited_nodes_)) {
      outcomes.push_back(Outcome::repeated);
      sealed_resources_.push_back({resource, destination});
    } else {
      outcomes.push_back(Outcome::kept);
      keep_resource(resource, destination);
      master_.unseal_resource(resource);
    }
  }
  for (const auto& [destination, resources] : transfers) {
    transfer_resources(destination, resources);
  }
  resume_locks(outcomes);
  if (phase_ != Phase::suspended) {
    handle_unsealing_();
  }
  begin_round();
}

// The witness erases its records of this node's locks only after it has become their master.
void HandoverSender::transfer_resources(NodeId destination,
                                        const std::vector<PoolIndex>& resources) {
  std::vector<TransferredLock> locks;
  for (const PoolIndex resource : resources) {
    master_.describe_resource(resource, locks);
  }
  TransferMessage message{.last_sequence = master_.raise_last_sequence(0),
                          .last_token = context_.fencing_clock.get_last_token()};
  for (auto first = locks.begin(); first != locks.end();) {
    const auto last = first + std::min<std::ptrdiff_t>(kMaxHandoverLockCount, locks.end() - first);
    message.locks.assign(std::exchange(first, last), last);
    message.is_continued = last != locks.end() && last->name.empty();
    context_.outbox.send(destination, message);
  }
  for (const PoolIndex resource : resources) {
    master_.erase_moved_resource(resource);
  }
  ++progress_;
}

// A lock of a resource that stays sealed may have ended, and its owner must then forget it.
void HandoverSender::resume_locks(const std::vector<Outcome>& outcomes) {
  const Pool<MasterLock>& locks = master_.get_queues().get_locks();
  WitnessLink& witness_link = master_.get_witness_link();
  std::map<Link, ResumeMessage> messages;
  for (const auto& [position, link, lock] : std::exchange(suspended_locks_, {})) {
    const bool exists = locks.contains(lock.handle) && locks[lock.handle].id == lock.lock &&
                        locks[lock.handle].owner == link.second;
    if (outcomes[position] == Outcome::kept ||
        (outcomes[position] == Outcome::repeated && !exists)) {
      ResumeMessage& message = messages[link];
      if (message.locks.size() == kMaxHandoverLockCount) {
        witness_link.send_behind_records(link.second, link.first, std::exchange(message, {}));
      }
      message.locks.push_back(lock);
    }
  }
  for (const Link& link : std::exchange(destination_links_, {})) {
    messages.try_emplace(link);
  }
  for (const auto& [link, message] : messages) {
    witness_link.send_behind_records(link.second, link.first, message);
  }
}

}  // namespace interlock
