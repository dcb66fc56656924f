// One process's connection to a node: everything behind the handles of the public API.
#pragma once

#include <sched.h>

#include <memory>

#include "base/check.hpp"
#include "base/status_macros.hpp"
#include "client/cancel_log.hpp"
#include "client/client_session.hpp"
#include "client/commit_number_issuer.hpp"
#include "client/data_slot_pool.hpp"
#include "client/disk_block_pool.hpp"
#include "client/handle_table.hpp"
#include "client/lock_state_table.hpp"
#include "client/reusable_list.hpp"
#include "client/spare_sequences.hpp"
#include "client/thread_role.hpp"
#include "client/value_cache.hpp"
#include "posix/cancellation_guard.hpp"
#include "posix/clock.hpp"
#include "posix/fork.hpp"

namespace interlock::detail {

// How often a sleeping thread of an attached process checks that its node is alive. Each check is a
// wake-up, and thousands of processes may wait at once.
inline constexpr Duration kConnectionCheckInterval = std::chrono::milliseconds(500);

enum class LeaseState : std::uint8_t {
  valid,
  lapsed,  // It may become valid again.
  lost,    // The client has stopped.
};

struct ThreadSession {
  ClientSession session;
  std::shared_ptr<ClientSession> reference;  // The result of Client::share_session().
};

// The embedding process and attached processes use the same code. No method waits for another
// application thread. In a forked child only the methods down to get_status() may be called.
// Thread-safe.
class Client : public std::enable_shared_from_this<Client> {
 public:
  using QueueBlockEntry = ReusableList<std::uint32_t>::Entry;

  // Reports a failure if an exception ends its scope, since a lock or an event may then be lost.
  class FailureGuard {
   public:
    explicit FailureGuard(Client& client) : client_(client) {}
    FailureGuard(const FailureGuard&) = delete;
    FailureGuard& operator=(const FailureGuard&) = delete;
    ~FailureGuard() {
      if (std::uncaught_exceptions() > exception_count_) [[unlikely]] {
        client_.report_failure();
      }
    }

   private:
    Client& client_;
    const int exception_count_ = std::uncaught_exceptions();
  };

  // `socket` is open in an attached process. `clock_offset` is at least the amount by which the
  // node's clock is ahead of this process's, so its error can only shorten the lease.
  // `node_process_key` is as in CommitNumberIssuer.
  static std::shared_ptr<Client> create(std::shared_ptr<const posix::MemoryMapping> page,
                                        std::shared_ptr<ClientChannel> channel,
                                        posix::FileDescriptor socket = {},
                                        Duration clock_offset = {},
                                        std::uint64_t node_process_key = 0);

  bool is_forked_child() const { return process_.is_forked_child(); }
  bool is_stopped() const {
    return is_forked_child() || page_.stop.is_stopped() || header_.stop.is_stopped() ||
           local_state_.load() != NodeState::member || page_.engine_liveness.has_owner_died();
  }
  // Needs is_stopped().
  Status make_stopped_error() const;
  // Begins each call. So it also records activity, since some calls never reach the node.
  Status check_running() const {
    if (header_.has_made_call.load(std::memory_order_relaxed) == 0) [[unlikely]] {
      header_.has_made_call.store(1, std::memory_order_relaxed);
    }
    return is_stopped() ? make_stopped_error() : Status();
  }
  // Zero once the lease has lapsed or the client has stopped.
  Duration get_remaining_lease() const;
  // The same for the application. A node that terminates this client then waits out the lease.
  Duration promise_remaining_lease();
  LeaseState get_lease_state() const;
  // Whether a session may use a delegation or an upgrade right now.
  bool can_grant_locally() const {
    const MonotonicTime expiry =
        std::min(page_.lease_expiry.load(), page_.view_lease_expiry.load());
    return !is_stopped() && posix::read_boot_clock() < convert_to_local_time(expiry);
  }
  NodeStatus get_status() const;

  // These convert between the clocks of this process and of its node, and keep kNever.
  MonotonicTime convert_to_local_time(MonotonicTime time) const {
    return time == kNever ? kNever : time - clock_offset_;
  }
  MonotonicTime convert_to_node_time(MonotonicTime time) const {
    return time >= kNever - std::max(clock_offset_, Duration()) ? kNever : time + clock_offset_;
  }

  MonotonicTime get_heartbeat_time() const { return convert_to_local_time(page_.heartbeat_time); }

  const NodePage& get_page() const { return page_; }
  ClientHeader& get_header() { return header_; }
  Segment& get_segment() { return channel_->segment; }
  HandleTable& get_handles() { return handles_; }
  LockStateTable& get_lock_states() { return lock_states_; }
  CancelLog& get_cancels() { return cancels_; }
  SpareSequences& get_spare_sequences() { return spare_sequences_; }
  ValueCache& get_values() { return values_; }
  // Precedes each request that may make a lock persistent.
  void record_persistence() {
    if (!uses_persistence()) {
      uses_persistence_ = true;
    }
  }
  bool uses_persistence() const { return uses_persistence_; }
  bool is_attached() const { return socket_.is_open(); }
  // Hangs up when the node's process dies. -1 in the embedding process.
  int get_socket() const { return socket_.get(); }
  // The queues whose exported descriptors contain that socket.
  std::atomic<int>& get_socket_watcher_count() { return socket_watcher_count_; }
  void allow_owner_writes() { allows_owner_writes_ = true; }
  bool allows_owner_writes() const { return allows_owner_writes_; }
  // The asynchronous writes of this process whose completion the application has not seen.
  std::atomic<std::uint64_t>& get_write_count() { return process_state_.write_count; }
  // Whether another client may have one of them.
  bool may_have_sibling_writes() const {
    return process_state_.issuer_count > 1 && process_state_.write_count != 0;
  }

