// Lock requests in batches, each of which takes one round trip.
#pragma once

#include <functional>
#include <interlock/interlock.hpp>

#include "storage/bytes.hpp"
#include "storage/error.hpp"

namespace interlock::storage {

// Called repeatedly while a request is queued behind another transaction or waits for the node's
// lease, with the time since that began. It may sleep. The request ends with `timeout` once it
// returns false.
using BusyHandler = std::function<bool(std::chrono::nanoseconds wait_time)>;

struct LockRequest {
  std::string name;            // Without the client's prefix. Not used in a conversion.
  LockId lock = LockId::none;  // The lock to convert. A granted new lock is stored here.
  Mode mode = Mode::NL;
  StatusCode status = StatusCode::ok;
  RetryCause retry_cause = RetryCause::none;
  bool was_queued = false;
  bool is_pending = false;

  bool is_granted() const { return status == StatusCode::ok; }
};

// Not thread-safe. `node` must outlive it.
class LockClient {
 public:
  LockClient(Node& node, std::string name_prefix);

  // The next begin_transaction() takes part in `id`, so that a deadlock through both is detected.
  void set_joined_transaction(std::optional<TransactionId> id) { joined_id_ = id; }
  std::optional<TransactionId> get_transaction_id() const { return transaction_id_; }
  Transaction begin_transaction(const TransactionOptions& options);
  // For locks that end before those of the session's transaction, or in its final checkpoint.
  // Unlike begin_transaction(), it succeeds in the grace period of a leaving node.
  Transaction begin_auxiliary_transaction();

  // Blocks until each request has its status. Throws only if the node is unusable. `transaction`
  // owns the new locks, and may be null.
  void request_all(Transaction* transaction, std::span<LockRequest> requests,
                   const RequestOptions& options, const BusyHandler& busy_handler = {});
  LockRequest request_one(Transaction* transaction, LockRequest request,
                          const RequestOptions& options, const BusyHandler& busy_handler = {});
  // Waits until the conversions of convert_down() have ended.
  void wait_for_conversions();
  // Returns when the release is visible to every later try-lock.
  void release_and_wait(LockId lock) { throw_if_error(node_.release(lock, {.acknowledge = true})); }
  // For a BusyHandler: a sleep that ends as soon as no request is pending.
  void sleep_while_pending(std::chrono::nanoseconds timeout);
  // These two do not wait.
  void convert_down(LockId lock, Mode mode, const RequestOptions& options);
  void release_lock(LockId lock) noexcept;

  ValueBlock get_value(LockId lock) { return get_or_throw(node_.get_value(lock)); }
  void clear_value(LockId lock) { throw_if_error(node_.set_value(lock, {})); }
  template <Storable Value>
  void set_value(LockId lock, const Value& value) {
    throw_if_error(node_.set_value(lock, {reinterpret_cast<const char*>(&value), sizeof(value)}));
  }

  // Whether the locks of all sessions of the node are below the part of max_lock_count that caches
  // may fill. An idle session has no thread that could release any.
  bool has_room_for_cache() const;
  // The number of requests that max_lock_count has refused.
  std::uint64_t get_limit_refusal_count() const { return limit_refusal_count_; }
  // `handler` runs after a refusal for max_lock_count, and may release locks.
  void set_limit_handler(std::function<void()> handler) { limit_handler_ = std::move(handler); }

 private:
  void submit_request(Transaction* transaction, LockRequest& request,
                      const RequestOptions& options);
  // Returns false if `busy_handler` has ended the wait. Its first call sets `start_time`.
  bool wait_for_requests(std::span<LockRequest> requests, const BusyHandler& busy_handler,
                         std::optional<std::chrono::steady_clock::time_point>& start_time);
  void receive_events(std::chrono::nanoseconds timeout);

  Node& node_;
  std::function<void()> limit_handler_;
  const std::string name_prefix_;
  CompletionQueue queue_;
  std::optional<TransactionId> transaction_id_;  // Of the latest begin_transaction().
  std::optional<TransactionId> joined_id_;
  std::size_t pending_count_ = 0;  // Includes the conversions of convert_down().
  std::uint64_t limit_refusal_count_ = 0;
};

// Returns nothing if `block` is invalid or empty.
template <Storable Value>
std::optional<Value> decode_value(const ValueBlock& block) {
  if (!block.is_valid || block.size != sizeof(Value)) {
    return std::nullopt;
  }
  return load_value<Value>(std::as_bytes(std::span(block.bytes)));
}

}  // namespace interlock::storage
