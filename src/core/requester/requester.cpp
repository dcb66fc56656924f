#include "requester/requester.hpp"

#include "requester/errors.hpp"

namespace interlock {
namespace {

Status make_range_value_error(LockId lock) {
  return make_lock_error(lock, "is a range lock, which has no value block");
}

}  // namespace

Result<bool> Requester::cancel_request(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  return lock != 0 ? Result(completer_.cancel_request(lock)) : make_unknown_lock_error(id);
}

Status Requester::end_acknowledgement(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (table_[lock].request != 0 && completer_.awaits_acknowledgement(lock)) {
    const bool can_fail =
        table_.get_request(lock).request.has_flag(kPersistent) && !table_[lock].is_persistent;
    can_fail ? completer_.fail_request(lock, StatusCode::cancelled)
             : completer_.grant_held_mode(lock);
  }
  return {};
}

Status Requester::remove_persistence(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (table_[lock].is_persistent && !table_.is_prepared(lock) &&
      !link_.get_publisher().is_orphan(lock)) {
    table_.set_persistence(lock, false);
    // An update would cost a queued request its position. The master's flag only prolongs the lock
    // after a failure of this node.
    table_[lock].request == 0 ? link_.send_update(lock) : link_.get_publisher().update_mode(lock);
  }
  return {};
}

Status Requester::set_deferred_down_conversion(LockId id, bool has_deferred_down_conversion) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  table_.set_deferred_down_conversion(lock, has_deferred_down_conversion);
  return {};
}

Status Requester::prepare_release(LockId id) {
  if (const PoolIndex lock = table_.find_lock(id)) {
    if (table_[lock].request != 0) {
      completer_.fail_request(lock, StatusCode::cancelled);  // Also ends an acknowledgement's wait.
    }
    if (table_.find_lock(id) != 0) {  // A lock that was never granted has ended with its request.
      table_.set_attachment(lock, 0);
    }
  }
  return set_deferred_down_conversion(id, true);
}

Status Requester::release_lock(LockId id, const ReleaseOptions& options, EventTarget target) {
  const LockIndex lock = table_.find_lock(id);
  if (lock == 0 || link_.get_publisher().is_orphan(lock)) {
    return make_unknown_lock_error(id);
  }
  const PoolIndex acknowledgement = acknowledgements_.create_record(options, target, id);
  completer_.release_lock(lock, options, acknowledgement);
  acknowledgements_.finish_part(acknowledgement);
  return {};
}

Result<ValueBlock> Requester::get_value(LockId id) const {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0 || !table_[lock].held_mode) {
    return lock == 0 ? make_unknown_lock_error(id) : make_lock_error(id, "has not been granted");
  }
  if (!table_.get_range(lock).is_whole()) {
    return make_range_value_error(id);
  }
  return make_value_block(table_.get_latest_value(lock));
}

Status Requester::set_value(LockId id, std::string_view bytes) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  if (!table_.get_range(lock).is_whole()) {
    return make_range_value_error(id);
  }
  if (!can_write_value(table_[lock].held_mode.value_or(Mode::NL))) {
    return make_lock_error(id, "must hold PW or EX to write the value block");
  }
  if (Status status = validate_value(bytes); !status.is_ok()) {
    return status;
  }
  if (const std::optional<PageStamp> stamp = find_page_stamp(table_.get_latest_value(lock))) {
    table_.stage_value(lock, make_stamped_value(*stamp, make_value_block(bytes)).get_field());
  } else {
    table_.stage_value(lock, bytes);
  }
  return {};
}

Result<FencingToken> Requester::get_fencing_token(LockId id) const {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  const FencingToken token = table_.get_fencing_token(lock);
  return token != 0 ? Result(token)
                    : make_lock_error(id, "must hold PW or EX to have a fencing token");
}

Status Requester::prefetch_release(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  link_.request_release_right(lock);
  return {};
}

