// Random call sequences, with a model of each lock.
#pragma once

#include <list>
#include <thread>
#include <unordered_map>

#include "socket_interface.hpp"

namespace history::recording {

// One part of a transaction. It leaves several requests pending, and converts, cancels, releases
// and rolls back locks whose events it has not polled yet.
class RandomCaller {
 public:
  RandomCaller(Session& session, ResourceClass resource_class)
      : session_(session), recorder_(session.recorder), class_(resource_class) {
    open_interface();
  }

  std::optional<TransactionId> begin_transaction(uint32_t number,
                                                 std::optional<TransactionId> joined_id = {}) {
    const Result<TransactionId> id =
        interface_->begin_transaction(joined_id, get_victim_cost(number));
    if (!check_status(id.get_status())) {
      return std::nullopt;
    }
    number_ = number;
    savepoints_.clear();
    has_unlisted_lock_ = false;
    return id_ = *id;
  }

  void run_step() {
    if (recorder_.is_fenced) {
      return;
    }
    if (!socket_ && session_.draw_percent(1)) {
      return std::thread([this] { run_step(); }).join();
    }
    for (const ModelLock& lock : locks_) {
      if (lock.is_ended && session_.draw_percent(10)) {
        inspect_ended_lock(lock);
      }
    }
    std::erase_if(locks_,
                  [](const ModelLock& lock) { return lock.is_ended && lock.pending.empty(); });
    ModelLock* lock = draw_lock();
    const uint32_t choice = session_.draw_index(100);
    if (choice < 14 || (!lock && choice < 60)) {
      request_new_lock();
    } else if (choice < 34) {
      convert_lock(*lock);
    } else if (choice < 46) {
      raise_lock(*lock);
    } else if (choice < 51) {
      release_lock(*lock);
    } else if (choice < 54) {
      cancel_request(*lock);
    } else if (choice < 60) {
      inspect_lock(*lock);
    } else if (choice < 64) {
      request_several_locks();
    } else if (choice < 71) {
      create_savepoint();
    } else if (choice < 77) {
      roll_back_transaction();
    } else if (choice < 81) {
      call_library_only(lock);
    } else if (choice < 87) {
      poll_events(0us);
    } else if (choice < 90) {
      session_.sleep_up_to(session_.draw_percent(class_ == kMixed ? 0.5 : 0) ? 700'000 : 500);
    } else if (session_.draw_percent(class_ == kMixed ? 0.3 : 0)) {
      wait_for_notices();
    } else {
      for (int count = 0; count < 5 && has_pending_request(); ++count) {
        poll_events(2000us);
      }
    }
  }

  void end_transaction() {
    const bool closes_connection = socket_ && class_ != kTryLock && session_.draw_percent(3);
    const ReleaseOptions release_options =
        closes_connection ? ReleaseOptions{.invalidate_value = true, .orphan = true}
                          : draw_release_options();
    std::vector<RecordPointer> records;
    std::vector<LockId> attached_locks;
    for (ModelLock& lock : locks_) {
      if (!lock.is_ended && lock.is_attached) {
        attached_locks.push_back(lock.id);
      }
      if (!lock.is_ended) {
        record_release(lock, release_options, records);
      }
    }
    if (closes_connection) {
      open_interface();
    } else {
      bool is_acknowledged = true;
      for (const LockId lock : attached_locks) {
        is_acknowledged &= interface_->release_lock(lock, release_options).is_ok();
      }
      if (check_status(interface_->end_transaction(release_options)) && is_acknowledged) {
        record_acknowledgement(release_options, records);
      }
      while ((has_pending_request() || write_count_ > 0) && !(socket_ && recorder_.is_fenced)) {
        poll_events(20'000us);
      }
    }
    locks_.clear();
  }

  bool has_pending_request() const {
    return std::ranges::any_of(locks_, [](const ModelLock& lock) { return !lock.pending.empty(); });
  }

  void poll_events(std::chrono::microseconds timeout) {
    std::array<Event, 32> buffer;
    const std::span<Event> events =
        std::span(buffer).first(session_.draw_percent(20) ? 1 : buffer.size());
    poll_start_ns_ = get_time_ns();
    for (ModelLock& lock : locks_) {
      update_hold_end(lock);
    }
    const bool had_lease = session_.node.is_lease_valid();
    const size_t count =
        interface_->poll_events(events, had_lease ? timeout : std::min(timeout, 1000us));
    const bool may_have_lease = socket_ || had_lease || session_.node.is_lease_valid() ||
                                get_time_ns() > poll_start_ns_ + 200'000;
    for (const Event& event : events.first(count)) {
      handle_event(event, may_have_lease);
    }
    for (ModelLock& lock : locks_) {
      if (count < events.size()) {
        for (const PendingRequest& request : lock.pending) {
          request.record->unanswered_ns = empty_poll_ns_;
        }
        if (lock.hold && !lock.is_ended) {
          lock.hold->polled_ns = poll_start_ns_;
        }
      }
      if (std::exchange(lock.has_new_grant, false) && session_.draw_percent(60)) {
        use_grant(lock);
      }
    }
    // One poll may only end a grant's wait for the lease, and the next return the outcome.
    // A socket's end discards the outcomes that have not been polled.
    if (count < events.size() && (count == 0 || events[count - 1].type != EventType::fenced)) {
      empty_poll_ns_ = poll_start_ns_;
    }
  }

 private:
  struct PendingRequest {
    RecordPointer record;
    int64_t end_ns = 0;  // The call of a release or rollback that undoes its grant.
    bool expects_cancellation = false, is_acknowledged = false;
  };
  // A call that a rollback undoes (hold at least), or that limits a rollback (a granted explicit
  // conversion).
  struct ModeChange {
    RecordPointer record;
    int prior_mode;
  };
  struct ModelLock {
    LockId id = LockId::none;
    RecordPointer first_request = nullptr, hold = nullptr;
    std::deque<PendingRequest> pending;
    std::vector<ModeChange> changes;
    bool is_ended = false, is_attached = false, has_new_grant = false;
    bool may_have_lost_staged_value = false;
    // An up-conversion may have been undone after its grant, which leaves that grant's token.
    bool may_have_higher_token = false;
    // It has converted from CW to PR, and has both modes until the process's earlier writes end.
    bool may_have_both_modes = false;
    bool may_lag = false;  // A down-conversion may still wait for disk writes, although it has
                           // reported `granted`.
  };

  void open_interface() {
    interface_.reset();
    if (options.role == "socket") {
      interface_.reset(socket_ = new SocketInterface(session_));
    } else {
      interface_ = std::make_unique<LibraryInterface>(session_);
    }
  }

  void check_model(ModelCheck check, bool is_correct, const ModelLock* lock, uint64_t expected = 0,
                   uint64_t actual = 0) {
    recorder_.record_model_check(check, is_correct, lock ? lock->first_request->resource : 0,
                                 number_, expected, actual);
  }

  // A lock's token never falls, and rises only with the grant of an up-conversion.
  void check_token(const ModelLock& lock, uint64_t token) {
    const uint64_t known_token = lock.hold->token;
    if (known_token) {
      check_model(kTokenKept,
                  lock.may_have_higher_token ? token >= known_token : token == known_token, &lock,
                  known_token, token);
    }
  }

  bool check_status(const Status& status, const ModelLock* lock = nullptr,
                    bool may_be_refused = false) {
    if (status.get_code() == StatusCode::fenced) {
      recorder_.is_fenced = true;
    }
    const bool is_correct = may_be_refused || status.get_code() < StatusCode::invalid_argument;
    if (!is_correct) {
      fprintf(stderr, "process=%d transaction=%u: %s\n", options.process_number, number_,
              status.get_message().c_str());
    }
    check_model(kCallAccepted, is_correct, lock);
    return status.is_ok();
  }

  ModelLock* draw_lock() {
    std::vector<ModelLock*> candidates;
    for (ModelLock& lock : locks_) {
      if (!lock.is_ended) {
        candidates.push_back(&lock);
      }
    }
    return candidates.empty() ? nullptr : candidates[session_.draw_index(candidates.size())];
  }
  // Indexes from kMixedCount on are mostly used by one node, which then masters them and gets
  // upgrade rights.
  uint32_t draw_resource() {
    if (class_ != kMixed) {
      return make_resource(
          class_, session_.draw_index(class_ == kTryLock ? kTryLockCount : kMixedPersistentCount));
    }
    const uint32_t owner = session_.draw_percent(90) ? recorder_.header->node
                                                     : session_.draw_index(options.node_count);
    return make_resource(kMixed, session_.draw_index(1 + session_.draw_index(kMixedCount)) +
                                     (session_.draw_percent(50) ? 0 : (owner + 1) * kMixedCount));
  }
  // Every eighth resource is mostly locked in one shared mode, so that nodes get delegations.
  Mode draw_mode(uint32_t resource) {
    return resource % 8 == 0 && session_.draw_percent(97) ? Mode(1 + resource / 8 % 3)
                                                          : Mode(session_.draw_index(6));
  }
  RequestOptions draw_request_options() {
    RequestOptions request_options = session_.draw_options();
    if (class_ == kTryLock) {
      request_options = {.no_wait = true};
    }
    if (class_ == kMixedPersistent && !request_options.no_wait) {
      request_options.timeout = std::chrono::milliseconds(session_.draw_index(30));
    }
    request_options.persistent = class_ == kMixedPersistent && session_.draw_percent(40);
    request_options.acknowledge = socket_ || class_ == kTryLock || session_.draw_percent(30);
    return request_options;
  }
  ReleaseOptions draw_release_options() {
    return {.acknowledge = socket_ || class_ == kTryLock || session_.draw_percent(40),
            .invalidate_value = class_ != kTryLock && session_.draw_percent(4),
            .orphan = session_.draw_percent(10)};
  }
  size_t count_locks(uint32_t resource) const {
    return std::ranges::count_if(locks_, [&](const ModelLock& lock) {
      return !lock.is_ended && lock.first_request->resource == resource;
    });
  }

  ModelLock& add_lock(uint32_t resource, Mode mode, const RequestOptions& request_options,
                      uint32_t flags) {
    ModelLock& lock = locks_.emplace_back();
    lock.first_request =
        session_.record_request(resource, mode, request_options, flags | kTokenUnknown, number_);
    lock.pending.push_back({lock.first_request});
    requested_resources_[resource] = number_;
    return lock;
  }
  RecordPointer add_conversion(ModelLock& lock, Mode mode, const RequestOptions& request_options,
                               uint32_t flags) {
    RecordPointer record = session_.record_request(
        lock.first_request->resource, mode, request_options, flags | kConversion | kTokenUnknown,
        number_, lock.first_request->lock_number);
    if (lock.pending.empty() && is_at_least(lock.hold->mode, int(mode))) {
      add_flags(record, kDownConversion);
    }
    lock.pending.push_back(
        {.record = record,
         .is_acknowledged = request_options.acknowledge && !(flags & kHoldAtLeast)});
    update_hold_end(lock);
    return record;
  }
  void record_submission(RecordPointer record) {
    record->submitted_ns = get_time_ns();
    if (record->withdrawal_ns) {
      record->deadline_ns = record->submitted_ns + (record->withdrawal_ns - record->call_ns);
    }
  }
  void record_withdrawal(ModelLock& lock) {
    const int64_t time_ns = get_time_ns();
    for (const PendingRequest& request : lock.pending) {
      if (!request.record->withdrawal_ns || request.record->withdrawal_ns > time_ns) {
        request.record->withdrawal_ns = time_ns;
      }
    }
  }

  // The hold ends at the call of a conversion to a lower mode, or at the poll that may deliver one
  // between CW and PR.
  void update_hold_end(ModelLock& lock) {
    if (!lock.hold || lock.is_ended) {
      return;
    }
    int64_t end_ns = 0;
    for (const PendingRequest& request : lock.pending) {
      if (is_at_least(request.record->mode, lock.hold->mode)) {
        continue;
      }
      const int64_t call_ns = request.record->call_ns;
      const bool holds_both_modes = !socket_ && !is_at_least(lock.hold->mode, request.record->mode);
      const int64_t time_ns = holds_both_modes ? std::max(call_ns, poll_start_ns_) : call_ns;
      end_ns = end_ns ? std::min(end_ns, time_ns) : time_ns;
    }
    lock.hold->end_type = end_ns ? kConvertedDown : kStillHeld;
    lock.hold->end_ns = end_ns;
  }

  static void inherit_persistence(RecordPointer record, RecordPointer prior,
                                  bool is_unacknowledged) {
    const bool was_certain = (prior->flags & (kPersistent | kUncertainPersistence)) == kPersistent;
    const bool is_certain = was_certain || ((record->flags & kPersistent) && !is_unacknowledged);
    add_flags(record, prior->flags & kPersistent);
    if ((record->flags & kPersistent) && !is_certain) {
      add_flags(record, kUncertainPersistence);
    }
  }

  // Records the outcome of the lock's oldest pending request.
  void complete_request(ModelLock& lock, const Status& status, uint64_t token = 0) {
    const PendingRequest request = lock.pending.front();
    RecordPointer record = request.record, prior = lock.hold;
    lock.pending.pop_front();
    if (request.expects_cancellation) {
      check_model(
          kCancelOutcome,
          status.get_code() == StatusCode::cancelled || status.get_code() == StatusCode::fenced,
          &lock, kCancelled, int(status.get_code()));
    }
    if (prior && is_at_least(prior->mode, record->mode) && (!request.end_ns || lock.is_ended)) {
      add_flags(record, kDownConversion);
    }
    if (status.is_ok() && token && !(record->flags & kDownConversion)) {
      record->token = token;
      record->flags = record->flags & ~kTokenUnknown;
    }
    const bool is_unacknowledged = status.get_code() == StatusCode::unacknowledged;
    const bool replaces_hold = is_granted(status) && (!request.end_ns || lock.is_ended);
    lock.may_have_higher_token |=
        !replaces_hold && record->mode == kEX && prior && prior->mode == kPW;
    if (replaces_hold) {
      if (prior && (record->flags & kDownConversion) && record->mode >= kPW) {
        if (token) {
          check_token(lock, token);
        }
        record->token = prior->token;
      }
      if (prior) {
        inherit_persistence(record, prior, is_unacknowledged);
      }
      if (prior && prior->mode == record->mode) {
        record->notice_modes = prior->notice_modes;
      }
      if (prior && is_at_least(record->mode, prior->mode)) {
        record->written_version = prior->written_version;
        prior->written_version = 0;
        prior->end_type = kConvertedUp;
        if (!prior->end_ns) {
          prior->end_ns = get_time_ns();
        }
      }
      lock.may_have_both_modes = prior && prior->mode == kCW && record->mode == kPR;
      lock.may_lag |= is_unacknowledged;
      lock.may_lag |= prior && (record->flags & kDownConversion) &&
                      get_time_ns() >= (record->withdrawal_ns ? record->withdrawal_ns
                                                              : record->call_ns + 7 * kSecondNs);
      if (prior && request.is_acknowledged && (record->flags & kDownConversion) && !lock.may_lag &&
          !lock.is_ended) {
        prior->acknowledged_ns = get_time_ns();
      }
      lock.hold = record;
      lock.has_new_grant = true;
    }
    if (!lock.hold) {
      record_withdrawal(lock);  // The failure of a new lock cancels its conversions.
    }
    lock.is_ended |= !lock.hold;
    update_hold_end(lock);
    recorder_.record_outcome(record, status);
  }
  // The call has returned an error, so its request has no event.
  void reject_request(ModelLock& lock, const Status& status, bool may_be_refused = false) {
    RecordPointer record = lock.pending.back().record;
    check_status(status, &lock, may_be_refused);
    recorder_.record_outcome(record, status);
    if (status.get_code() == StatusCode::invalid_argument && may_be_refused) {
      record->type = kIncomplete;
    }
    lock.pending.pop_back();
    lock.is_ended |= record == lock.first_request || status.get_code() == StatusCode::fenced;
    update_hold_end(lock);
  }
  void finish_call(ModelLock& lock, const Status& status, bool is_blocking,
                   bool may_be_refused = false) {
    if (!is_granted(status)) {
      return reject_request(lock, status, may_be_refused);
    }
    if (!is_blocking) {
      return record_submission(lock.pending.back().record);
    }
    complete_request(lock, status);
    if (std::exchange(lock.has_new_grant, false) && session_.draw_percent(60)) {
      use_grant(lock);
    }
  }

  void handle_event(const Event& event, bool may_have_lease) {
    if (event.type == EventType::fenced) {
      recorder_.is_fenced = true;
    }
    if (event.type == EventType::disk_completed) {
      --write_count_;
      ++finished_write_count;
    }
    if (event.type > EventType::blocking) {
      return;
    }
    const auto lock = std::ranges::find(locks_, event.lock, &ModelLock::id);
    if (event.type == EventType::blocking) {
      if (lock == locks_.end() || lock->is_ended) {
        return;
      }
      check_model(kNoticeAfterGrant, lock->hold, &*lock);
      if (lock->hold) {
        lock->hold->notice_modes = lock->hold->notice_modes | 1 << int(event.mode);
      }
      return;
    }
    // Behind a conversion that waits for disk writes, the refusal of a second pending request is
    // `retryable`.
    const bool is_late_refusal =
        event.status == StatusCode::invalid_argument ||
        (event.status == StatusCode::retryable && !socket_ && lock != locks_.end() &&
         lock->pending.size() > 1 && lock->hold && event.context != lock->pending.front().record);
    check_model(kAcceptedRequestIsValid, !is_late_refusal, lock != locks_.end() ? &*lock : nullptr);
    if (is_late_refusal && lock != locks_.end()) {
      const auto request = std::ranges::find_if(lock->pending, [&](const PendingRequest& pending) {
        return pending.record == event.context;
      });
      if (request != lock->pending.end()) {
        std::rotate(request, request + 1, lock->pending.end());
        return reject_request(*lock, Status(event.status, "", event.retry_cause), true);
      }
    }
    const bool is_expected = lock != locks_.end() && !lock->pending.empty() &&
                             (socket_ || event.context == lock->pending.front().record ||
                              (event.context == this && !lock->hold));
    check_model(kEventOrder, is_expected, lock != locks_.end() ? &*lock : nullptr,
                uint64_t(event.type), uint64_t(event.status));
    if (lock == locks_.end() || lock->pending.empty()) {
      return;
    }
    if (!is_expected) {
      const auto request = std::ranges::find_if(lock->pending, [&](const PendingRequest& pending) {
        return pending.record == event.context;
      });
      if (request == lock->pending.end()) {
        return;
      }
      std::rotate(lock->pending.begin(), request, request + 1);
    }
    RecordPointer record = lock->pending.front().record;
    if (event.type == EventType::queued
            ? record->queued_ns != 0
            : event.type == EventType::granted && int(event.mode) != record->mode) {
      add_flags(record, kUnexpectedEvent);
    }
    if (event.type == EventType::queued) {
      record->queued_ns = get_time_ns();
      return;
    }
    if (event.type == EventType::granted && !lock->pending.front().end_ns &&
        !(lock->hold && is_at_least(lock->hold->mode, record->mode))) {
      check_model(kGrantUnderLease, may_have_lease, &*lock);
    }
    // A conversion may have taken effect before the fence.
    if (event.status == StatusCode::fenced) {
      lock->is_ended = true;
    }
    complete_request(*lock, Status(event.status, "", event.retry_cause), event.fencing_token);
  }

  // Reads the value block and the token of a new grant, and stages a new version.
  void use_grant(ModelLock& lock) {
    if (lock.is_ended || !lock.pending.empty()) {
      return;
    }
    RecordPointer hold = lock.hold;
    if (!(hold->flags & kDownConversion) || !(hold->flags & (kHoldAtLeast | kRollback))) {
      const Result<ValueBlock> value = interface_->get_value(lock.id);
      if (!check_status(value.get_status(), &lock)) {
        return;
      }
      if (hold->written_version) {
        check_model(kStagedValue, decode_version(*value) == hold->written_version, &lock,
                    hold->written_version, decode_version(*value));
      } else {
        hold->read_version = decode_version(*value);
      }
    }
    if (hold->mode < kPW) {
      return;
    }
    if (const Result<FencingToken> token = interface_->get_token(lock.id);
        check_status(token.get_status(), &lock)) {
      check_token(lock, *token);
      hold->token = *token;
      hold->flags = hold->flags & ~kTokenUnknown;
    }
    if (lock.may_lag) {
      return;
    }
    const uint64_t version = recorder_.create_version();
    if (check_status(interface_->set_value(
                         lock.id, {reinterpret_cast<const char*>(&version), sizeof version}),
                     &lock)) {
      hold->written_version = version;
    }
  }

  void request_new_lock() {
    const uint32_t resource = draw_resource();
    const bool is_repeated = requested_resources_[resource] == number_;
    if (is_repeated && session_.draw_percent(80)) {
      return;
    }
    const Mode mode = draw_mode(resource);
    const std::string name = get_name(resource);
    RequestOptions request_options = draw_request_options();
    if (class_ == kMixedPersistent && mode != Mode::NL && session_.draw_percent(25)) {
      request_options = {.adopt_orphan = true};
    }
    const bool is_blocking = session_.draw_percent(40),
               is_at_least_call =
                   !is_repeated && !request_options.adopt_orphan && session_.draw_percent(30);
    if (!socket_ && session_.draw_percent(15)) {
      recorder_.header->prefetch_count += session_.node.prefetch_lock(name, mode).is_ok();
      if (session_.draw_percent(60)) {
        session_.sleep_up_to(400);
      }
    }
    ModelLock& lock =
        add_lock(resource, mode, request_options,
                 (is_blocking ? 0 : kPolledLate) | (is_at_least_call ? kHoldAtLeast : 0));
    void* const context = is_blocking ? nullptr : const_cast<Record*>(lock.first_request);
    if (is_at_least_call) {
      const Result<HoldResult> hold =
          interface_->request_at_least(name, mode, request_options, context);
      if (hold.is_ok()) {
        lock.id = hold->lock;
        check_model(kPriorMode, !hold->prior_mode, &lock);
      }
      return finish_call(lock, hold.get_status(), is_blocking);
    }
    lock.is_attached = !socket_ && !is_blocking && session_.draw_percent(10);
    const Result<LockId> id =
        lock.is_attached
            ? session_.queue->request_lock(nullptr, name, mode, request_options, context)
            : interface_->request_lock(name, mode, request_options, context);
    if (id.is_ok()) {
      lock.id = *id;
    }
    if (id.is_ok() && lock.is_attached) {
      check_status(session_.transaction.attach(*id), &lock, true);
    }
    finish_call(lock, id.get_status(), is_blocking);
  }

  void request_several_locks() {
    const RequestOptions request_options = draw_request_options();
    const bool is_blocking = socket_ || (class_ != kTryLock && session_.draw_percent(50));
    std::deque<std::string> names;
    std::vector<LockSpecification> specifications;
    std::vector<ModelLock*> locks;
    std::vector<Command> commands;
    for (int count = 2 + session_.draw_index(3); count > 0; --count) {
      const uint32_t resource = draw_resource();
      specifications.push_back({names.emplace_back(get_name(resource)), draw_mode(resource)});
      locks.push_back(&add_lock(resource, specifications.back().mode, request_options,
                                socket_       ? 0
                                : is_blocking ? kSharedOutcome | kPolledLate
                                              : kPolledLate));
      commands.push_back(
          make_request("LOCK", names.back(), specifications.back().mode, request_options, false));
      if (socket_) {
        locks.back()->first_request->submitted_ns = INT64_MAX / 2;
      }
      if (socket_) {
        locks.back()->first_request->deadline_ns = 0;
      }
    }
    ++recorder_.header->multi_lock_count;
    if (socket_) {
      socket_->send_commands(commands);
      for (ModelLock* lock : locks) {
        record_submission(lock->first_request);
        const Frame reply = socket_->read_reply();
        if (reply.type == ':') {
          lock->id = LockId(reply.get_integer());
        }
        complete_request(*lock, get_reply_status(reply));
      }
      return;
    }
    for (size_t index = 0; is_blocking && index < locks.size(); ++index) {
      // The call requests equal names in the order of their indexes.
      if (std::ranges::min_element(names) != names.begin() + index) {
        add_flags(locks[index]->first_request, kHasPredecessor);
      }
    }
    std::vector<LockId> ids(locks.size());
    const Status status =
        is_blocking ? session_.transaction.acquire_all(specifications, ids, request_options)
                    : session_.queue->request_locks(&session_.transaction, specifications, ids,
                                                    request_options, this);
    has_unlisted_lock_ |= !status.is_ok();
    for (size_t index = 0; index < locks.size(); ++index) {
      locks[index]->id = ids[index];
      if (is_blocking || !status.is_ok()) {
        complete_request(*locks[index], status);
      } else {
        record_submission(locks[index]->first_request);
      }
    }
  }

  void convert_lock(ModelLock& lock) {
    const Mode mode = draw_mode(lock.first_request->resource);
    const bool is_unpolled = !lock.pending.empty(),
               is_blocking = !is_unpolled && session_.draw_percent(40);
    RequestOptions request_options = draw_request_options();
    if (is_unpolled || (int(mode) != lock.hold->mode && is_at_least(lock.hold->mode, int(mode)))) {
      request_options.persistent = false;
    }
    if (is_unpolled && lock.hold && lock.hold->written_version && !lock.hold->end_ns &&
        !is_at_least(int(mode), lock.pending.back().record->mode)) {
      // PW to EX to PW writes the staged value, even if neither grant is ever polled.
      RecordPointer upgrade = lock.pending.back().record;
      upgrade->written_version = lock.hold->written_version;
      upgrade->end_type = kConvertedDown;
      upgrade->end_ns = get_time_ns();
    }
    RecordPointer record =
        add_conversion(lock, mode, request_options, is_blocking ? 0 : kPolledLate);
    const Status status = interface_->request_conversion(
        lock.id, mode, request_options, is_blocking ? nullptr : const_cast<Record*>(record));
    if (is_granted(status)) {
      lock.changes.push_back({record, -1});
    }
    recorder_.header->unpolled_conversion_count += is_unpolled && status.is_ok();
    finish_call(lock, status, is_blocking, is_unpolled || lock.may_lag);
  }

  void raise_lock(ModelLock& lock) {
    const uint32_t resource = lock.first_request->resource;
    if (lock.is_attached || !lock.pending.empty() || has_unlisted_lock_ ||
        count_locks(resource) > 1) {
      return;
    }
    const Mode mode = draw_mode(resource);
    const int prior_mode = lock.hold->mode;
    const RequestOptions request_options = draw_request_options();
    const bool is_blocking = session_.draw_percent(50);
    RecordPointer record =
        add_conversion(lock, Mode(combine_modes(prior_mode, int(mode))), request_options,
                       kHoldAtLeast | (is_blocking ? 0 : kPolledLate));
    const Result<HoldResult> hold =
        interface_->request_at_least(get_name(resource), mode, request_options,
                                     is_blocking ? nullptr : const_cast<Record*>(record));
    if (hold.is_ok()) {
      check_model(kPriorMode, hold->lock == lock.id && hold->prior_mode == Mode(prior_mode), &lock,
                  prior_mode, hold->prior_mode ? int(*hold->prior_mode) : 255);
    }
    if (hold.is_ok() && record->mode != prior_mode) {
      lock.changes.push_back({record, prior_mode});
    }
    finish_call(lock, hold.get_status(), is_blocking, lock.may_lag);
  }

  void cancel_request(ModelLock& lock) {
    if (class_ == kTryLock) {
      return;
    }
    record_withdrawal(lock);
    const Result<bool> was_pending = interface_->cancel_request(lock.id);
    if (!check_status(was_pending.get_status(), &lock, !lock.hold) || !*was_pending) {
      return;
    }
    check_model(kCancelOutcome, !lock.pending.empty(), &lock);
    if (!lock.pending.empty()) {
      lock.pending.back().expects_cancellation = true;
    }
  }

  // Precedes the call that releases `lock`. Adds the records that its acknowledgement covers to
  // `records`.
  void record_release(ModelLock& lock, const ReleaseOptions& release_options,
                      std::vector<RecordPointer>& records) {
    has_unlisted_lock_ |= count_locks(lock.first_request->resource) > 1;
    record_withdrawal(lock);
    const int64_t time_ns = get_time_ns();
    bool is_persistent = false;
    const auto record_end = [&](RecordPointer record) {
      is_persistent |= (record->flags & kPersistent) != 0;
      records.push_back(record);
      if (record->end_ns) {
        return;
      }
      record->end_type = interface_->is_fenced()                   ? kEndedAfterFence
                         : release_options.orphan && is_persistent ? kOrphaned
                         : release_options.invalidate_value        ? kInvalidated
                                                                   : kReleased;
      record->end_ns = time_ns;
    };
    if (lock.hold) {
      record_end(lock.hold);
    }
    for (auto request = lock.pending.begin(); request != lock.pending.end(); ++request) {
      if (std::any_of(request, lock.pending.end(), [&](const PendingRequest& later) {
            return !is_at_least(later.record->mode, request->record->mode);
          })) {
        request->record->end_type = kConvertedDown;
        request->record->end_ns = (request + 1)->record->call_ns;
      }
      record_end(request->record);
      request->end_ns = time_ns;
    }
    lock.is_ended = true;
  }
  void record_acknowledgement(const ReleaseOptions& release_options,
                              const std::vector<RecordPointer>& records) {
    for (RecordPointer record : records) {
      record->acknowledged_ns = release_options.acknowledge ? get_time_ns() : 0;
    }
  }

  void release_lock(ModelLock& lock) {
    const ReleaseOptions release_options = draw_release_options();
    std::vector<RecordPointer> records;
    record_release(lock, release_options, records);
    if (check_status(interface_->release_lock(lock.id, release_options), &lock, !lock.hold)) {
      record_acknowledgement(release_options, records);
    }
  }

  void create_savepoint() {
    if (const Result<Savepoint> savepoint = interface_->create_savepoint();
        check_status(savepoint.get_status())) {
      savepoints_.emplace_back(*savepoint, get_time_ns());
    }
  }

  void roll_back_transaction() {
    if (savepoints_.empty()) {
      return;
    }
    savepoints_.resize(1 + session_.draw_index(savepoints_.size()));
    const auto [savepoint, savepoint_ns] = savepoints_.back();
    // The result for a raised lock depends on the outcome of a later explicit conversion, so that
    // must be known.
    for (const ModelLock& lock : locks_) {
      const bool is_raised = std::ranges::any_of(lock.changes, [&](const ModeChange& change) {
        return change.prior_mode >= 0 && change.record->call_ns > savepoint_ns;
      });
      const bool is_older = lock.is_attached || lock.first_request->call_ns < savepoint_ns;
      if (!lock.is_ended && is_older && is_raised &&
          (lock.may_lag ||
           (!lock.pending.empty() && !(lock.pending.back().record->flags & kHoldAtLeast)))) {
        return;
      }
    }
    const ReleaseOptions release_options = draw_release_options();
    std::vector<RecordPointer> records;
    std::vector<std::pair<ModelLock*, RecordPointer>> lowerings;
    for (ModelLock& lock : locks_) {
      if (lock.is_ended) {
        continue;
      }
      if (!lock.is_attached && lock.first_request->call_ns > savepoint_ns) {
        record_release(lock, release_options, records);
        continue;
      }
      int mode = -1;
      for (; !lock.changes.empty() && lock.changes.back().record->call_ns > savepoint_ns;
           lock.changes.pop_back()) {
        const auto [record, prior_mode] = lock.changes.back();
        if (prior_mode < 0 && record->outcome == kOk) {
          break;
        }
        if (prior_mode >= 0) {
          mode = prior_mode;
        }
      }
      if (mode < 0 || (mode == lock.hold->mode && lock.pending.empty())) {
        continue;
      }
      record_withdrawal(lock);
      for (PendingRequest& request : lock.pending) {
        request.end_ns = get_time_ns();
        request.record->end_type = release_options.invalidate_value ? kInvalidated : kConvertedDown;
        request.record->end_ns = request.end_ns;
        lock.may_have_higher_token = true;
      }
      RecordPointer lowering =
          session_.record_request(lock.first_request->resource, Mode(mode), {},
                                  kConversion | kDownConversion | kRollback | kTokenUnknown,
                                  number_, lock.first_request->lock_number);
      if (mode != lock.hold->mode) {
        lock.hold->end_type = release_options.invalidate_value ? kInvalidated : kConvertedDown;
        lock.hold->end_ns = lowering->call_ns;
        records.push_back(lock.hold);
      } else if (lock.hold->written_version) {
        // The rollback writes the staged value only if the unpolled request was granted.
        lock.pending.back().record->written_version = lock.hold->written_version;
        lock.may_have_lost_staged_value = release_options.invalidate_value;
      }
      lowerings.emplace_back(&lock, lowering);
    }
    ++recorder_.header->rollback_count;
    const int64_t call_ns = get_time_ns();
    const Status status = interface_->roll_back_to(savepoint, release_options);
    if (check_status(status) && get_time_ns() < call_ns + 7 * kSecondNs) {
      record_acknowledgement(release_options, records);
    }
    for (const auto& [lock, lowering] : lowerings) {
      lock->pending.push_front({lowering});
      lock->is_ended |= status.get_code() == StatusCode::fenced;
      complete_request(*lock, status.get_code() == StatusCode::retryable ? Status() : status);
      if (std::exchange(lock->may_have_lost_staged_value, false) && status.is_ok()) {
        const uint64_t version = recorder_.create_version();
        if (interface_
                ->set_value(lock->id, {reinterpret_cast<const char*>(&version), sizeof version})
                .is_ok()) {
          lock->hold->written_version = version;
        }
      }
    }
    for (const Frame& change :
         socket_&& status.is_ok() ? socket_->rollback_reply.elements : std::vector<Frame>()) {
      const auto lock =
          std::ranges::find(locks_, LockId(change.elements.at(0).get_integer()), &ModelLock::id);
      const std::optional<Mode> mode = parse_mode(change.elements.at(1).text);
      if (lock != locks_.end() && lock->pending.empty()) {
        check_model(kRollbackReply,
                    mode == (lock->is_ended ? std::nullopt : std::optional(Mode(lock->hold->mode))),
                    &*lock);
      }
    }
  }

  // query_resource() must list a lock without a pending request in its held mode.
  void inspect_lock(ModelLock& lock) {
    if (!lock.pending.empty() || lock.may_lag || lock.is_attached) {
      return;
    }
    const uint64_t earlier_finished_count = finished_write_count;
    const auto listed_locks = interface_->query_resource(get_name(lock.first_request->resource));
    if (!check_status(listed_locks.get_status(), &lock)) {
      return;
    }
    // A socket's lock may wait for writes of its node, which this process cannot count.
    if (!socket_ && started_write_count == earlier_finished_count) {
      lock.may_have_both_modes = false;
    }
    uint64_t listed_modes = 0;
    for (const LockDetails& details : *listed_locks) {
      const bool is_own = details.transaction == id_ &&
                          details.owner.node == recorder_.header->node && !details.is_orphan;
      if (is_own && details.held_mode && !details.requested_mode) {
        listed_modes |= 1 << int(*details.held_mode);
      }
    }
    const uint64_t expected_modes =
        1 << lock.hold->mode | (lock.may_have_both_modes ? 1 << kPW : 0);
    check_model(kOwnLocksListed, (listed_modes & expected_modes) != 0, &lock, expected_modes,
                listed_modes);
  }

  // query_resource() must not list a lock after its release, its rollback, its failure or that of
  // its acquire_all().
  void inspect_ended_lock(const ModelLock& lock) {
    const auto listed_locks = interface_->query_resource(get_name(lock.first_request->resource));
    if (!check_status(listed_locks.get_status(), &lock)) {
      return;
    }
    const size_t live_count = count_locks(lock.first_request->resource);
    const size_t listed_count =
        std::ranges::count_if(*listed_locks, [&](const LockDetails& details) {
          return details.transaction == id_ && details.owner.node == recorder_.header->node &&
                 !details.is_orphan;
        });
    check_model(kEndedLockUnlisted, listed_count <= live_count, &lock, live_count, listed_count);
  }

  void call_library_only(ModelLock* lock) {
    static constexpr std::byte kBytes[8] = {};
    if (socket_) {
      return;
    }
    const uint32_t choice = session_.draw_index(10), resource = draw_resource();
    if (choice < 1) {
      ++started_write_count;
      if (session_.queue->write_disk(1 << 20, kBytes, false, nullptr).is_ok()) {
        ++write_count_;
      } else {
        ++finished_write_count;
      }
    } else if (choice < 4) {
      recorder_.header->prefetch_count +=
          session_.node.prefetch_lock(get_name(resource), draw_mode(resource)).is_ok();
    } else if (choice < 8 && lock) {
      recorder_.header->prefetch_count += session_.node.prefetch_release(lock->id).is_ok();
    } else if (class_ != kTryLock) {
      for (ModelLock& other : locks_) {
        record_withdrawal(other);
      }
      check_status(session_.transaction.cancel_requests().get_status());
    }
  }

  // Keeps the locks for long enough that the checker can require the notices for their waiters.
  void wait_for_notices() {
    for (const int64_t end_ns = get_time_ns() + 500 * kMillisecondNs;
         get_time_ns() < end_ns && !recorder_.is_fenced;) {
      poll_events(10'000us);
    }
  }

  Session& session_;
  Recorder& recorder_;
  const ResourceClass class_;
  std::unique_ptr<LockInterface> interface_;
  SocketInterface* socket_ = nullptr;
  TransactionId id_;
  uint32_t number_ = 0;
  std::list<ModelLock> locks_;
  // The latest transaction that requested each.
  std::unordered_map<uint32_t, uint32_t> requested_resources_;
  bool has_unlisted_lock_ = false;  // An ended lock may share its name with a live one.
  std::vector<std::pair<Savepoint, int64_t>> savepoints_;
  int64_t poll_start_ns_ = 0, empty_poll_ns_ = 0;
  int write_count_ = 0;
};

}  // namespace history::recording
