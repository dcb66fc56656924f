// The memory that a node shares with its clients. See docs/internals/sessions.md.
//
// A client is the embedding process or an attached one. All clients read one NodePage, and each has
// a Segment of its own. Nothing here is a pointer or blocks a thread, and zeros are the initial
// state. Each MonotonicTime is on the node's clock.
#pragma once

#include <sys/eventfd.h>

#include <memory>
#include <string_view>
#include <vector>

#include "posix/liveness_word.hpp"
#include "protocol/validation.hpp"
#include "session/completion_ring.hpp"
#include "session/delegation_table.hpp"
#include "session/spin_policy.hpp"
#include "session/submission_ring.hpp"
#include "session/value_ring.hpp"

namespace interlock::detail {

// Rises with each release that changes the shared memory. test_session_layout.py enforces that.
inline constexpr std::uint32_t kLayoutVersion = 6;
// A node also serves processes of this layout, to which kLayoutVersion only appends. A process
// needs a node of its own release or the next.
inline constexpr std::uint32_t kMinLayoutVersion = 5;

// An attaching process sends kAttachRequest to the node's socket. kAttachReply carries three
// descriptors: the NodePage, the Segment and the doorbell.
inline constexpr std::string_view kAttachRequest = "*1\r\n$6\r\nATTACH\r\n";
inline constexpr std::string_view kAttachReply = "+OK\r\n";
// A request for another lockspace is this, and then its name as a bulk string.
inline constexpr std::string_view kLockspaceAttachPrefix = "*2\r\n$6\r\nATTACH\r\n$";
inline std::string make_attach_request(std::string_view lockspace) {
  return fmt::format("{}{}\r\n{}\r\n", kLockspaceAttachPrefix, lockspace.size(), lockspace);
}
// These replies refuse it, and continue with a message.
inline constexpr std::string_view kUnknownLockspaceReply = "-NOLOCKSPACE ";
inline constexpr std::string_view kPermissionDeniedReply = "-NOPERM ";

// A session reports one in this many of its fast grants, on average.
inline constexpr std::uint32_t kFastGrantSampleInterval = 512;

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);

// Why a client can no longer use its node.
struct StopRecord {
  bool is_stopped() const { return state.load() != NodeState::member; }
  // Called once. Allocates nothing.
  void publish(NodeState final_state, std::string_view final_reason) {
    final_reason.copy(reason.data(), reason.size() - 1);
    state = final_state;
  }

  std::atomic<NodeState> state;
  std::array<char, 1024> reason;
};

// How many more locks, or transactions, a lockspace's quota permits.
struct Capacity {
  // More than one session can submit before it sees a lower `free_count`.
  static constexpr std::uint32_t kMaxFreeCount = 2048;

  bool is_low() const { return free_count.load(std::memory_order_relaxed) < kMaxFreeCount; }
  std::uint32_t get_max_count() const { return __atomic_load_n(&max_count, __ATOMIC_RELAXED); }
  void set_counts(std::uint32_t new_max_count, std::uint64_t used_count) {
    if (new_max_count != get_max_count()) {
      __atomic_store_n(&max_count, new_max_count, __ATOMIC_RELAXED);
    }
    const auto count = std::clamp<std::int64_t>(new_max_count - used_count, 0, kMaxFreeCount);
    if (count != free_count.load(std::memory_order_relaxed)) {
      free_count = count;
    }
  }

  std::uint32_t max_count;  // It changes with the quota.
  std::atomic<std::uint32_t> free_count;
};

// Only the engine writes it. Each lockspace has one, to which LockspacePages copies each field.
struct NodePage {
  std::string_view get_lockspace_name() const {
    return lockspace_name[0] != '\0' ? lockspace_name.data() : kDefaultLockspaceName;
  }

  std::uint32_t layout_version;  // The oldest that the node serves.
  Incarnation incarnation;
  std::uint32_t max_layout_version;  // 0 on a node of layout 5.
  std::uint64_t transaction_origin;
  std::atomic<std::uint64_t> disk_size;
  bool is_admission_enabled;
  Duration default_lock_timeout;  // Zero means none.
  std::atomic<MonotonicTime> lease_expiry;
  std::atomic<MonotonicTime> view_lease_expiry;  // A grant without the engine needs it too.
  std::atomic<SpinLimit> spin_limit;
  // Both are at least as recent as the published completions.
  Capacity lock_capacity;
  Capacity transaction_capacity;
  std::atomic<bool> is_thrashing;  // A transaction then submits request_admission.
  std::atomic<bool> is_leaving;    // No transaction may begin.
  posix::LivenessWord engine_liveness;
  StopRecord stop;
  // Valid after the stop.
  Statistics final_statistics;
  MembershipReply final_membership;
  // When the engine thread last ran, to within kHeartbeatInterval.
  alignas(kCacheLineSize) std::atomic<MonotonicTime> heartbeat_time;
  Duration max_silence;  // An attached process stops once heartbeat_time is this old.
  alignas(kCacheLineSize) DelegationTable delegations;
  alignas(kCacheLineSize) std::atomic<std::uint32_t> protocol_version;  // The active one.
  std::atomic<bool> is_page_memory_full;
  std::atomic<bool> is_failing_over;  // See NodeContext::is_failing_over().
  // At least as recent as each grant that a client can see.
  alignas(kCacheLineSize) std::atomic<CommitNumber> commit_number;
  alignas(kCacheLineSize) std::array<
      char, kMaxLockspaceNameSize + 1> lockspace_name;  // Empty for the default lockspace.
  // These two are for the socket server, and only in the page of the default lockspace.
  std::atomic<std::uint64_t> lockspace_revision;  // Rises with each change of the definitions.
  std::atomic<LockspaceMask> active_lockspaces;   // See FairShare.
};

