#include "recovery/handover_sender.hpp"

#include <algorithm>

namespace interlock {
namespace {

// A silent owner delays the sealed resources for this long, or for twice the latest round trip.
constexpr Duration kMinRoundTimeout = std::chrono::milliseconds(25);
constexpr Duration kMaxRoundTimeout = std::chrono::seconds(2);
constexpr Duration kHandoverRetryDelay = std::chrono::milliseconds(100);
// A round selects about 64 resources per destination by default, and at most a background slice.
constexpr std::uint32_t kSelectionsPerSlice = 16;
// While rounds cannot overlap, a slow network gets larger ones instead: a background slice for each
// kRoundTripPerBackgroundSlice that the previous round took, up to a whole slice.
constexpr Duration kRoundTripPerBackgroundSlice = std::chrono::microseconds(1500);
// Bounds the work that a slow member has queued.
constexpr std::size_t kMaxConcurrentRoundCount = 16;
// A round with long names has fewer resources, so that it cannot fill a ByteWindow by itself.
constexpr std::size_t kMinRoundCountPerWindow = 8;
// The same while rounds cannot overlap. A window at most doubles the bytes that were in flight.
constexpr std::size_t kMinSerialRoundCountPerWindow = 2;
// The approximate encoded sizes of a BoundLock, and of a TransferredLock or a witness record
// without its name, value and range.
constexpr std::size_t kSuspendedLockSize = 13;
constexpr std::size_t kDescribedLockSize = 32;
// Rounds that overlap move at most one lock per kSourceInterval from this node, and all sources
// together about one per kDestinationInterval to a destination, which has its own load as well.
constexpr Duration kSourceInterval = std::chrono::microseconds(4);
constexpr Duration kDestinationInterval = std::chrono::microseconds(8);
// A resource with this many slices of locks is oversized, and rounds that have as many are full. By
// default these are 65,536 locks.
constexpr std::uint32_t kMaxLockSliceCount = 64;

}  // namespace

void HandoverSender::end_epoch() {
  phase_ = Phase::suspended;
  for (const Round& round : std::exchange(rounds_, {})) {
    finish_round(round);
  }
  postponed_resources_.clear();
  windows_ = {};
  awaited_nodes_ = late_nodes_ = 0;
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

MonotonicTime HandoverSender::get_next_deadline() const {
  MonotonicTime deadline = get_next_selection_time();
  for (const Round& round : rounds_) {
    deadline = std::min(deadline, round.get_end_time());
  }
  return std::max(context_.now, deadline);
}

// A late serving member is demoted soon, and may be a destination. So no round starts meanwhile.
MonotonicTime HandoverSender::get_next_selection_time() const {
  if ((phase_ != Phase::scanning_all && phase_ != Phase::scanning_displaced) ||
      (late_nodes_ & context_.view.get_serving_nodes()) != 0) {
    return kNever;
  }
  if (rounds_.empty()) {
    return retry_time_;
  }
  return can_overlap_rounds() && !is_scan_finished() && has_room_for_round() ? overlap_time_
                                                                             : kNever;
}

bool HandoverSender::has_room_for_round() const {
  return rounds_.size() < kMaxConcurrentRoundCount &&
         suspended_lock_count_ < kMaxLockSliceCount * context_.slice_size &&
         std::ranges::equal(byte_counts_, windows_, std::less(), {}, &ByteWindow::get_size);
}

void HandoverSender::run_timers() {
  if (get_next_deadline() > context_.now) [[likely]] {
    return;
  }
  const auto ended_round = std::ranges::find_if(
      rounds_, [this](const Round& round) { return round.get_end_time() <= context_.now; });
  if (ended_round != rounds_.end()) {
    const Round round = std::move(*ended_round);
    rounds_.erase(ended_round);
    finish_round(round);
  } else if (is_scan_finished()) {
    finish_scan();
  } else {
    Selection selection = select_resources();
    overlap_time_ = context_.now + get_round_interval(selection);
    begin_round(std::move(selection.sealed_resources));
  }
}

// Unless this node retires, every node that is no destination is taken for a source, as in a join.
Duration HandoverSender::get_round_interval(const Selection& selection) const {
  const View& view = context_.view;
  const int source_count = std::popcount(
      is_retiring() ? view.retiring_nodes : view.get_serving_nodes() & ~selection.destinations);
  const int destination_count = std::max(1, std::popcount(selection.destinations));
  return selection.lock_count *
         std::max(kSourceInterval, kDestinationInterval * source_count / destination_count);
}

HandoverSender::Selection HandoverSender::select_resources() {
  Selection selection;
  const std::uint32_t slice_size = (context_.slice_size - 1) / kSelectionsPerSlice + 1;
  const auto select = [&](PoolIndex resource) { select_resource(resource, selection); };
  if (!postponed_resources_.empty()) {
    for (const PoolIndex resource : std::exchange(postponed_resources_, {})) {
      if (resources_.get_displaced_resources().contains(resource)) {
        select(resource);
      }
    }
    return selection;
  }
  const std::int64_t max_count =
      context_.get_background_slice_size() *
      (can_overlap_rounds()
           ? 1
           : std::max<std::int64_t>(1, round_trip_ / kRoundTripPerBackgroundSlice));
  const auto is_full = [&] {
    return selection.visited_lock_count >= kMaxLockSliceCount * context_.slice_size ||
           selection.resource_count >=
               std::min<std::int64_t>(
                   max_count, slice_size * std::max(1, std::popcount(selection.destinations)));
  };
  for (std::uint32_t count = 0; count < kSelectionsPerSlice && !is_full(); ++count) {
    if (phase_ == Phase::scanning_all) {
      ++progress_;
      resource_cursor_ = resources_.get_records().scan(*resource_cursor_, slice_size, select);
      if (!resource_cursor_) {
        phase_ = Phase::scanning_displaced;
        postponed_resources_.clear();  // That scan visits each resource once, and these too.
        break;
      }
    } else if (displaced_cursor_) {
      displaced_cursor_ =
          resources_.get_displaced_resources().scan(*displaced_cursor_, slice_size, select);
    }
  }
  return selection;
}

// A sealed resource is marked as displaced, so that it is registered with any later directory node,
// which may have a witness record of the destination for it.
void HandoverSender::select_resource(PoolIndex resource, Selection& selection) {
  // If the round of a sealed resource keeps it, that round also registers it.
  if (resources_[resource].is_sealed || (resources_[resource].is_assigned && !is_retiring())) {
    return;
  }
  const NodeId destination = get_destination(resource);
  if (destination == context_.get_local_node()) {
    return resources_.unmark_displaced(resource);
  }
  ++selection.resource_count;
  selection.destinations |= get_node_bit(destination);
  if (resources_.can_erase(resource)) {
    resources_.get_displaced_resources().contains(resource)
        ? resources_.erase(resource)
        : resources_.erase_unregistered(resource);
    return;
  }
  resources_.mark_displaced(resource);
  const std::uint32_t max_lock_count = kMaxLockSliceCount * context_.slice_size;
  if (selection.visited_lock_count >= max_lock_count) {
    return postponed_resources_.push_back(resource);
  }
  const std::uint32_t lock_count =
      master_.get_queues().count_locks(resources_[resource].queues, max_lock_count);
  selection.visited_lock_count += lock_count;
  // A takeover could lose the value block.
  const bool must_move =
      is_retiring() && master_.get_queues().get_value(resources_[resource].queues) != 0;
  if (lock_count == max_lock_count && !must_move) {
    oversized_count_ += phase_ == Phase::scanning_displaced ? 1 : 0;
    register_resource(resource, destination);
  } else if (master_.can_move_resource(resource, late_nodes_)) {
    seal_resource({resource, destination}, lock_count, selection);
  } else if (phase_ == Phase::scanning_displaced) {
    keep_resource(resource, destination);
  }
}

void HandoverSender::seal_resource(SealedResource resource, std::uint32_t lock_count,
                                   Selection& selection) {
  const NodeMask slow_owners = slow_nodes_ & context_.view.demoted_nodes;
  const bool has_slow_owner =
      slow_owners != 0 && !master_.can_move_resource(resource.index, slow_owners);
  std::size_t& name_size = selection.name_sizes[resource.destination];
  if ((!selection.sealed_resources.empty() && has_slow_owner != selection.has_slow_owner) ||
      name_size >=
          windows_[resource.destination].get_size() /
              (can_overlap_rounds() ? kMinRoundCountPerWindow : kMinSerialRoundCountPerWindow)) {
    return postponed_resources_.push_back(resource.index);
  }
  name_size += resources_[resource.index].name.get_view().size();
  selection.has_slow_owner = has_slow_owner;
  selection.lock_count += lock_count;
  resources_[resource.index].is_sealed = true;
  selection.sealed_resources.push_back(resource);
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
  const bool has_movable_resource =
      std::exchange(has_kept_resource_, false) ||
      (is_retiring() && resources_.get_records().get_size() > oversized_count);
  if (has_movable_resource || (!is_retiring() && oversized_count != 0)) {
    displaced_cursor_ = 0;
    // Counting the locks of one oversized resource takes about 1% of kHandoverRetryDelay.
    retry_time_ = context_.now + kHandoverRetryDelay * (has_movable_resource ? 1 : oversized_count);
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
void HandoverSender::begin_round(std::vector<SealedResource> resources) {
  if (resources.empty()) {
    return;
  }
  Round& round = rounds_.emplace_back(Round{
      .number = {can_overlap_rounds() ? ++last_round_number_ : 0},
      .start_time = context_.now,
      .deadline = context_.now + std::clamp(2 * round_trip_, kMinRoundTimeout, kMaxRoundTimeout),
      .resources = std::move(resources)});
  const LockQueues& queues = master_.get_queues();
  std::map<Link, SuspendMessage> messages;
  NodeMask destinations = 0;
  const auto send_message = [&](Link link, SuspendMessage message) {
    message.destination = link.first;
    message.round = round.number;
    send_suspension(link, message);
    ++round.unanswered_counts[get_node(link.second)];
    round.awaited_nodes |= get_node_bit(get_node(link.second));
  };
  for (std::uint32_t position = 0; position < round.resources.size(); ++position) {
    const NodeId destination = round.resources[position].destination;
    Resource& resource = resources_[round.resources[position].index];
    resource.is_unchanged = true;
    destinations |= get_node_bit(destination);
    const std::size_t name_size = resource.name.get_view().size();
    round.byte_counts[destination] +=
        name_size + (queues.get_value(resource.queues) != 0 ? kMaxValueSize : 0);
    queues.visit_locks(resource.queues, [&](PoolIndex lock) {
      const MasterLock& record = queues.get_lock(lock);
      const Link link(destination, record.owner);
      SuspendMessage& message = messages[link];
      if (message.locks.size() == kMaxHandoverLockCount) {
        send_message(link, std::exchange(message, {}));
      }
      message.locks.push_back({record.id, lock});
      round.locks.push_back({position, link, {record.id, lock}});
      const std::size_t lock_size = kDescribedLockSize + queues.get_range(lock).get_bytes().size();
      round.byte_counts[get_node(record.owner)] += kSuspendedLockSize;
      round.byte_counts[destination] += lock_size;
      if (get_node(record.owner) == destination) {
        const WitnessRecord bound = master_.get_witness_link().make_witness_record(lock);
        if (!bound.is_empty()) {
          round.byte_counts[destination] += name_size + lock_size;
          message.records.push_back({.witness_record = bound,
                                     .name = resource.name.get_view(),
                                     .range = {queues.get_range(lock)}});
        }
      }
    });
  }
  visit_nodes(destinations, [&](NodeId node) {
    messages.try_emplace(round.destination_links.emplace_back(node, context_.view.members[node]));
  });
  for (auto& [link, message] : messages) {
    send_message(link, std::move(message));
  }
  suspended_lock_count_ += round.locks.size();
  round.byte_counts[context_.get_local_node()] = 0;
  std::ranges::transform(byte_counts_, round.byte_counts, byte_counts_.begin(), std::plus());
  visit_nodes(round.awaited_nodes,
              [&](NodeId node) { round.marks[node] = windows_[node].make_mark(context_.now); });
}

// The destination is this node's witness for the resources.
void HandoverSender::send_suspension(Link link, const SuspendMessage& message) {
  const NodeId node = get_node(link.second);
  master_.get_witness_link().send_behind_records(link.second, link.first, message);
  ++unanswered_counts_[node];
  send_times_[node] = context_.now;
  awaited_nodes_ |= get_node_bit(node);
}

// Before version 9 all rounds have one number, but none begins with a late node.
void HandoverSender::handle_message(MemberId sender, const SuspendReply& reply) {
  const NodeId node = get_node(sender);
  const NodeMask node_bit = get_node_bit(node);
  if (unanswered_counts_[node] == 0) {
    throw ProtocolError("a SuspendReply answers no SuspendMessage");
  }
  const auto round = std::ranges::find(rounds_, reply.round, &Round::number);
  if (round != rounds_.end() && (round->awaited_nodes & node_bit) != 0 &&
      --round->unanswered_counts[node] == 0) {
    round->awaited_nodes &= ~node_bit;
    const Duration duration = context_.now - round->start_time;
    windows_[node].record_partial_answer(round->marks[node], context_.now);
    slow_nodes_ = duration > kMinRoundTimeout ? slow_nodes_ | node_bit : slow_nodes_ & ~node_bit;
    if (round->awaited_nodes == 0) {
      round_trip_ = context_.now - round->start_time;
    }
  }
  if (--unanswered_counts_[node] != 0) {
    return;
  }
  if ((late_nodes_ & node_bit) != 0) {
    round_trip_ = std::max(round_trip_, context_.now - send_times_[node]);
  }
  awaited_nodes_ &= ~node_bit;
  late_nodes_ &= ~node_bit;
  if (phase_ == Phase::confirming && (awaited_nodes_ & context_.view.get_directory_nodes()) == 0) {
    phase_ = Phase::retired;
  }
}

void HandoverSender::finish_round(const Round& round) {
  suspended_lock_count_ -= round.locks.size();
  visit_nodes(round.awaited_nodes, [this](NodeId node) { windows_[node].record_timeout(); });
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    byte_counts_[node] -= round.byte_counts[node];
    windows_[node].record_sent(round.awaited_nodes == 0 ? round.byte_counts[node] : 0);
  }
  late_nodes_ |= round.awaited_nodes;
  slow_nodes_ |= round.deadline <= context_.now ? round.awaited_nodes : 0;
  const bool can_transfer = round.awaited_nodes == 0 && phase_ != Phase::suspended;
  std::map<NodeId, std::vector<PoolIndex>> transfers;
  std::vector<SealedResource> repeated_resources;
  std::vector<Outcome> outcomes;
  for (const auto [resource, destination] : round.resources) {
    const bool can_move = can_transfer && !LockQueues::is_empty(resources_[resource].queues);
    if (can_move && resources_[resource].is_unchanged) {
      outcomes.push_back(Outcome::transferred);
      transfers[destination].push_back(resource);
    } else if (can_move && master_.can_move_resource(resource, late_nodes_)) {
      outcomes.push_back(Outcome::repeated);
      repeated_resources.push_back({resource, destination});
    } else {
      outcomes.push_back(Outcome::kept);
      keep_resource(resource, destination);
      master_.unseal_resource(resource);
    }
  }
  for (const auto& [destination, resources] : transfers) {
    transfer_resources(destination, resources);
  }
  resume_locks(round, outcomes);
  if (phase_ != Phase::suspended) {
    handle_unsealing_();
  }
  begin_round(std::move(repeated_resources));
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
void HandoverSender::resume_locks(const Round& round, const std::vector<Outcome>& outcomes) {
  const Pool<MasterLock>& locks = master_.get_queues().get_locks();
  WitnessLink& witness_link = master_.get_witness_link();
  std::map<Link, ResumeMessage> messages;
  const auto send_message = [&](Link link, ResumeMessage message) {
    message.round = round.number;
    witness_link.send_behind_records(link.second, link.first, message);
  };
  for (const auto& [position, link, lock] : round.locks) {
    const bool exists = locks.contains(lock.handle) && locks[lock.handle].id == lock.lock &&
                        locks[lock.handle].owner == link.second;
    if (outcomes[position] == Outcome::kept ||
        (outcomes[position] == Outcome::repeated && !exists)) {
      ResumeMessage& message = messages[link];
      if (message.locks.size() == kMaxHandoverLockCount) {
        send_message(link, std::exchange(message, {}));
      }
      message.locks.push_back(lock);
    }
  }
  for (const Link& link : round.destination_links) {
    messages.try_emplace(link);
  }
  for (auto& [link, message] : messages) {
    send_message(link, std::move(message));
  }
}

}  // namespace interlock
