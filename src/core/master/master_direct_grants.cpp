// The operations through which a master plans direct grants, records them and recalls them.
#include "master/master.hpp"

namespace interlock {
namespace {

// Bounds the recalls of a change of view.
constexpr std::size_t kMaxChainCount = 1024;
// From this index of a chain on, a successor's name can wait for another message to its receiver.
constexpr std::size_t kFirstHeldIndex = 16;
// A witness answers within about this many handoffs.
constexpr std::size_t kWitnessedIndexEnd = 6;

// Returns the strongest mode that a lock can have kept after a direct grant of `granted_mode`.
Mode get_remaining_mode(Mode held_mode, Mode granted_mode) {
  Mode remaining_mode = Mode::NL;
  visit_modes(get_modes_up_to(held_mode) & ~get_conflict_mask(granted_mode),
              [&](Mode mode) { remaining_mode = combine_modes(remaining_mode, mode); });
  return remaining_mode;
}

}  // namespace

// Any other resource may have to move to its directory node.
bool Master::can_plan_grants(PoolIndex resource_index) const {
  const Resource& resource = resources_.get_records()[resource_index];
  const NodeId local_node = context_.get_local_node();
  return context_.view.protocol_version >= 8 && recovery_listener_ == nullptr &&
         !resource.is_serving && !resource.is_sealed && !queues_.has_ranges(resource.queues) &&
         queues_.find_first_deferred(resource.queues) == 0 &&
         !adopted_resources_.contains(resource_index) &&
         (resource.has_chain ||
          (chains_.size() < kMaxChainCount &&
           (context_.view.retiring_nodes & get_node_bit(local_node)) == 0 &&
           shard_map_.get_directory_node(resources_.get_name(resource_index)) == local_node));
}

bool Master::can_plan_request(PoolIndex lock) const {
  const MasterLock& record = queues_.get_lock(lock);
  return !record.is_persistent && record.held_mode.value_or(Mode::NL) == Mode::NL &&
         !get_request(lock).has_flag(kBehindWrites | kUpgradeExpected);
}

// This node's own grants wait for a witness, and its releases need no hop. A demoted node would be
// slow to answer a recall. A reader of the value in NL may await that answer, and so may a
// conversion that the predecessor does not block. With two owners no silent node can delay those.
bool Master::can_grant_directly(const GrantChain& chain, PoolIndex predecessor,
                                PoolIndex successor) const {
  const std::array owners{queues_.get_lock(predecessor).owner, queues_.get_lock(successor).owner};
  const bool blocks_conversions = queues_.get_lock(predecessor).request != 0 ||
                                  queues_.get_lock(predecessor).held_mode == Mode::EX;
  return (owners[0] != owners[1] || (!chain.takes_writes && blocks_conversions)) &&
         std::ranges::none_of(owners, [this](MemberId owner) {
           return owner == context_.self || context_.view.is_demoted(get_node(owner));
         });
}

// One of the two modes is EX, so no other lock above NL is granted until the successor is. Only a
// mode above CR proves that the holder's copy of the value is the latest.
PoolIndex Master::find_sole_blocker(const Resource& resource, Mode requested_mode) const {
  const ModeMask modes = LockQueues::get_held_modes(resource.queues) & ~get_mode_bit(Mode::NL);
  if (!std::has_single_bit(modes)) {
    return 0;
  }
  const PoolIndex holder =
      queues_.find_holder(resource.queues, modes, [](const MasterLock&) { return true; });
  const MasterLock& record = queues_.get_lock(holder);
  const bool is_plain = !record.is_revocable && !record.is_delegation && !record.is_persistent &&
                        record.request == 0 && !is_unreported_sender(holder);
  return is_plain && record.links.next == holder && record.held_mode > Mode::CR &&
                 (record.held_mode == Mode::EX || requested_mode == Mode::EX)
             ? holder
             : 0;
}

[[gnu::noinline]] void Master::plan_grants(PoolIndex resource_index) {
  Resource& resource = resources_[resource_index];
  if (resource.has_chain && chains_.at(resource_index).grants.empty()) {
    erase_chain(resource_index);
  } else if (resource.has_chain && get_value(resource) &&
             !chains_.at(resource_index).takes_writes) {
    recall_chain(resource_index);
  }
  if (!LockQueues::has_requests(resource.queues) || !can_plan_grants(resource_index)) {
    return;
  }
  if (!resource.has_chain) {
    const PoolIndex pending = queues_.find_first_queued(resource.queues);
    const PoolIndex first = pending != 0 ? queues_.get_requests()[pending].lock : 0;
    if (first == 0 || !can_plan_request(first) ||
        find_sole_blocker(resource, get_request(first).mode) == 0) {
      return;
    }
    resource.has_chain = true;
    chains_[resource_index] = {.grants = {{first, context_.fencing_clock.issue_token()}},
                               .takes_writes = get_value(resource).has_value()};
  }
  GrantChain& chain = chains_.at(resource_index);
  if (chain.recall_token != 0) {
    return;
  }
  if (const PlannedGrant& first = chain.grants.front(); first.predecessor == 0) {
    name_successor(find_sole_blocker(resource, get_request(first.lock).mode), chain, 0);
  }
  extend_chain(resource, chain);
  send_advance_notices(resource, chain);
  witness_own_grants(chain);
}

// A grant comes with its notices, or load control would let a blocking transaction wait. The name
// of a successor is such a notice, so this serves the locks without one.
void Master::send_advance_notices(const Resource& resource, GrantChain& chain) {
  for (PlannedGrant& grant : chain.grants) {
    const PoolIndex next = grant.predecessor != 0 && !grant.has_notice
                               ? queues_.find_next_queued(resource.queues, grant.lock)
                               : 0;
    if (next != 0) {
      grant.has_notice = true;
      const MasterLock& record = queues_.get_lock(grant.lock);
      const ModeRequest request = get_request(grant.lock);
      witness_link_.get_gate().send(
          record.owner, SuccessorMessage{record.id, request.mode, request.attempt, std::nullopt,
                                         get_mode_bit(get_request(next).mode)});
    }
  }
}

// A failure of this node then retains a lock that it may not have had. So a lone waiter, whose wait
// may be long, still asks the witness at its grant.
void Master::witness_own_grants(GrantChain& chain) {
  for (std::size_t index = 1; index < std::min(chain.grants.size(), kWitnessedIndexEnd); ++index) {
    PlannedGrant& grant = chain.grants[index];
    if (!grant.is_witnessed && queues_.get_lock(grant.lock).owner == context_.self &&
        get_request(grant.lock).mode == Mode::EX) {
      grant.is_witnessed = true;
      witness_link_.report_planned_grant(grant.lock);
    }
  }
}

// A chain of conversions takes no waiter, since each further conversion would recall it.
void Master::extend_chain(const Resource& resource, GrantChain& chain) {
  while (chain.grants.size() < GrantChain::kMaxSize) {
    const PoolIndex last = chain.grants.back().lock;
    const PoolIndex next = queues_.find_next_queued(resource.queues, last);
    if (get_request(last).mode != Mode::EX || next == 0 || !can_plan_request(next)) {
      return;
    }
    chain.grants.push_back({next, context_.fencing_clock.issue_token()});
    name_successor(last, chain, chain.grants.size() - 1);
  }
}

void Master::name_successor(PoolIndex predecessor, GrantChain& chain, std::size_t index) {
  PlannedGrant& grant = chain.grants[index];
  if (predecessor == 0 || !can_grant_directly(chain, predecessor, grant.lock)) {
    return;
  }
  grant.predecessor = predecessor;
  if (index != 0) {
    chain.grants[index - 1].has_notice = true;
  }
  const MasterLock& successor = queues_.get_lock(grant.lock);
  const ModeRequest request = get_request(grant.lock);
  const MasterLock& record = queues_.get_lock(predecessor);
  const SuccessorMessage message{
      .lock = record.id,
      .mode = index == 0 ? record.held_mode.value_or(Mode::NL) : Mode::EX,
      .attempt = index == 0 ? std::nullopt : std::optional(get_request(predecessor).attempt),
      .successor = Successor{successor.owner, successor.id, request.attempt, request.mode,
                             grant.token, chain.takes_writes},
      .blocked_modes = index == 0 ? ModeMask() : get_mode_bit(request.mode)};
  witness_link_.get_gate().send(record.owner, message, /*is_held=*/index >= kFirstHeldIndex);
}

void Master::erase_chain(PoolIndex resource) {
  resources_[resource].has_chain = resources_[resource].has_recalled_chain = false;
  chains_.erase(resource);
}

// An owner reports a direct grant before its lock's next message. So this lock has accepted none,
// and has sent none unless that has been recorded.
[[gnu::noinline]] void Master::remove_from_chain(PoolIndex lock, bool keeps_held_mode) {
  const PoolIndex resource = queues_.get_lock(lock).resource;
  auto& grants = chains_.at(resource).grants;
  const auto grant = std::ranges::find(grants, lock, &PlannedGrant::lock);
  for (PlannedGrant& other : grants) {
    if (other.predecessor == lock && (grant != grants.end() || !keeps_held_mode)) {
      other.predecessor = 0;
    }
  }
  const bool is_planned = grant != grants.end();
  PoolIndex notified_lock = is_planned ? grant->predecessor : 0;
  if (grant != grants.begin() && grant[-1].has_notice &&
      queues_.find_next_queued(resources_[resource].queues, grant[-1].lock) == lock) {
    grant[-1].has_notice = false;
    notified_lock = grant[-1].lock;
  }
  if (notified_lock != 0) {
    const MasterLock& notified = queues_.get_lock(notified_lock);
    witness_link_.get_gate().send(notified.owner, SuccessorMessage{notified.id});
  }
  if (is_planned) {
    grants.erase(grant);
  }
  try_end_recall(resource);
}

[[gnu::noinline]] bool Master::try_grant_planned_request(PoolIndex lock, ModeRequest request,
                                                         ModeMask blocked_modes) {
  const MasterLock& record = queues_.get_lock(lock);
  Resource& resource = resources_[record.resource];
  auto& grants = chains_.at(record.resource).grants;
  if (grants.empty() || grants.front().lock != lock) {
    return false;
  }
  const PlannedGrant grant = grants.front();
  grants.erase(grants.begin());
  if (!grant.is_sent) {
    INTERLOCK_CHECK(grant.predecessor == 0, "lock={} is granted beside predecessor={}", lock,
                    grant.predecessor);
    send_grant(lock, request, extend_grant(resource, lock, request), blocked_modes, grant);
    return true;
  }
  // The owner needs this only if it ignores the direct grant, or for the notices.
  const bool is_held = blocked_modes == 0 || grant.has_notice;
  witness_link_.get_gate().send(
      record.owner,
      GrantedMessage{lock, record.id, request.attempt, kDirect, blocked_modes, get_value(resource),
                     can_write_value(request.mode) ? std::optional(grant.token) : std::nullopt},
      is_held);
  return true;
}

PoolIndex Master::record_first_direct_grant(PoolIndex resource) {
  QueueHeads& heads = resources_[resource].queues;
  PlannedGrant& first = chains_.at(resource).grants.front();
  first.is_sent = true;
  const PlannedGrant grant = first;
  const ModeRequest request = get_request(grant.lock);
  const Mode held_mode = queues_.get_lock(grant.predecessor).held_mode.value_or(Mode::NL);
  queues_.set_held_mode(heads, grant.predecessor, get_remaining_mode(held_mode, request.mode));
  queues_.withdraw_request(heads, grant.lock);
  queues_.grant_request(heads, grant.lock, request);
  return grant.predecessor;
}

void Master::handle_message(MemberId sender, const DirectGrantSentMessage& message) {
  const PoolIndex lock = get_held_lock(sender, message.handle, message.lock);
  if (unreported_senders_.erase(lock) != 0) {
    return;
  }
  const PoolIndex resource = queues_.get_lock(lock).resource;
  if (message.written_value) {
    set_value(resources_[resource], *message.written_value);
  }
  if (!resources_[resource].has_chain) {
    return;
  }
  if (const auto& grants = chains_.at(resource).grants; !grants.empty() &&
                                                        grants.front().predecessor == lock &&
                                                        grants.front().token == message.token) {
    record_first_direct_grant(resource);
    finish_chain_operation(resource);
  }
}

// The acceptance proves every earlier grant of the chain, whether or not its report has arrived.
void Master::handle_message(MemberId sender, const DirectGrantAcceptedMessage& message) {
  const PoolIndex lock = find_lock(sender, message.handle, message.lock);
  if (lock == 0) {
    throw ProtocolError(fmt::format("handle={} names no lock of the sender", message.handle));
  }
  if (queues_.get_lock(lock).request == 0) {
    return;
  }
  const PoolIndex resource = queues_.get_lock(lock).resource;
  const auto grants = (resources_[resource].has_chain ? chains_.at(resource) : GrantChain()).grants;
  const auto last = std::ranges::find_if(grants, [&](const PlannedGrant& grant) {
    return grant.lock == lock || grant.predecessor == 0;
  });
  if (last == grants.end() || last->predecessor == 0 || last->token != message.token) {
    throw ProtocolError(
        fmt::format("a direct grant with token={:#x} was never planned", message.token));
  }
  set_value(resources_[resource], message.value);
  for (auto count = last - grants.begin() + 1; count != 0; --count) {
    const PoolIndex predecessor = record_first_direct_grant(resource);
    if (context_.view.contains(queues_.get_lock(predecessor).owner)) {
      unreported_senders_.insert(predecessor);
    }
  }
  finish_chain_operation(resource);
}

void Master::finish_chain_operation(PoolIndex resource) {
  try_end_recall(resource);
  serve_requests(resource);
  finish_operation(resource);
}

// A later conversion from NL is queued behind the planned ones. Any other may get ahead.
bool Master::conflicts_with_chain(PoolIndex lock, ModeRequest request) const {
  const MasterLock& record = queues_.get_lock(lock);
  const GrantChain& chain = chains_.at(record.resource);
  const auto& grants = chain.grants;
  if (grants.empty()) {
    return false;
  }
  if (request.mode == Mode::NL && !request.has_flag(kBehindWrites)) {
    return chain.takes_writes && grants.front().predecessor != 0;  // Its grant reads the value.
  }
  if (!record.held_mode || request.has_flag(kPersistent | kBehindWrites)) {
    return record.held_mode.has_value();
  }
  return !is_at_least(*record.held_mode, request.mode) &&
         (record.held_mode != Mode::NL || !queues_.get_lock(grants.back().lock).held_mode);
}

[[gnu::noinline]] void Master::recall_chain(PoolIndex resource) {
  GrantChain& chain = chains_.at(resource);
  if (chain.recall_token == 0) {
    resources_[resource].has_recalled_chain = true;
    chain.recall_token = context_.fencing_clock.get_last_token();
    PoolIndex previous_lock = 0;
    for (PlannedGrant& grant : chain.grants) {
      if (std::exchange(grant.is_witnessed, false)) {
        witness_link_.report_change(grant.lock);
      }
      for (const PoolIndex lock : {grant.predecessor, grant.lock}) {
        if (grant.predecessor != 0 && lock != std::exchange(previous_lock, lock)) {
          const MasterLock& record = queues_.get_lock(lock);
          witness_link_.get_gate().send(
              record.owner, DirectGrantRecallMessage{lock, record.id, chain.recall_token});
        }
      }
    }
  }
  try_end_recall(resource);
}

bool Master::recall_planned_grants(PoolIndex resource) {
  if (resources_[resource].has_chain) {
    recall_chain(resource);
  }
  return resources_[resource].has_chain;
}

bool Master::recall_chain_for_adoption(PoolIndex resource) {
  const bool has_chain = recall_planned_grants(resource);
  if (has_chain) {
    adopted_resources_.insert(resource);
  } else {
    adopted_resources_.erase(resource);
  }
  return has_chain;
}

void Master::recall_direct_grants() {
  adopted_resources_.clear();
  for (auto chain = chains_.begin(); chain != chains_.end();) {
    const PoolIndex resource = (chain++)->first;
    recall_chain(resource);
    finish_chain_operation(resource);
  }
}

void Master::handle_message(MemberId sender, const DirectGrantRecalledMessage& message) {
  const PoolIndex lock = find_lock(sender, message.handle, message.lock);
  const PoolIndex resource = lock != 0 ? queues_.get_lock(lock).resource : 0;
  if (resource == 0 || !resources_[resource].has_chain ||
      chains_.at(resource).recall_token != message.token) {
    return;
  }
  for (PlannedGrant& grant : chains_.at(resource).grants) {
    if (grant.lock == lock || grant.predecessor == lock) {
      grant.predecessor = 0;
    }
  }
  finish_chain_operation(resource);
}

// Either end of the first direct grant can rule it out. The later ones then cannot happen either:
// each of their senders gets its grant from this node, behind its recall, or directly under a later
// plan. See DirectGrantState::has_current_successor().
[[gnu::noinline]] void Master::try_end_recall(PoolIndex resource) {
  if (!resources_[resource].has_recalled_chain) {
    return;
  }
  const auto is_departed = [this](PoolIndex lock) {
    return !context_.view.contains(queues_.get_lock(lock).owner);
  };
  const auto grants = chains_.at(resource).grants;
  // Nobody can tell whether a grant between two departed owners has happened.
  const auto first_decidable = std::ranges::find_if(grants, [&](const PlannedGrant& grant) {
    return grant.predecessor == 0 || !is_departed(grant.predecessor) || !is_departed(grant.lock);
  });
  if (first_decidable != grants.end() && first_decidable->predecessor != 0) {
    return;
  }
  erase_chain(resource);
  QueueHeads& heads = resources_[resource].queues;
  for (const PlannedGrant& grant : std::span(grants.begin(), first_decidable)) {
    const Mode mode = get_request(grant.lock).mode;
    queues_.withdraw_request(heads, grant.lock);
    queues_.force_held_mode(heads, grant.lock, mode);
    queues_.get_lock(grant.lock).is_upper_bound = true;
  }
  if (recovery_listener_ != nullptr) {
    std::vector<PoolIndex> locks;
    queues_.visit_locks(heads, [&](PoolIndex lock) { locks.push_back(lock); });
    for (const PoolIndex lock : locks) {
      if (is_departed(lock)) {
        reduce_departed_lock(lock);
      }
    }
  }
}

}  // namespace interlock
