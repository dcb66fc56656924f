#include "recovery/adopter.hpp"

#include "base/name.hpp"
#include "base/status_macros.hpp"
#include "membership/membership_record.hpp"
#include "requester/errors.hpp"

namespace interlock {

Result<LockId> Adopter::request_adoption(const LockRequest& request) {
  if (!request.options.adopt_orphan && context_.view.departures.empty()) {
    return requester_.request_lock(request);
  }
  INTERLOCK_RETURN_IF_ERROR(requester_.validate_request(request));
  if (is_record_full_ && !request.options.adopt_orphan) {
    return requester_.get_quotas().refuse_operation(
        context_.view.lockspaces.get_lockspace(request.name),
        "the limit of members and unrecovered departures", kRecoveryBacklogLimit + kMaxNodeCount);
  }
  LockRequest adoption = request;
  adoption.options.fail_if_retained = request.options.adopt_orphan;
  const PoolIndex lock = requester_.create_unsent_adoption(adoption);
  table_.get_request(lock).is_persistent_without_claim = request.options.persistent;
  requester_.get_completer().count_request(lock);
  const LockId id = table_.get_lock_id(lock);
  if (is_by_handler(lock)) {
    have_handler_requests_ended(handler_request_count_++);
    handler_requests_.push_back(id);
    has_adopted_write_lock(table_.get_lockspace(lock));  // Bounds the list.
    handlers_[table_.get_lockspace(lock)].adopted_locks.push_back(id);
    send_claim(id);  // It may need the recoveries that the handler completes next.
  } else {
    tasks_.schedule_task([this, id] { send_claim(id); });
  }
  return id;
}

bool Adopter::has_adopted_write_lock(LockspaceId lockspace) {
  std::deque<LockId>& locks = handlers_[lockspace].adopted_locks;
  for (; !locks.empty(); locks.pop_front()) {
    if (const PoolIndex lock = table_.find_lock(locks.front());
        lock != 0 && !publisher_.is_orphan(lock) &&
        is_at_least(table_[lock].held_mode.value_or(Mode::EX), Mode::CW)) {
      return true;
    }
  }
  return false;
}

void Adopter::record_recovery_start(MemberId departed) {
  if (running_recoveries_.empty()) {
    page_name_order_.clear();
    page_names_.clear();
  }
  for (auto& [lockspace, handler] : handlers_) {
    if (running_recoveries_.empty()) {
      handler.adopted_locks.clear();
    }
    std::erase_if(handler.completed_recoveries, [this](MemberId member) {
      return std::ranges::count(running_recoveries_, member) == 0;
    });
  }
  running_recoveries_.push_back(departed);
}

// A checkpoint during a long recovery may confirm any number of pages.
void Adopter::record_page(std::string_view name) {
  constexpr std::size_t kMaxPageNameCount = 16'384;
  if (running_recoveries_.empty()) {
    return;
  }
  if (const auto [entry, is_new] = page_names_.emplace(name); is_new) {
    page_name_order_.push_back(entry);
  }
  if (page_name_order_.size() > kMaxPageNameCount) {
    page_names_.erase(page_name_order_.front());
    page_name_order_.pop_front();
  }
}

bool Adopter::have_handler_requests_ended(std::uint64_t count) {
  while (!handler_requests_.empty() && find_pending_lock(handler_requests_.front()) == 0) {
    handler_requests_.pop_front();
  }
  return handler_request_count_ - handler_requests_.size() >= count;
}

PoolIndex Adopter::find_pending_lock(LockId id) const {
  const PoolIndex lock = table_.find_lock(id);
  return lock != 0 && !table_[lock].held_mode ? lock : 0;
}

void Adopter::send_claim(LockId id, PageProbeResult page_probe) {
  const PoolIndex lock = find_pending_lock(id);
  if (lock == 0) {
    return;
  }
  const TransactionTable& transactions = table_.get_transactions();
  ClaimRequest request{.lock = id,
                       .name = std::string(table_[lock].name.get_view()),
                       .mode = table_.get_request(lock).request.mode,
                       .transaction = transactions.get_transaction_id(lock),
                       .is_by_handler = is_by_handler(lock),
                       .range = {EncodedRange(table_.get_range(lock))},
                       .page_probe = {page_probe}};
  if (const PoolIndex transaction = table_[lock].transaction; transaction != 0) {
    const TransactionHandle handle = transactions.get_handle(transaction);
    if (transactions[transaction].is_adopting) {
      request.handle = handle;
      request.global_id = transactions[transaction].global_id;
    } else if (const std::uint64_t queue = table_.get_request(lock).target.queue;
               context_.observer->is_blocking_call(queue)) {
      // The queue distinguishes the calls of two threads in one transaction.
      request.handle = TransactionHandle{static_cast<std::uint64_t>(handle) ^ (queue << 40)};
    }
    request.is_joined = transactions[transaction].is_joined;
  }
  if (request.is_by_handler) {
    const HandlerState& handler = handlers_[table_.get_lockspace(lock)];
    std::ranges::copy_if(running_recoveries_, std::back_inserter(request.recoveries),
                         [&](MemberId member) {
                           return std::ranges::count(handler.completed_recoveries, member) == 0;
                         });
    request.listed_member = handler.last_listed_member;
    if (!request.recoveries.empty()) {
      const bool has_listing = std::ranges::count(request.recoveries, request.listed_member) != 0;
      publisher_.record_predecessor(
          id, has_listing ? request.listed_member : request.recoveries.front());
    }
  }
  publisher_.get_keeper_link().send_request(
      std::move(request), [this, id](const KeeperReply& reply) { handle_reply(id, reply); });
}

// Only evidence of a page lets an adoption pass an orphan. A probe in PR conflicts with a guard,
// but also on any frozen name, and one in CR only on the latter. The probe in CR comes first, since
// a name can unfreeze at any time, but freezes only in a new epoch. These modes are compatible.
void Adopter::classify_page(LockId id, const std::string& name) {
  if (page_names_.contains(name)) {
    return send_claim(id, PageProbeResult::page);
  }
  probe_page_(name, Mode::CR, [this, id, name, epoch = context_.view.epoch](StatusCode outcome) {
    if (outcome != StatusCode::ok) {
      return send_claim(id, PageProbeResult::no_evidence);
    }
    probe_page_(name, Mode::PR, [this, id, epoch](StatusCode guard_outcome) {
      if (context_.view.epoch != epoch) {
        return send_claim(id);
      }
      send_claim(id, guard_outcome == StatusCode::conflict ? PageProbeResult::page
                                                           : PageProbeResult::no_evidence);
    });
  });
}

void Adopter::handle_reply(LockId id, const KeeperReply& reply) {
  const PoolIndex lock = find_pending_lock(id);
  if (lock == 0) {
    if (reply.claim) {
      publisher_.withdraw_claim(id, reply.claim->id);
    }
  } else if (reply.outcome == KeeperOutcome::undecided ||
             reply.outcome == KeeperOutcome::keeper_changed) {
    tasks_.schedule_retry([this, id] { send_claim(id); });
  } else if (reply.outcome == KeeperOutcome::needs_page_probe) {
    classify_page(id, std::string(table_[lock].name.get_view()));
  } else if (reply.outcome != KeeperOutcome::ok) {
    requester_.get_completer().fail_request(lock, get_status_code(reply.outcome));
  } else {
    if (reply.claim) {
      publisher_.record_claim(lock, *reply.claim);
    }
    table_.get_request(lock).is_beside_orphans = reply.is_beside_orphans;
    table_.get_request(lock).guard_digest = reply.guard_digest.value;
    send_acquire(lock, reply.claim.has_value());
  }
}

void Adopter::send_acquire(PoolIndex lock, bool has_claim) {
  RequestRecord& record = table_.get_request(lock);
  record.request.flags &= ~kPersistent;
  record.request.flags |= has_claim || record.is_persistent_without_claim ? kPersistent : 0;
  requester_.get_link().send_acquire(lock, requester_.get_link().find_route(lock));
}

// A recovery handler's lock is granted beside a prepared one. The adoption of that transaction
// must not wait for it on the same node, since the handler itself may be the caller.
bool Adopter::is_blocked_by_local_lock(PoolIndex lock) {
  const PoolIndex transaction = table_[lock].transaction;
  if (transaction == 0 || table_.get_transactions()[transaction].global_id.empty()) {
    return false;
  }
  const HashedName name(table_[lock].name.get_view());
  const Mode mode = table_.get_request(lock).request.mode;
  bool is_blocked = false;
  table_.visit_named_locks(name.hash, [&](PoolIndex holder) {
    if (table_.find_lock(table_.get_lock_id(holder)) != 0 && !publisher_.is_orphan(holder) &&
        table_[holder].name.get_view() == name.bytes &&
        table_.get_range(holder).overlaps(table_.get_range(lock))) {
      is_blocked |= !are_compatible(table_.find_application_mode(holder).value_or(Mode::NL), mode);
    }
  });
  return is_blocked;
}

// A handler's adoption then takes over no persistent lock.
void Adopter::repeat_refused_adoptions() {
  for (const LockId id : std::exchange(publisher_.get_refused_adopters(), {})) {
    if (const PoolIndex lock = find_pending_lock(id); lock != 0 && is_by_handler(lock)) {
      send_acquire(lock, /*has_claim=*/false);
    } else if (lock != 0 && is_blocked_by_local_lock(lock)) {
      requester_.get_completer().fail_request(lock, StatusCode::retryable);
    } else {
      tasks_.schedule_retry([this, id] { send_claim(id); });
    }
  }
}

}  // namespace interlock
