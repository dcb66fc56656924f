#include "client/client_session.hpp"

#include <fmt/core.h>

#include <thread>

#include "base/retry_cause.hpp"
#include "client/client.hpp"

namespace interlock::detail {
namespace {

constexpr Duration kPollInterval = std::chrono::microseconds(50);

std::string describe_failure(StatusCode code) {
  switch (code) {
    case StatusCode::conflict:
      return "the request would have to wait";
    case StatusCode::timeout:
      return "the request's timeout expired";
    case StatusCode::cancelled:
      return "the request was cancelled";
    case StatusCode::deadlock:
      return "the request was cancelled to break a deadlock; roll the transaction back";
    case StatusCode::unacknowledged:
      return "the lock has the lower mode, but other nodes may not see that yet";
    case StatusCode::permission_denied:
      return "the lockspace does not permit this user or this disk operation";
    case StatusCode::unsupported:
      return "the cluster's active version is too low; run `interlock upgrade finalize`";
    default:
      return fmt::format("the operation ended with {}", get_status_code_name(code));
  }
}

// The call may have waited for the node already, and its timeout includes that.
MonotonicTime get_call_time(const Operation& request, const RequestLimit* limit) {
  const MonotonicTime now = posix::read_boot_clock();
  const Duration timeout(request.argument);
  const bool has_deadline =
      limit != nullptr && limit->deadline != kNever && timeout > Duration::zero();
  return has_deadline ? std::min(limit->deadline - timeout, now) : now;
}

}  // namespace

Status make_request_error(StatusCode code) { return {code, describe_failure(code)}; }

ClientSession::ClientSession(Client& client, std::uint32_t block_index)
    : client_(client),
      block_index_(block_index),
      block_(client.get_segment().get_block<SessionBlock>(block_index)),
      random_(posix::read_boot_clock().time_since_epoch().count()) {
  sample_countdown_ = random_() % kFastGrantSampleInterval;
  request_sequences(&kExpiredLimit);
}

template <typename Condition>
bool ClientSession::poll_until(Condition&& is_ready, const RequestLimit* limit, LockId lock) {
  for (const MonotonicTime spin_deadline = posix::read_boot_clock() + kPollInterval; !is_ready();) {
    if (limit != nullptr && limit->is_abandoned(client_, lock)) {
      return false;
    }
    if (client_.spin_until(spin_deadline, is_ready)) {
      break;
    }
    client_.check_connection();
    if (client_.is_stopped()) {
      return false;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

[[gnu::noinline]] bool ClientSession::wait_for_space(const Operation& operation,
                                                     std::string_view payload,
                                                     const RequestLimit* limit) {
  const bool is_awaited = operation.port == kSessionPort || operation.has_flag(kReplyFlag);
  if (poll_until([this] { return writer_.has_space(); }, is_awaited ? limit : &kExpiredLimit,
                 is_awaited ? LockId{operation.lock} : LockId::none)) {
    return true;
  }
  client_.check_connection();
  if (client_.is_stopped()) {
    return false;
  }
  if (!overflow_session_) {
    overflow_session_ = std::make_unique<ClientSession>(client_, client_.allocate_ring_block());
  }
  overflow_session_->call_ticket_ = call_ticket_;
  overflow_session_->submit_operation(operation, payload, &kExpiredLimit);
  call_ticket_ = overflow_session_->call_ticket_;
  has_call_overflowed_ |= is_awaited;
  return false;
}

void ClientSession::write_operation(Operation operation, std::string_view payload) {
  ClientHeader& header = client_.get_header();
  operation.ticket = header.next_ticket++;
  if (operation.port != 0 || operation.has_flag(kReplyFlag)) {
    call_ticket_ = operation.ticket;
  }
  if (operation.may_end_mode() && client_.may_have_sibling_writes()) [[unlikely]] {
    operation.set_flag(kSiblingWritesFlag);
  }
  operation.payload_size = payload.size();
  writer_.write_operation(operation, payload);
  header.ready_blocks[block_index_ / 64] |= std::uint64_t{1} << block_index_ % 64;
}

void ClientSession::submit_operation(Operation operation, std::string_view payload,
                                     const RequestLimit* limit) {
  if (operation.is_request() && operation.size == 0) {
    operation.size =
        std::bit_cast<std::uint64_t>(client_.convert_to_node_time(get_call_time(operation, limit)));
  }
  if (!writer_.has_space() && !wait_for_space(operation, payload, limit)) [[unlikely]] {
    return;
  }
  write_operation(operation, payload);
  // Each session signals for itself, since another one may stall before its system call.
  const std::uint64_t sleep_number = client_.get_header().sleep_number;
  if (sleep_number != 0 && std::exchange(signalled_sleep_number_, sleep_number) != sleep_number) {
    client_.ring_doorbell();
  }
}

bool ClientSession::try_upgrade_lock(Handle lock, Mode mode) {
  if (!writer_.has_space() || !client_.can_grant_locally() ||
      !block_.completions.header.upgrade_slot.try_upgrade(lock, mode)) {
    return false;
  }
  // It only has to precede this client's later operations, so it wakes no engine.
  write_operation({.type = OperationType::transfer_upgrade}, {});
  return true;
}

Status ClientSession::call_engine(Operation operation, std::string_view payload,
                                  const RequestLimit* limit) {
  operation.set_flag(kReplyFlag);
  submit_operation(operation, payload, limit);
  wait_for_completion(true, limit, LockId{operation.lock});
  return get_outcome();
}

// Each operation takes at most one unit of `capacity`, and may free any number. So the engine is
// awaited only if the operations that it may not have run could change the result.
Status ClientSession::check_low_capacity(const Capacity& capacity, std::size_t count,
                                         std::string_view limit_name) {
  const std::uint64_t operation_count = client_.get_header().next_ticket - capacity_ticket_;
  if (operation_count != 0 && operation_count + count > capacity.free_count) {
    const Status status = call_engine(
        {.type = OperationType::refill_ring, .argument = kSessionPort}, {}, &kExpiredLimit);
    if (!status.is_ok()) {
      return is_call_abandoned_ ? Status() : status;  // The engine enforces the limits in any case.
    }
    capacity_ticket_ = call_ticket_ + 1;
  }
  if (std::min<std::size_t>(count, Capacity::kMaxFreeCount) <= capacity.free_count) {
    return {};
  }
  add_to_counter(block_.limit_refusal_count, 1);
  return make_limit_error(client_.get_page().get_lockspace_name(), limit_name,
                          capacity.get_max_count());
}

void ClientSession::begin_call(Operation& operation, std::size_t context_count) {
  operation.port = kSessionPort;
  operation.context = first_context_ = std::exchange(next_context_, next_context_ + context_count);
}

Status ClientSession::run_call(Operation operation, std::string_view payload) {
  begin_call(operation);
  submit_operation(operation, payload);
  return wait_for_outcome();
}

Status ClientSession::wait_for_outcome(const RequestLimit* limit, LockId lock) {
  wait_for_completion(false, limit, lock);
  return get_outcome();
}

std::optional<Status> ClientSession::wait_for_outcome_until(MonotonicTime deadline,
                                                            const RequestLimit& limit,
                                                            LockId lock) {
  return wait_for_completion(false, &limit, lock, deadline) ? std::optional(get_outcome())
                                                            : std::nullopt;
}

void ClientSession::wait_for_renewal(const RequestLimit& limit, LockId lock) {
  Operation operation{
      .type = OperationType::await_lease,
      .argument = std::bit_cast<std::uint64_t>(client_.convert_to_node_time(limit.deadline))};
  begin_call(operation);
  submit_operation(operation, {}, &limit);
  wait_for_completion(false, &limit, lock);
}

bool ClientSession::wait_for_completion(bool is_reply, const RequestLimit* limit, LockId lock,
                                        MonotonicTime deadline) {
  is_call_abandoned_ = false;
  const bool has_overflowed = std::exchange(has_call_overflowed_, false);
  while (true) {
    const bool is_stopped = client_.is_stopped();
    while (block_.completions.get_size() != 0) {
      completion_ = block_.completions.take_completion();
      if (completion_.kind == CompletionKind::reply
              ? completion_.ticket == static_cast<std::uint32_t>(call_ticket_)
              : !is_reply && encode_context(completion_.event.context) >= first_context_) {
        writer_.rewind();
        return true;
      }
    }
    if (is_stopped) {
      completion_ = {{.type = EventType::fenced, .status = StatusCode::fenced}};
      return true;
    }
    if (limit != nullptr && (has_overflowed || limit->is_abandoned(client_, lock))) [[unlikely]] {
      completion_ = {set_local_outcome({}, limit->get_failure(client_, lock))};
      is_call_abandoned_ = true;
      return true;
    }
    if (deadline != kNever && posix::read_boot_clock() >= deadline) [[unlikely]] {
      return false;
    }
    wait_for_ring(
        std::min(deadline, limit != nullptr ? limit->get_abandon_time(client_, lock) : kNever));
  }
}

void ClientSession::wait_for_ring(MonotonicTime deadline) {
  CompletionRingHeader& header = block_.completions.header;
  const bool has_overflow = header.overflow_count != 0;
  if (has_overflow) {
    submit_operation({.type = OperationType::refill_ring, .argument = kSessionPort});
  }
  const auto is_ready = [&] {
    return block_.completions.get_size() != 0 || (!has_overflow && header.overflow_count != 0) ||
           client_.is_stopped();
  };
  const MonotonicTime start_time = posix::read_boot_clock();
  const Duration spin_time = client_.get_spin_limit() == SpinLimit::none
                                 ? spin_policy_.get_spin_time(WaitKind::reply)
                                 : Duration();
  if (!client_.spin_until(start_time + spin_time, is_ready)) {
    header.wait_word.state = WaitState::futex;
    if (!is_ready()) {
      client_.sleep_on_word(header.wait_word,
                            deadline == kNever ? Duration::max() : deadline - start_time);
    }
    header.wait_word.state.store(WaitState::awake, std::memory_order_relaxed);
  }
  spin_policy_.record_wait(WaitKind::reply, posix::read_boot_clock() - start_time);
}

Status ClientSession::get_outcome() const {
  const StatusCode code = completion_.event.status;
  if (code == StatusCode::ok) [[likely]] {
    return {};
  }
  if (code == StatusCode::fenced && client_.is_stopped()) {
    return client_.make_stopped_error();
  }
  const RetryCause cause = completion_.event.retry_cause;
  if (completion_.kind == CompletionKind::reply) {
    return {code, {block_.reply.data(), strnlen(block_.reply.data(), block_.reply.size())}, cause};
  }
  return code == StatusCode::retryable ? make_retryable_error(cause) : make_request_error(code);
}

// Awaits no reply, since the ring may have events of the call in progress.
Status ClientSession::take_indexes(std::size_t count, const RequestLimit* limit) {
  const auto try_take_indexes = [&] {
    const std::size_t old_size = indexes_.size();
    indexes_.resize(std::max(count, kIndexBatchSize));
    indexes_.resize(old_size + client_.get_header().handle_indexes.take_values(
                                   {indexes_.data() + old_size, indexes_.size() - old_size}));
    if (indexes_.size() < count && writer_.is_empty()) {
      submit_operation({.type = OperationType::issue_indexes});
    }
    return indexes_.size() != old_size;
  };
  while (indexes_.size() < count) {
    if (try_take_indexes()) {
      continue;
    }
    submit_operation({.type = OperationType::issue_indexes});
    if (!poll_until(try_take_indexes, limit, LockId::none)) {
      INTERLOCK_RETURN_IF_ERROR(client_.check_running());
      return limit != nullptr && posix::read_boot_clock() >= limit->deadline
                 ? make_request_error(StatusCode::timeout)
                 : make_retryable_error(RetryCause::recovery);
    }
  }
  return {};
}

Handle ClientSession::take_handle() {
  if (indexes_.empty() && !take_indexes(1, nullptr).is_ok()) [[unlikely]] {
    indexes_.push_back(0);  // The client has stopped, so the engine will not see the handle.
  }
  const bool is_new_index = client_.get_handles().prepare_new_index(indexes_.back());
  const Handle handle = client_.get_handles().make_next_handle(indexes_.back());
  client_.get_lock_states().reserve_entry(handle, is_new_index);
  indexes_.pop_back();
  return handle;
}

bool ClientSession::try_return_handle(Handle handle) {
  if (indexes_.size() == indexes_.capacity()) {
    return false;
  }
  indexes_.push_back(get_handle_index(handle));
  return true;
}

void ClientSession::request_sequences(const RequestLimit* limit) {
  if (call_engine({.type = OperationType::issue_sequences}, {}, limit).is_ok()) {
    next_sequence_ = get_reply<std::uint64_t>();
    sequence_end_ = next_sequence_ + kSequenceRangeSize;
    static_assert(SpareSequences::kCount < kSequenceRangeSize);
    if (client_.get_spare_sequences().try_reserve_range(next_sequence_)) {
      next_sequence_ += SpareSequences::kCount;
    }
  }
}

std::uint64_t ClientSession::take_transaction_sequence() {
  if (next_sequence_ == sequence_end_) [[unlikely]] {
    request_sequences(&kExpiredLimit);
    if (is_call_abandoned_) {
      if (const auto sequence = client_.get_spare_sequences().take_sequence()) {
        return *sequence;
      }
      request_sequences(nullptr);
    }
  }
  return next_sequence_++;
}

bool ClientSession::count_fast_grant() {
  // The lock keeps the session active, and its release publishes this store.
  block_.fast_grant_count.store(block_.fast_grant_count + 1, std::memory_order_relaxed);
  if (sample_countdown_-- != 0) [[likely]] {
    return false;
  }
  sample_countdown_ = random_() % (2 * kFastGrantSampleInterval - 1);
  return true;
}

void ClientSession::add_to_counter(std::atomic<std::uint64_t>& counter, int count) {
  counter += count;
  if (block_.is_active == 0 && writer_.is_empty()) [[unlikely]] {
    // Any operation makes the engine read the counters again.
    submit_operation({.type = OperationType::refill_ring, .argument = kSessionPort});
  }
}

}  // namespace interlock::detail
