#include "recovery/lock_query_service.hpp"

#include <span>

#include "protocol/validation.hpp"

namespace interlock {
namespace {

// Includes the work of the origin, which may be this node.
constexpr std::uint32_t kDescriptionCost = 2 * WorkBudget::kChangeCost;
// The origin has ended a query by this age. See StallMonitor.
constexpr Duration kMaxQueryAge = std::chrono::seconds(10);
// A window that is unused for this long has no query, and its link may change before the next one.
constexpr Duration kMaxWindowIdleTime = std::chrono::milliseconds(50);

}  // namespace

void LockQueryService::append_lock(MemberId origin, LockQueryReport& report, ReportedLock lock) {
  if (std::ssize(report.locks) == kMaxLocksPerMessage) {
    send_report(origin, report);
  }
  if (context_.view.protocol_version >= 9) {
    lock.details.name.clear();
  }
  report.locks.push_back(std::move(lock));
}

void LockQueryService::send_report(MemberId origin, LockQueryReport& report) {
  context_.send(origin, report);
  if (std::ssize(report.locks) == kMaxLocksPerMessage) {
    std::size_t byte_count = 0;
    encode_value(report, [&](const void* /*bytes*/, std::size_t size) { byte_count += size; });
    record_sent(get_node(origin), byte_count);
  }
  report.locks.clear();
}

LockQueryService::Receiver& LockQueryService::get_receiver(NodeId node) {
  auto entry = receivers_.find(node);
  if (entry == receivers_.end()) {
    entry =
        receivers_.emplace(node, Receiver{BarrierWindow(context_, get_node_bit(node)), {}}).first;
  }
  return entry->second;
}

bool LockQueryService::is_window_full(NodeId node) const {
  const auto entry = receivers_.find(node);
  return entry != receivers_.end() && entry->second.window.is_full();
}

void LockQueryService::record_sent(NodeId node, std::size_t byte_count) {
  BarrierWindow& window = get_receiver(node).window;
  if (context_.now - window.get_last_use_time() > kMaxWindowIdleTime) {
    window.forget_measurements();
  }
  window.record_sent(byte_count);
  window.try_start_barrier(barrier_);
}

bool LockQueryService::may_have_replaced_lock() const {
  return requester_.get_link().get_publisher().has_replaced_lock_since(context_.now -
                                                                       kMaxQueryAge) ||
         requester_.get_transactions().has_orphaning_transaction();
}

bool LockQueryService::try_restore_name(const HashedName& name, NodeMask asked_predecessors) {
  const ResourceTable& resources = serving_.master.get_resources();
  PoolIndex resource = resources.find(name);
  if (resource == 0) {
    const DirectoryAnswer answer =
        serving_.directory.is_local(name) ? serving_.directory.look_up(name) : DirectoryAnswer();
    if (answer.kind != DirectoryAnswer::Kind::orphaned) {
      return answer.kind != DirectoryAnswer::Kind::unknown;
    }
    // Only the router may create a name that a predecessor may have mastered.
    if (answer.predecessors != 0) {
      return (answer.predecessors & ~asked_predecessors) != 0 ||
             serving_.reports.have_all_reported_or_expired();
    }
    resource = serving_.takeover.create_resource(name, answer.coverage);
  }
  serving_.master.update_queried_resource(resource);
  return !resources.get_records().contains(resource) ||
         serving_.takeover.are_live_locks_known(resource);
}

void LockQueryService::handle_message(MemberId sender, const ResourceQuery& query) {
  const Route& route = query.route;
  if (route.epoch != context_.view.epoch) {
    return;
  }
  const HashedName name(route.name);
  if (!is_valid_qualified_name(route.name)) {
    throw ProtocolError(fmt::format("a query has a name of invalid size={}", route.name.size()));
  }
  if (!try_restore_name(name, query.asked_predecessors)) {
    return tasks_.schedule_retry([this, sender, payload = encode(query)] {
      handle_message(sender, decode<ResourceQuery>(payload));
    });
  }
  ResourceReport report{.epoch = route.epoch,
                        .start_time = context_.now,
                        .origin = route.origin,
                        .resource = serving_.master.get_resources().find(name),
                        .report = {query.query}};
  if (report.resource != 0) {
    report.name = route.name;
    list_locks(report);
  } else if (!serving_.directory.is_local(name)) {
    return context_.outbox.send(serving_.directory.get_shard_map().get_directory_node(name), query);
  } else if (const DirectoryAnswer answer = serving_.directory.look_up(name);
             answer.kind == DirectoryAnswer::Kind::mastered) {
    return context_.outbox.send(answer.master, query);
  } else if (const NodeMask nodes = answer.predecessors & ~query.asked_predecessors) {
    const NodeId node = std::countr_zero(nodes);
    return context_.outbox.send(
        node, ResourceQuery{route, query.query, query.asked_predecessors | get_node_bit(node)});
  }
  continue_resource_report(std::move(report));
}

// An owner's first part leaves at once, with its delegations. So the owner adds exactly those locks
// that this list lacks, because they are covered or their SplitMessage is in flight.
void LockQueryService::list_locks(ResourceReport& resource_report) {
  const LockQueues& queues = serving_.master.get_queues();
  const WitnessLink& witness_link = serving_.master.get_witness_link();
  auto& locks = resource_report.locks;
  locks.resize(kMaxNodeCount);
  std::vector<PoolIndex> delegations;
  queues.visit_locks(serving_.master.get_resources()[resource_report.resource].queues,
                     [&](PoolIndex index) {
                       const MasterLock& lock = queues.get_lock(index);
                       if (witness_link.has_pinned_record(index)) {
                         return;  // The guard that has replaced it is listed.
                       }
                       if (!context_.view.contains(lock.owner)) {
                         resource_report.retained_locks.push_back(index);
                       } else if (lock.is_delegation) {
                         delegations.push_back(index);
                       } else {
                         locks[get_node(lock.owner)].push_back({lock.id, lock.is_persistent});
                       }
                     });
  for (const PoolIndex index : delegations) {
    locks[get_node(queues.get_lock(index).owner)].push_back({queues.get_lock(index).id});
  }
  visit_nodes(context_.view.nodes, [&](NodeId node) {
    if (!locks[node].empty()) {
      send_owner_query(resource_report, node, resource_report.name);
    }
  });
}

void LockQueryService::send_owner_query(ResourceReport& resource_report, NodeId node,
                                        std::string_view name) {
  OwnerQuery query{
      .origin = resource_report.origin, .query = resource_report.report.query, .name = name};
  PageVector<ListedLock>& locks = resource_report.locks[node];
  const std::size_t count = std::min<std::size_t>(locks.size(), kMaxLocksPerMessage);
  for (const ListedLock& lock : std::span(locks).last(count)) {
    query.locks.push_back(lock.id);
    if (lock.is_persistent && context_.view.protocol_version >= 9) {
      query.persistent_locks.value.push_back(lock.id);
    }
  }
  locks.resize(locks.size() - count);
  context_.work_budget.consume_units(count * kDescriptionCost);
  context_.send(context_.view.members[node], query);
  if (name.empty()) {
    record_sent(node, (query.locks.size() + query.persistent_locks.value.size()) * sizeof(LockId));
  }
  ++resource_report.owner_part_count;
}

void LockQueryService::continue_resource_report(ResourceReport resource_report) {
  if (resource_report.epoch != context_.view.epoch ||
      context_.now - resource_report.start_time > kMaxQueryAge) {
    return;  // The origin has repeated or ended its query.
  }
  auto& [epoch, start_time, origin, resource, name, report, owner_part_count, locks,
         retained_locks] = resource_report;
  const LockQueues& queues = serving_.master.get_queues();
  std::uint64_t allowance = context_.work_budget.get_allowance(kDescriptionCost);
  for (; allowance != 0 && !retained_locks.empty() &&
         (!is_window_full(get_node(origin)) || std::ssize(report.locks) < kMaxLocksPerMessage);
       --allowance, retained_locks.pop_back()) {
    const PoolIndex index = retained_locks.back();
    context_.work_budget.consume_units(kDescriptionCost);
    if (!queues.get_locks().contains(index)) {
      continue;
    }
    if (const MasterLock& lock = queues.get_lock(index);
        lock.held_mode && !context_.view.contains(lock.owner) &&
        serving_.master.get_resources().get_name(lock.resource).bytes == name) {
      append_lock(origin, report,
                  {{.name = name,
                    .owner = get_incarnation(lock.owner),
                    .held_mode = lock.held_mode,
                    .is_persistent = lock.is_persistent,
                    .is_retained = true,
                    .range = decode_range(queues.get_range(index))}});
    }
  }
  bool is_complete = retained_locks.empty();
  bool is_blocked = is_complete || is_window_full(get_node(origin));
  for (NodeId node = 0; node < locks.size(); ++node) {
    while (allowance != 0 && !locks[node].empty() && !is_window_full(node)) {
      allowance -= std::min<std::uint64_t>(allowance, kMaxLocksPerMessage);
      send_owner_query(resource_report, node, {});
    }
    is_complete &= locks[node].empty();
    is_blocked &= locks[node].empty() || is_window_full(node);
  }
  if (!is_complete) {
    return schedule_continuation(is_blocked, [this, rest = std::move(resource_report)]() mutable {
      continue_resource_report(std::move(rest));
    });
  }
  report.part_count = 1 + owner_part_count;
  report.ends_part = true;
  send_report(origin, report);
}

// The locks are listed at once, since a later split would hide one from both lists.
void LockQueryService::handle_message(MemberId /*sender*/, const OwnerQuery& query) {
  OwnerReport owner_report{.origin = query.origin,
                           .report = {query.query},
                           .start_time = context_.now,
                           .persistent_locks = query.persistent_locks.value};
  PageVector<LockId>& locks = owner_report.locks;
  const LockTable& table = requester_.get_table();
  const RevocableGrants& grants = requester_.get_grants();
  locks.assign(query.locks.begin(), query.locks.end());
  for (const LockId id : query.locks) {
    if (const PoolIndex lock = table.find_record(id);
        lock != 0 && grants[lock].kind == GrantKind::delegation) {
      context_.observer->revoke_delegation(id);  // The sessions then report their fast locks.
      grants.visit_covered_locks(
          lock, [&](PoolIndex covered) { locks.push_back(table.get_lock_id(covered)); });
    }
  }
  if (!query.name.empty()) {
    std::ranges::copy_if(
        requester_.get_link().get_splitting_locks(), std::back_inserter(locks), [&](LockId id) {
          context_.work_budget.consume_units(1);
          const PoolIndex lock = table.find_record(id);
          return lock != 0 && table[lock].binding.get_state() == Binding::splitting &&
                 table[lock].name.get_view() == query.name;
        });
  }
  // A lock whose end awaits its slice may become an orphan, and no task runs until it has.
  const bool awaits_orphan =
      requester_.get_transactions().has_orphaning_transaction() &&
      std::ranges::any_of(locks, [&](LockId id) {
        const PoolIndex lock = table.find_record(id);
        return lock != 0 && table[lock].transaction != 0 && !table.is_owned(lock);
      });
  if (awaits_orphan || locks.size() > context_.work_budget.get_allowance(kDescriptionCost) ||
      !continue_report(owner_report)) {
    const NodeId origin = get_node(query.origin);
    std::deque<OwnerReport>& owner_reports = get_receiver(origin).owner_reports;
    if (owner_reports.empty()) {
      tasks_.schedule_task([this, origin] { continue_reports(origin); });
    }
    owner_reports.push_back(std::move(owner_report));
  }
}

bool LockQueryService::continue_report(OwnerReport& owner_report) {
  auto& [origin, report, start_time, locks, described_count, persistent_locks] = owner_report;
  if (context_.now - start_time > kMaxQueryAge) {
    return true;
  }
  const LockTable& table = requester_.get_table();
  const bool is_paced = std::ssize(locks) >= kMaxLocksPerMessage;
  for (std::uint64_t allowance = context_.work_budget.get_allowance(kDescriptionCost);
       described_count != locks.size(); ++described_count, --allowance) {
    if (allowance == 0 || (is_paced && is_window_full(get_node(origin)))) {
      return false;
    }
    context_.work_budget.consume_units(kDescriptionCost);
    if (const PoolIndex lock = table.find_record(locks[described_count]);
        lock != 0 && table.is_owned(lock)) {
      requester_.get_grants().collect_upgrade(lock);
      append_lock(origin, report, describe_own_lock(lock));
    }
  }
  report.ends_part = true;
  report.lacks_persistent_lock.value =
      std::ranges::any_of(persistent_locks, [&](LockId id) { return table.find_lock(id) == 0; }) &&
      may_have_replaced_lock();
  send_report(origin, report);
  return true;
}

void LockQueryService::continue_reports(NodeId origin) {
  auto& [window, owner_reports] = get_receiver(origin);
  while (continue_report(owner_reports.front())) {
    owner_reports.pop_front();
    if (owner_reports.empty() || context_.work_budget.is_spent()) {
      break;
    }
  }
  if (!owner_reports.empty()) {
    schedule_continuation(window.is_full(), [this, origin] { continue_reports(origin); });
  }
}

ReportedLock LockQueryService::describe_own_lock(PoolIndex lock) const {
  const LockDescription description = keeper_.describe_lock(lock);
  return {{.name = std::string(description.name),
           .owner = get_incarnation(context_.self),
           .transaction = description.transaction,
           .label = std::string(description.label),
           .held_mode = description.held_mode,
           .requested_mode = description.requested_mode,
           .is_persistent = requester_.get_table()[lock].is_persistent,
           .is_orphan = description.is_orphan,
           .range = decode_range(description.range)},
          description.sequence};
}

}  // namespace interlock
