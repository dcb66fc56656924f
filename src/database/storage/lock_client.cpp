#include "storage/lock_client.hpp"

#include <algorithm>
#include <tuple>

namespace interlock::storage {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxBatchSize = 512;
constexpr std::uint64_t kCacheQuotaDivisor = 4;

constexpr auto kLeaseCheckInterval = 50ms;

bool is_queued(const LockRequest& request) { return request.is_pending && request.was_queued; }

bool is_refused_by_outage(const LockRequest& request) {
  return request.status == StatusCode::retryable && request.retry_cause == RetryCause::disk_outage;
}

}  // namespace

LockClient::LockClient(Node& node, std::string name_prefix)
    : node_(node),
      name_prefix_(std::move(name_prefix)),
      queue_(get_or_throw(node.create_queue())) {}

Transaction LockClient::begin_transaction(const TransactionOptions& options) {
  const std::optional<TransactionId> id = std::exchange(joined_id_, std::nullopt);
  Transaction transaction =
      get_or_throw(id ? node_.join_transaction(*id, options) : node_.begin_transaction(options));
  transaction_id_ = transaction.get_id();
  return transaction;
}

Transaction LockClient::begin_auxiliary_transaction() {
  Result<Transaction> transaction = node_.begin_transaction();
  if (transaction_id_ && transaction.get_status().get_retry_cause() == RetryCause::not_member) {
    return get_or_throw(node_.join_transaction(*transaction_id_));
  }
  return get_or_throw(std::move(transaction));
}

void LockClient::request_all(Transaction* transaction, std::span<LockRequest> requests,
                             const RequestOptions& options, const BusyHandler& busy_handler) {
  while (!requests.empty()) {
    wait_for_conversions();  // A lock can have only one pending conversion.
    const std::span batch = requests.first(std::min(requests.size(), kMaxBatchSize));
    requests = requests.subspan(batch.size());
    for (LockRequest& request : batch) {
      submit_request(transaction, request, options);
    }
    // The busy handler bounds a wait for the lease, as it does one for a lock.
    std::optional<Clock::time_point> wait_start_time;
    while (wait_for_requests(batch, busy_handler, wait_start_time) && wait_start_time &&
           std::ranges::any_of(batch, is_refused_by_outage)) {
      for (LockRequest& request : batch) {
        if (is_refused_by_outage(request)) {
          submit_request(transaction, request, options);
        }
      }
    }
    const auto refusal_count =
        std::ranges::count(batch, RetryCause::limit, &LockRequest::retry_cause);
    limit_refusal_count_ += refusal_count;
    if (limit_handler_ && refusal_count != 0) {
      limit_handler_();
    }
    for (const LockRequest& request : batch) {
      if (request.status == StatusCode::fenced || request.status == StatusCode::invalid_argument) {
        throw_if_error(request.status, "a lock request");
      }
    }
  }
}

LockRequest LockClient::request_one(Transaction* transaction, LockRequest request,
                                    const RequestOptions& options,
                                    const BusyHandler& busy_handler) {
  request_all(transaction, {&request, 1}, options, busy_handler);
  return request;
}

bool LockClient::has_room_for_cache() const {
  const LockUsage usage = get_or_throw(node_.get_lock_usage());
  return usage.lock_count < usage.max_lock_count / kCacheQuotaDivisor;
}

void LockClient::sleep_while_pending(std::chrono::nanoseconds timeout) {
  for (const auto deadline = Clock::now() + timeout; pending_count_ != 0 && timeout > 0ns;
       timeout = deadline - Clock::now()) {
    receive_events(timeout);
  }
}

void LockClient::convert_down(LockId lock, Mode mode, const RequestOptions& options) {
  throw_if_error(queue_.request_conversion(lock, mode, options, nullptr));
  ++pending_count_;
}

void LockClient::release_lock(LockId lock) noexcept try {
  if (lock != LockId::none) {
    std::ignore = queue_.release(lock, {}, nullptr);  // It fails only if the lock has ended.
  }
} catch (const std::bad_alloc&) {
  // Either the message of that failure needed the memory, or the handle has stopped.
}

void LockClient::submit_request(Transaction* transaction, LockRequest& request,
                                const RequestOptions& options) {
  if (request.lock != LockId::none) {
    request.name.clear();
    request.status =
        queue_.request_conversion(request.lock, request.mode, options, &request).get_code();
  } else {
    const Result<LockId> lock = queue_.request_lock(transaction, name_prefix_ + request.name,
                                                    request.mode, options, &request);
    request.status = lock.get_status().get_code();
    request.retry_cause = lock.get_status().get_retry_cause();
    request.lock = lock.is_ok() ? *lock : LockId::none;
  }
  request.was_queued = false;
  request.is_pending = request.status == StatusCode::ok;
  pending_count_ += request.is_pending ? 1 : 0;
}

void LockClient::wait_for_conversions() {
  while (pending_count_ != 0) {
    receive_events(1h);
  }
}

bool LockClient::wait_for_requests(std::span<LockRequest> requests, const BusyHandler& busy_handler,
                                   std::optional<Clock::time_point>& start_time) {
  std::vector<LockRequest*> expired_requests;
  while (pending_count_ != 0) {
    if (!busy_handler || !expired_requests.empty()) {
      receive_events(1h);
      continue;
    }
    if (std::ranges::none_of(requests, is_queued) && node_.is_lease_valid()) {
      receive_events(kLeaseCheckInterval);
      continue;
    }
    const Clock::time_point now = Clock::now();
    start_time = start_time.value_or(now);
    if (busy_handler(now - *start_time)) {
      sleep_while_pending(1ms);
      continue;
    }
    for (LockRequest& request : requests) {
      if (request.is_pending) {
        std::ignore = node_.cancel(request.lock);  // The request gets its event in any case.
        expired_requests.push_back(&request);
      }
    }
  }
  for (LockRequest* request : expired_requests) {
    if (request->status == StatusCode::cancelled) {
      request->status = StatusCode::timeout;
    }
  }
  return expired_requests.empty();
}

void LockClient::receive_events(std::chrono::nanoseconds timeout) {
  std::array<Event, 32> events;
  for (const Event& event : std::span(events).first(queue_.poll(events, timeout))) {
    auto* const request = static_cast<LockRequest*>(event.context);
    if (event.type == EventType::queued) {
      request->was_queued = true;
    } else if (event.type == EventType::granted || event.type == EventType::failed) {
      --pending_count_;
      if (request != nullptr) {
        request->is_pending = false;
        request->status = event.status;
        request->retry_cause = event.retry_cause;
        if (event.type == EventType::failed && !request->name.empty()) {
          request->lock = LockId::none;
        }
      }
    }
  }
}

}  // namespace interlock::storage
