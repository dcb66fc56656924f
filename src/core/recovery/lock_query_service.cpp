#include "recovery/lock_query_service.hpp"

#include <map>
#include <span>

#include "protocol/validation.hpp"

namespace interlock {
namespace {

struct ListedLock {
  LockId id = LockId::none;
  bool is_persistent = false;
};
using LocksByOwner = std::map<MemberId, std::vector<ListedLock>>;

// Sends `query` to each owner, with its locks, in parts. Returns their number.
std::uint32_t send_owner_queries(const NodeContext& context, OwnerQuery query,
                                 const LocksByOwner& locks_by_owner) {
  std::uint32_t part_count = 0;
  const std::string_view name = query.name;
  for (const auto& [owner, locks] : locks_by_owner) {
    for (auto first = locks.begin(); first != locks.end(); first += std::ssize(query.locks)) {
      query.locks.clear();
      query.persistent_locks.value.clear();
      for (const ListedLock& lock :
           std::span(first, first + std::min(kMaxLocksPerMessage, locks.end() - first))) {
        query.locks.push_back(lock.id);
        if (lock.is_persistent && context.view.protocol_version >= 9) {
          query.persistent_locks.value.push_back(lock.id);
        }
      }
      query.name = first == locks.begin() ? name : "";
      context.send(owner, query);
      ++part_count;
    }
  }
  return part_count;
}

}  // namespace

void LockQueryService::append_lock(MemberId origin, LockQueryReport& report,
                                   ReportedLock lock) const {
  if (std::ssize(report.locks) == kMaxLocksPerMessage) {
    context_.send(origin, report);
    report.locks.clear();
  }
  report.locks.push_back(std::move(lock));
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
  LockQueryReport report{query.query};
  LocksByOwner locks_by_owner;
  if (const PoolIndex resource = serving_.master.get_resources().find(name)) {
    const LockQueues& queues = serving_.master.get_queues();
    queues.visit_locks(serving_.master.get_resources()[resource].queues, [&](PoolIndex index) {
      if (serving_.master.get_witness_link().has_pinned_record(index)) {
        return;  // The guard that has replaced it is listed.
      }
      const MasterLock& lock = queues.get_lock(index);
      if (context_.view.contains(lock.owner)) {
        locks_by_owner[lock.owner].push_back({lock.id, lock.is_persistent});
      } else if (lock.held_mode) {
        append_lock(route.origin, report,
                    {{.name = std::string(route.name),
                      .owner = get_incarnation(lock.owner),
                      .held_mode = lock.held_mode,
                      .is_persistent = lock.is_persistent,
                      .is_retained = true,
                      .range = decode_range(queues.get_range(index))}});
      }
    });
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
  report.part_count =
      1 + send_owner_queries(context_,
                             {.origin = route.origin, .query = query.query, .name = route.name},
                             locks_by_owner);
  report.ends_part = true;
  context_.send(route.origin, report);
}

void LockQueryService::handle_message(MemberId /*sender*/, const OwnerQuery& query) {
  LockQueryReport report{query.query};
  const LockTable& table = requester_.get_table();
  const auto append_own_lock = [&](PoolIndex lock) {
    if (table.is_owned(lock)) {
      append_lock(query.origin, report, describe_own_lock(lock));
    }
  };
  for (const LockId id : query.locks) {
    if (const PoolIndex lock = table.find_record(id)) {
      if (requester_.get_grants()[lock].kind == GrantKind::delegation) {
        context_.observer->revoke_delegation(id);  // The sessions then report their fast locks.
      }
      requester_.get_grants().collect_upgrade(lock);
      append_own_lock(lock);
      requester_.get_grants().visit_covered_locks(lock, append_own_lock);
    }
  }
  for (const LockId id : requester_.get_link().get_splitting_locks()) {
    if (const PoolIndex lock = table.find_record(id);
        lock != 0 && table[lock].binding.get_state() == Binding::splitting &&
        table[lock].name.get_view() == query.name) {
      append_own_lock(lock);
    }
  }
  report.lacks_persistent_lock.value = std::ranges::any_of(
      query.persistent_locks.value, [&](LockId id) { return table.find_lock(id) == 0; });
  report.ends_part = true;
  context_.send(query.origin, report);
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