MonotonicTime Requester::get_next_deadline() const {
  if (transactions_.has_background_work() || notifier_.has_pending_notices() ||
      completer_.can_deliver_grants() || unsent_requests_.has_changed_names() ||
      sequences_.has_due_request() || answer_handler_.has_due_queued_events()) {
    return context_.now;
  }
  MonotonicTime deadline =
      std::min({table_.get_next_timeout(), grants_.get_next_deadline(), link_.get_next_deadline()});
  admissions_.visit_values([&](const Admission& admission) {
    deadline = std::min(deadline, admission.get_next_deadline());
  });
  windows_.visit_values([&](const RequestWindow& window) {
    deadline = window.can_admit() ? context_.now : deadline;
  });
  return deadline;
}

void Requester::run_timers() {
  constexpr std::uint32_t kMaxTimeoutCount = 1024;  // Per call, so that other work is not stalled.
  advanced_request_count_ = 0;
  answer_handler_.report_due_queued_events();
  link_.get_release_delay().send_aged_messages();
  completer_.deliver_grants();
  notifier_.deliver_pending_notices();
  for (std::uint32_t count = 0;
       count < kMaxTimeoutCount && table_.get_next_timeout() <= context_.now; ++count) {
    completer_.fail_request(table_.get_next_timeout_lock(), StatusCode::timeout);
  }
  admissions_.visit_values([](Admission& admission) { admission.run_timers(); });
  for (const std::uint64_t name_hash : unsent_requests_.take_changed_names()) {
    dispatch_due_requests(name_hash);
  }
  windows_.visit_values([this](RequestWindow& window) {
    window.admit_backlogs([this](std::uint64_t name_hash, std::uint64_t number) {
      unsent_requests_.mark_due(name_hash, number);
      dispatch_due_requests(name_hash);
    });
  });
  if (transactions_.has_background_work()) {
    transactions_.run_slice();
  }
  for (std::uint32_t count = 0;
       count < context_.slice_size && grants_.get_next_deadline() <= context_.now; ++count) {
    if (const PoolIndex lock = grants_.take_expired()) {
      link_.revoke_grant(lock);
    }
  }
}

void Requester::begin_rebuild() {
  link_.install_view();
  answer_handler_.install_view();
  // The new master of a name may grant before it has the resent requests of its former master.
  const IndexList<RequestRecord>& requests = table_.get_unqueued_requests();
  std::vector<PoolIndex> locks;
  requests.visit_all(table_.get_requests(), [&](PoolIndex request) {
    const PoolIndex lock = table_.get_requests()[request].lock;
    if (const MemberId master = table_[lock].binding.get_master();
        master != MemberId::none && get_node(master) == context_.get_local_node() &&
        !context_.is_serving(master)) {
      locks.push_back(lock);
    }
  });
  for (auto lock = locks.rbegin(); lock != locks.rend(); ++lock) {
    unsent_requests_.prepend_request(HashedName(table_[*lock].name.get_view()).hash,
                                     table_.get_lock_id(*lock),
                                     table_.get_request(*lock).request.mode);
  }
}

void Requester::stop_requests() {
  context_.outbox.stop_holding(context_.view.nodes);
  if (!are_clients_stopped_) {
    table_.get_requests().visit_all([this](PoolIndex request) {
      completer_.report_failure(table_.get_requests()[request].lock, StatusCode::fenced);
    });
  }
  acknowledgements_.fail_older(kNever, StatusCode::fenced);
}

bool Requester::holds_write_lock() const {
  return link_.get_publisher().has_logged_locks() || table_.has_owned_write_lock();
}

bool Requester::has_writing_client() const {
  if (!link_.get_publisher().has_logged_locks()) {  // Then no lock is an orphan.
    return table_.has_owned_write_lock();
  }
  bool has_writer = false;
  table_.get_locks().visit_all([&](PoolIndex lock) {
    has_writer = has_writer || (is_at_least(table_[lock].held_mode.value_or(Mode::NL), Mode::CW) &&
                                table_.is_owned(lock) && !link_.get_publisher().is_orphan(lock));
  });
  return has_writer;
}

void Requester::trim_memory(TrimBudget& budget) {
  table_.trim_memory(budget);
  acknowledgements_.trim_memory(budget);
  grants_.trim_memory(budget);
  unsent_requests_.trim_memory();
  link_.get_publisher().trim_memory(budget);
}

}  // namespace interlock
