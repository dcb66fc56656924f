// One application thread's side of its SessionBlock.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstring>
#include <memory>
#include <random>

#include "client/request_limit.hpp"
#include "client/slot_session_ring.hpp"
#include "session/layout.hpp"
#include "session/spin_policy.hpp"

namespace interlock::detail {

class Client;

// The error of a request that has ended with `code`.
Status make_request_error(StatusCode code);

// Submits operations, and waits for the outcomes of blocking calls. After the client's stop,
// operations are dropped and waits end with `fenced`. A wait with a `limit` is abandoned at
// RequestLimit::get_abandon_time(), and the caller then undoes its operation. Only the const
// methods are thread-safe.
class ClientSession {
 public:
  ClientSession(Client& client, std::uint32_t block_index);
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;

  Client& get_client() const { return client_; }
  SessionBlock& get_block() const { return block_; }
  std::uint32_t get_block_index() const { return block_index_; }

  // Waits only while the ring is full. If the node hangs meanwhile, an operation that this session
  // awaits waits until its `limit`, and any other goes to a further ring. Only that allocates.
  void submit_operation(Operation operation, std::string_view payload = {},
                        const RequestLimit* limit = nullptr);
  // Converts `lock` without waiting, if the engine has offered this session its upgrade right.
  // Needs that no conversion of `lock` has been submitted, since that would follow this one.
  bool try_upgrade_lock(Handle lock, Mode mode);
  // Submits `operation`, and waits until the engine has accepted or refused it. It discards the
  // events of a blocking call that is in progress.
  Status call_engine(Operation operation, std::string_view payload = {},
                     const RequestLimit* limit = nullptr);
  template <typename Value>
  Result<Value> query_engine(const Operation& operation, std::string_view payload = {}) {
    Status status = call_engine(operation, payload);
    return status.is_ok() ? Result(get_reply<Value>()) : std::move(status);
  }
  // The value of the latest operation that has one, once its reply or outcome has arrived.
  template <typename Value>
  Value get_reply() const {
    Value value{};
    std::memcpy(static_cast<void*>(&value), block_.reply.data(), sizeof(value));
    return value;
  }
  // Returns once the engine has run this client's earlier operations and refilled `port`.
  Status wait_for_engine(PortId port = kSessionPort, const RequestLimit* limit = nullptr) {
    return call_engine({.type = OperationType::refill_ring, .argument = port}, {}, limit);
  }
  // Fails if `count` exceeds `capacity`, whose configuration key is `limit_name`.
  Status check_capacity(const Capacity& capacity, std::size_t count, std::string_view limit_name) {
    return capacity.is_low() ? check_low_capacity(capacity, count, limit_name) : Status();
  }

  // Starts a blocking call: directs the events of `operation` to wait_for_outcome(), which ignores
  // those of earlier calls. The call may use `context_count` contexts from operation.context on.
  void begin_call(Operation& operation, std::size_t context_count = 1);
  // Blocks until one operation of the call ends.
  Status wait_for_outcome(const RequestLimit* limit = nullptr, LockId lock = LockId::none);
  // The same, but returns nothing if no operation has ended at `deadline`.
  std::optional<Status> wait_for_outcome_until(MonotonicTime deadline, const RequestLimit& limit,
                                               LockId lock);
  // Whether the latest wait has ended without the engine.
  bool is_call_abandoned() const { return is_call_abandoned_; }
  // Blocks until the engine has a valid lease, the client stops or limit.deadline has come.
  void wait_for_renewal(const RequestLimit& limit, LockId lock);
  // The event that ended the last wait_for_outcome().
  const Event& get_event() const { return completion_.event; }
  // The three steps of a blocking call with one operation.
  Status run_call(Operation operation, std::string_view payload = {});

  // After success, `count` calls of take_handle() do not wait. Throws std::bad_alloc.
  Status reserve_handles(std::size_t count, const RequestLimit& limit) {
    return indexes_.size() >= count ? Status() : take_indexes(count, &limit);
  }
  // The engine frees a handle once an operation has named it. Throws std::bad_alloc.
  Handle take_handle();
  // Takes back a handle that the engine has not seen. Returns false if there is no space.
  bool try_return_handle(Handle handle);
  std::uint64_t take_transaction_sequence();
  // Returns the indexes below `slot_end` in cyclic order. `slot_end` is positive.
  std::uint32_t advance_slot_cursor(std::uint32_t slot_end) {
    return slot_cursor_ = slot_cursor_ + 1 < slot_end ? slot_cursor_ + 1 : 0;
  }
  SlotSessionRing& get_slot_sessions() { return slot_sessions_; }
  // Counts one fast grant, and returns whether to report it as a sample.
  bool count_fast_grant();
  void count_queue_overload_refusal() { add_to_counter(block_.queue_overload_refusal_count, 1); }
  void add_local_transactions(int count) { add_to_counter(block_.local_transaction_count, count); }

 private:
  static constexpr std::size_t kIndexBatchSize = 16;

  // Needs space in the ring.
  void write_operation(Operation operation, std::string_view payload);
  // Returns false if `operation` has been dropped, or submitted to overflow_session_ instead.
  bool wait_for_space(const Operation& operation, std::string_view payload,
                      const RequestLimit* limit);
  // Stores the next completion of the call, or of a reply if `is_reply`, in completion_. Returns
  // false if there is none at `deadline`.
  bool wait_for_completion(bool is_reply, const RequestLimit* limit, LockId lock,
                           MonotonicTime deadline = kNever);
  void wait_for_ring(MonotonicTime deadline);
  void request_sequences(const RequestLimit* limit);
  // For rare waits that have no wake-up. Returns false if the client stops first, or the wait is
  // abandoned.
  template <typename Condition>
  bool poll_until(Condition&& is_ready, const RequestLimit* limit, LockId lock);
  // Waits until indexes_ has `count` elements.
  Status take_indexes(std::size_t count, const RequestLimit* limit);
  Status check_low_capacity(const Capacity& capacity, std::size_t count,
                            std::string_view limit_name);
  void add_to_counter(std::atomic<std::uint64_t>& counter, int count);
  Status get_outcome() const;

  Client& client_;
  const std::uint32_t block_index_;
  SessionBlock& block_;
  SubmissionWriter writer_{block_.submissions};
  std::uint64_t signalled_sleep_number_ = 0;
  std::uint64_t first_context_ = 1;  // Of the latest call.
  std::uint64_t next_context_ = 1;
  std::uint64_t call_ticket_ = 0;      // Of the latest operation that has an event or a reply.
  std::uint64_t capacity_ticket_ = 0;  // The capacities reflect all operations with a lower ticket.
  bool is_call_abandoned_ = false;
  bool has_call_overflowed_ =
      false;  // Its completions go to overflow_session_, and are never read.
  // Only its ring is used. The engine merges the rings by ticket, so the order is kept.
  std::unique_ptr<ClientSession> overflow_session_;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t sequence_end_ = 0;
  std::uint32_t sample_countdown_ = 0;
  std::uint32_t slot_cursor_ = 0;
  SlotSessionRing slot_sessions_{*this};
  SpinPolicy spin_policy_;
  std::minstd_rand random_;
  boost::container::small_vector<std::uint32_t, 2 * kIndexBatchSize> indexes_;
  Completion completion_;
};

}  // namespace interlock::detail