  // Returns the calling thread's session, which lasts as long as this client. Throws
  // std::bad_alloc.
  ClientSession* get_session() { return &get_thread_session().session; }
  // The same for a handle. The pointer keeps this client alive, and its reference count is the
  // thread's own. Only a method of Node calls it.
  const std::shared_ptr<ClientSession>& share_session();
  // Throws std::bad_alloc.
  QueueBlockEntry& borrow_queue_block();
  // Returns the index of an unused block. Throws std::bad_alloc.
  std::uint32_t allocate_block();
  // The same for a SessionBlock or a QueueBlock, whose waiter the node wakes when it stops.
  std::uint32_t allocate_ring_block();
  DataSlotPool& get_data_slots() { return data_slots_; }
  CommitNumberIssuer& get_commit_numbers() { return commit_numbers_; }
  DiskBlockPool& get_disk_blocks() { return disk_blocks_; }

  void ring_doorbell() const;
  // Returns the value by which an operation names `descriptor`. Throws std::system_error.
  std::uint64_t pass_descriptor(int descriptor);

  SpinLimit get_spin_limit() const { return page_.spin_limit.load(std::memory_order_relaxed); }
  // Polls is_ready() until `deadline`, unless the host is busy. Returns whether it became true.
  template <typename Condition>
  bool spin_until(MonotonicTime deadline, Condition&& is_ready) const {
    if (operation_runner != nullptr) [[unlikely]] {
      (*operation_runner)();
      INTERLOCK_CHECK(is_ready(), "the engine's thread awaits more than an operation's reply");
      return true;
    }
    if (get_spin_limit() == SpinLimit::busy_host) {
      return false;
    }
    MonotonicTime now = posix::read_boot_clock();
    for (MonotonicTime yield_time = now + kYieldInterval; now < deadline;
         now = posix::read_boot_clock()) {
      if (is_ready()) {
        return true;
      }
      if (now >= yield_time) {
        sched_yield();
        yield_time = now + kYieldInterval;
      }
    }
    return false;
  }
  // Sleeps while `word` is WaitState::futex, for up to `timeout`. May return early.
  void sleep_on_word(WaitWord& word, Duration timeout) const;
  // Stops an attached client if its node's process has died, or is silent for
  // NodePage::max_silence.
  void check_connection() const;

  // Whether the node has stopped only this client, and its writes may still change the disk. The
  // node closes the socket after them.
  bool is_termination_pending() const;

  // Implements Node::leave() for an attached process.
  Status detach();
  // Makes the node end this client's locks, because the client has lost track of one.
  void report_failure() noexcept;
  // Runs the body of a destructor, unless the client has stopped.
  template <typename Function>
  void run_cleanup(Function&& function) noexcept {
    const posix::CancellationGuard cancellation_guard;
    try {
      if (!is_stopped()) {
        static_cast<void>(function());
      }
    } catch (const std::exception&) {
      report_failure();
    }
  }
  // For the destructor of Node. Afterwards only handles keep this client alive, and no thread does.
  void unshare_sessions();

 private:
  static constexpr Duration kYieldInterval = std::chrono::microseconds(5);

  Client(std::shared_ptr<const posix::MemoryMapping> page, std::shared_ptr<ClientChannel> channel,
         posix::FileDescriptor socket, Duration clock_offset, std::uint64_t node_process_key);
  ThreadSession& get_thread_session();
  ThreadSession& open_session();
  void stop_locally(NodeState state) const;
  bool has_node_timed_out() const;

  const posix::ProcessIdentity process_;
  ProcessState& process_state_ = get_process_state();
  const std::shared_ptr<const posix::MemoryMapping> page_mapping_;
  const std::shared_ptr<ClientChannel> channel_;
  const posix::FileDescriptor socket_;
  const NodePage& page_;
  const Duration clock_offset_;
  ClientHeader& header_ = channel_->header;
  mutable std::atomic<NodeState> local_state_ = NodeState::member;
  mutable std::atomic<MonotonicTime> silence_detection_time_ = MonotonicTime::min();
  std::atomic<bool> uses_persistence_ = false;
  HandleTable handles_;
  LockStateTable lock_states_;
  CancelLog cancels_;
  SpareSequences spare_sequences_;
  ValueCache values_;
  ReusableList<ThreadSession> sessions_;
  ReusableList<std::uint32_t> queue_blocks_;
  DiskBlockPool disk_blocks_;
  DataSlotPool data_slots_{*this};
  CommitNumberIssuer commit_numbers_;
  alignas(kCacheLineSize) std::atomic<std::uint64_t> last_descriptor_tag_ = 0;
  std::atomic<bool> allows_owner_writes_ = false;
  std::atomic<int> socket_watcher_count_ = 0;
};

}  // namespace interlock::detail
