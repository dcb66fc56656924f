// The engine's side of one completion ring.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "base/wake_queue.hpp"
#include "lock/mode.hpp"
#include "posix/file_descriptor.hpp"
#include "protocol/encoded_list.hpp"
#include "session/completion_ring.hpp"

namespace interlock::detail {

class ClientState;

// The engine fills it, and the client then takes it in parts.
using QueryResult = std::shared_ptr<EncodedList<LockDetails>>;

// Never waits for the consumer, and is memory-safe for any content of the ring. Not thread-safe.
class Port {
 public:
  // Empties `ring`.
  template <std::size_t Capacity>
  Port(PortId port_id, ClientState& port_owner, CompletionRing<Capacity>& ring)
      : id(port_id), owner(port_owner), header_(ring.header), entries_(ring.entries) {
    header_.write_position = 0;
    header_.overflow_count = 0;
    header_.read_position = 0;
  }

  bool is_session() const { return !reply_buffer.empty(); }
  WaitWord& get_wait_word() { return header_.wait_word; }
  UpgradeSlot& get_upgrade_slot() { return header_.upgrade_slot; }
  std::uint64_t load_read_position() const { return header_.read_position; }
  std::uint64_t get_write_position() const { return write_position_; }

  void push_completion(const Completion& completion);
  // Moves as much of the overflow to the ring as fits.
  void refill_ring();
  // Makes the results of those two calls visible to the consumer.
  void publish_completions();
  // Wakes the consumer of a queue, however it waits.
  void wake_after_stop() noexcept;
  // Returns the events that the consumer has not taken.
  std::vector<Event> list_unread_events() const;
  // By a key that the client chooses.
  std::map<std::uint64_t, QueryResult>& get_query_results() { return query_results_; }

  const PortId id;
  ClientState& owner;
  std::span<char> reply_buffer;      // Of a session.
  posix::FileDescriptor descriptor;  // The eventfd of a queue.
  std::uint64_t cancel_count = 0;    // That of its PortTable at its latest CompletionKind::lease.
  WakeRank wake_rank;                // Of a session.
  void* upgrade_key = nullptr;       // The lock in the UpgradeSlot, for UpgradePublisher.
  std::size_t filtered_request_count = 0;  // See PortTable::set_event_filter().
  Handle last_requested_lock = 0;          // See OperationType::request_next_lock.
  bool is_in_wake_queue = false;
  bool needs_publication = false;
  bool needs_wake = false;

 private:
  // A queue that nobody polls keeps receiving notices for its locks. Beyond this backlog they are
  // merged by lock, so that the owner's number of handles bounds them.
  static constexpr std::size_t kMaxNoticeBacklog = 4 * kMaxQueueBacklog;

  struct MergedNotices {
    LockId lock = LockId::none;
    void* context = nullptr;
    ModeMask blocked_modes = 0;
  };

  bool has_space();
  void merge_notice(const Event& notice);
  // Appends those of one lock to `overflow_`, unless the lock has ended.
  void append_merged_notices();

  CompletionRingHeader& header_;
  const std::span<Completion> entries_;
  std::uint64_t write_position_ = 0;
  std::uint64_t read_position_ = 0;  // At most the ring's.
  std::deque<Completion> overflow_;
  std::map<std::uint32_t, MergedNotices> merged_notices_;  // By handle index.
  std::map<std::uint64_t, QueryResult> query_results_;
};

}  // namespace interlock::detail
