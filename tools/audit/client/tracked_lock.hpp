// Locks and transactions that record what they send and receive.
//
// A grant is timed after it is received, and a release before it is sent, so a recorded hold lies
// within the true one. Neither class may be destroyed with a request pending, unless the Driver is
// being destroyed. Not thread-safe.
#pragma once

#include <list>

#include "driver.hpp"

namespace audit {

// Tells the checker what the workload's construction guarantees about a request.
enum class Role : std::uint8_t {
  ordered,     // Never on a cycle.
  cached,      // Never on a cycle, and waits only for holders that release on a blocking notice.
  probe,       // Conflicts with nothing.
  cyclic,      // Belongs to an episode that may form a cycle.
  admitted,    // A probe on a congested queue that overload may not refuse.
  refusable,   // The first request of a transaction on a congested queue.
  compatible,  // Conflicts with no holder and no queued request of a resource that has both.
};

std::string_view get_role_name(Role role);

struct Request {
  interlock::Mode mode = interlock::Mode::NL;
  Time timeout = 0;  // 0 for none.
  bool no_wait = false;
  interlock::CompletionQueue* queue = nullptr;  // For a new lock. Null for the Driver's queue.
  bool is_persistent = false;
};

inline constexpr int kLegCount = 8;

using ValueWords = std::array<std::uint64_t, 2>;

class TrackedLock {
 public:
  struct Outcome {
    TrackedLock* lock;

    bool await_ready() const { return !lock->is_pending(); }
    void await_suspend(std::coroutine_handle<> handle) { lock->waiter_ = handle; }
    bool await_resume() const { return lock->is_granted(); }
  };

  // `transaction` may be null. Without is_recorded, only an unexpected outcome is recorded.
  TrackedLock(Driver& driver, interlock::Transaction* transaction, std::string name, Role role,
              bool is_recorded = true);
  TrackedLock(const TrackedLock&) = delete;
  ~TrackedLock();

  // Precedes the first request. The range of all legs is a plain lock.
  void set_legs(int begin, int end);

  // These submit at once. Awaiting the result returns whether the request was granted.
  // request_mode() requests a new lock, or converts a held one up.
  Outcome request_mode(Request request);
  Outcome convert_down(interlock::Mode mode);
  Outcome adopt_exclusive();
  Outcome await_outcome() { return {this}; }

  // Hints, which must change no outcome. Half of the calls prefetch, and then sleep so that
  // the next operation finds the prefetch unanswered, answered or expiring.
  Task prefetch_lock_at_random(interlock::Mode mode);
  Task prefetch_lock_if(bool is_prefetched, interlock::Mode mode);
  Task prefetch_release_at_random();

  void cancel_request();
  // With a `completion`, the release is acknowledged and the caller awaits it.
  void release_lock(Completion* completion = nullptr, bool invalidates_value = false);
  // Prefetches the release at random, releases, and awaits the acknowledgement.
  Task release_with_acknowledgement();
  // Stops tracking. The lock stays held until the incarnation ends.
  void detach_lock();
  // The value block as two words. Empty if the value is invalid, and {0, 0} if it is empty.
  std::optional<ValueWords> read_value();
  void write_value(std::uint64_t first, std::uint64_t second);
  // Increments and records the counter in the value block. A lost value starts a new generation.
  // Returns the generation and the new count.
  ValueWords increment_value();
  // Records the fencing token, with the count that this holder writes. Needs PW or EX.
  void record_token(std::uint64_t generation, std::uint64_t count);
  // Records the latest request as the one of `position` in an episode.
  void record_episode(std::uint64_t episode, std::string_view kind, int size, int position);

  bool is_pending() const { return submit_time_ != 0 && end_time_ == 0; }
  bool is_granted() const { return end_time_ != 0 && status_ == interlock::StatusCode::ok; }
  bool is_held() const { return id_ != interlock::LockId::none && held_mode_; }
  bool is_release_acknowledged() const { return is_release_acknowledged_; }
  bool is_victim() const { return status_ == interlock::StatusCode::deadlock; }
  bool is_refused() const { return status_ == interlock::StatusCode::retryable; }
  bool has_position() const { return queued_time_ != 0 || !is_pending(); }
  bool has_blocking_notice() const { return !notice_modes_.empty(); }
  // Since the latest grant.
  const std::vector<std::string_view>& get_notice_modes() const { return notice_modes_; }
  Time get_pending_duration(Time now) const { return is_pending() ? now - submit_time_ : 0; }

  void handle_event(const interlock::Event& event);

 private:
  void begin_request(Request request);
  void register_lock(const interlock::Result<interlock::LockId>& result);
  void check_submission(const interlock::Status& status);
  void finish_request(interlock::StatusCode status);
  void record_late_answer(Time answer_time);
  void record_release(interlock::Mode remaining_mode);

  Driver& driver_;
  interlock::Transaction* transaction_;
  std::string name_;
  interlock::KeyRange range_;
  Role role_;
  bool is_recorded_;
  interlock::LockId id_ = interlock::LockId::none;
  std::optional<interlock::Mode> held_mode_;
  std::vector<std::string_view> notice_modes_;
  bool is_release_acknowledged_ = false;
  std::coroutine_handle<> waiter_;

  // The latest request.
  Request request_;
  const char* kind_ = "";
  Time submit_time_ = 0;
  Time queued_time_ = 0;
  Time cancel_time_ = 0;
  Time end_time_ = 0;
  interlock::StatusCode status_ = interlock::StatusCode::ok;
};

// The destructor commits, which releases every lock.
class TrackedTransaction {
 public:
  // Begins a transaction, or joins the one with `joined_id`.
  explicit TrackedTransaction(Driver& driver, std::uint32_t victim_cost = 0,
                              std::optional<interlock::TransactionId> joined_id = std::nullopt);
  TrackedTransaction(const TrackedTransaction&) = delete;
  ~TrackedTransaction() { end_transaction(); }

  Task await_admission();
  // A node that leaves begins no transaction, and the lock is then outside any. So some updates are
  // still open at the end of the grace period.
  TrackedLock& add_lock(std::string name, Role role, bool is_recorded = true);
  void end_transaction();
  interlock::TransactionId get_id() const {
    return transaction_ ? transaction_->get_id() : interlock::TransactionId{};
  }

 private:
  Driver& driver_;
  std::optional<interlock::Transaction> transaction_;
  std::list<TrackedLock> locks_;
};

}  // namespace audit