// Block 0 of a Segment.
struct ClientHeader {
  // Not 0 while the engine does not poll `ready_blocks`. A session that submits then writes to the
  // doorbell, once for each value.
  alignas(kCacheLineSize) std::atomic<std::uint64_t> sleep_number;
  std::atomic<std::uint32_t> last_block;      // The highest index in use.
  std::atomic<std::uint32_t> has_failed;      // The client could not submit a release.
  std::atomic<std::uint32_t> has_timed_out;   // It has stopped after NodePage::max_silence.
  std::atomic<std::uint32_t> has_read_lease;  // The application may rely on lease_expiry.
  std::atomic<std::uint32_t> has_made_call;   // Set by each call, and cleared by the idle check.
  std::atomic<std::uint32_t> layout_version;  // 0 in a client of layout 5.
  Duration node_boot_time;  // BootTime::earliest, as the node measured it for this client.
  StopRecord stop;          // The node has closed this client alone.
  alignas(kCacheLineSize) std::atomic<std::uint64_t> next_ticket;
  // One bit for each SessionBlock that has new operations.
  std::array<std::atomic<std::uint64_t>, kMaxBlockCount / 64 + 1> ready_blocks;
  // Last, so that a submission touches only the first page.
  ValueRing<std::uint32_t, 4096> handle_indexes;
  alignas(kCacheLineSize) std::atomic<CommitNumber> commit_number;  // The latest one issued.
};

// The block of one thread. Its first call touches every page that blocking calls use.
struct SessionBlock {
  // An event loop holds the shared locks of all its transactions. See journal/fast-path.md.
  static constexpr std::uint32_t kFastSlotCount = 384;

  std::span<FastSlot> get_used_slots() {
    return std::span(fast_slots).first(std::min(fast_slot_end.load(), kFastSlotCount));
  }

  CompletionRing<16> completions;
  alignas(kCacheLineSize) std::atomic<std::uint32_t> fast_slot_end;  // Above each slot ever used.
  // Not 0 while the engine reads the slots and the counters. Each operation makes it set this word.
  std::atomic<std::uint64_t> is_active;
  std::atomic<std::uint64_t> fast_grant_count;
  std::atomic<std::uint64_t> queue_overload_refusal_count;
  std::atomic<std::uint64_t> limit_refusal_count;
  // This thread's additions to the number of transactions that the engine has not been told about.
  std::atomic<std::uint64_t> local_transaction_count;
  // The engine increments it before it may transfer a lock, which also begins its transaction.
  std::atomic<std::uint64_t> transfer_count;
  std::array<FastSlot, kFastSlotCount> fast_slots;
  alignas(4096) SubmissionRing submissions;  // Blocking calls use one page of it.
  std::array<char, sizeof(MembershipReply)> reply;
};

// The block of one CompletionQueue. Like a SessionBlock, it starts with a CompletionRingHeader.
using QueueBlock = CompletionRing<kBlockSize / sizeof(Completion) - 2>;

// What both sides of a client have.
struct ClientChannel {
  explicit ClientChannel(posix::FileDescriptor doorbell_descriptor,
                         posix::FileDescriptor segment_file = {})
      : doorbell(std::move(doorbell_descriptor)), segment(std::move(segment_file)) {}

  // Throws std::system_error.
  static posix::FileDescriptor create_doorbell() {
    return posix::FileDescriptor(
        posix::check_result(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd"));
  }

  // For the engine, which must survive a client that names more blocks than fit its address space.
  template <typename Block>
  Block& map_block(std::uint32_t index) try {
    if (index >= segment.get_block_count()) {
      throw SessionError("a block lies beyond the end of the segment");
    }
    return segment.get_block<Block>(index);
  } catch (const std::bad_alloc&) {
    throw SessionError("the node cannot map the memory of this process");
  }

  posix::FileDescriptor doorbell;  // An eventfd that wakes the engine.
  Segment segment;
  ClientHeader& header = segment.get_block<ClientHeader>(0);
  // One bit for each block that starts with a CompletionRingHeader. The client sets it before it
  // waits on that block. Empty for an attached client, whose node could not read it.
  std::vector<std::atomic<std::uint64_t>> ring_blocks =
      std::vector<std::atomic<std::uint64_t>>(segment.is_shared() ? 0 : kMaxBlockCount / 64 + 1);
};

}  // namespace interlock::detail
