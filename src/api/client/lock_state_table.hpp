// What the application has been told about each of its locks. See docs/internals/sessions.md.
#pragma once

#include <sched.h>

#include <atomic>

#include "session/operation.hpp"
#include "session/segment.hpp"

namespace interlock::detail {

enum class RequestPhase : std::uint8_t {
  idle,
  submitting,  // A call is writing the operations of a request.
  pending,     // The application has not received the outcome of a request that can fail.
  unreported,  // That request's queue was destroyed, so only the engine knows the outcome.
};

// Invariants:
//   1. `mode` never exceeds the mode in the engine, once that has run the submitted operations. It
//      falls when a down-conversion is called, and rises when the application receives a grant.
//   2. A request begins only in the phase `idle`, or after the withdrawal of the pending one. So no
//      request depends on a grant that the client can still undo.
struct LockState {
  // `ticket` is ClientHeader::next_ticket.
  void set_mode(Mode new_mode, std::uint64_t ticket) {
    mode = new_mode;
    if (is_explicit) {
      explicit_mode = new_mode;
      explicit_ticket_end = ticket + 1;
    }
  }

  FencingToken fencing_token = 0;  // For PW or EX, whether held or permitted by an upgrade right.
  // Above the ticket of the latest explicit conversion that took effect. 0 if there was none.
  std::uint64_t explicit_ticket_end = 0;
  std::uint64_t cancel_count = 0;    // Of the client's CancelLog, when the latest request began.
  std::uint32_t request_number = 0;  // Of the latest request. That of a new lock is 0.
  Mode mode : 4 = Mode::NL;
  Mode explicit_mode : 4 = Mode::NL;
  RequestPhase phase : 2 = RequestPhase::pending;
  bool is_explicit : 1 = false;     // The latest request is neither "hold at least" nor a rollback.
  bool is_cancellable : 1 = false;  // The latest request is an up-conversion.
  bool is_persistent : 1 = false;
  bool is_rolled_back : 1 = false;  // A rollback made the latest down-conversion.
};

// Thread-safe. A spin lock for each handle index guards a few instructions, so only calls on one
// lock can delay each other.
class LockStateTable {
 public:
  // Afterwards no method throws for a handle with the index of `lock`. Throws std::bad_alloc.
  void reserve_entry(Handle lock) { get_entry(lock); }

  // Gives `lock` the state of a new lock with a pending request.
  void add_lock(Handle lock) {
    Entry& entry = get_entry(lock);
    for (std::uint32_t word = entry.word & ~kBusyBit;
         !entry.word.compare_exchange_strong(word, make_word(lock) | kBusyBit); word &= ~kBusyBit) {
      sched_yield();
    }
    entry.state = LockState();
    entry.word.store(make_word(lock), std::memory_order_release);
  }

  // Calls update(state), which must not block or throw. Returns false instead if another lock has
  // taken the index of `lock`.
  template <typename Update>
  bool update_state(LockId lock, Update&& update) {
    Entry& entry = get_entry(static_cast<Handle>(lock));
    const std::uint32_t idle_word = make_word(static_cast<Handle>(lock));
    for (std::uint32_t word = idle_word;
         !entry.word.compare_exchange_strong(word, idle_word | kBusyBit); word = idle_word) {
      if (word != (idle_word | kBusyBit)) {
        return false;
      }
      sched_yield();
    }
    update(entry.state);
    entry.word.store(idle_word, std::memory_order_release);
    return true;
  }

 private:
  static constexpr std::uint32_t kBusyBit = 1;

  struct Entry {
    LockState state;
    std::atomic<std::uint32_t> word;  // The generation of the handle, and kBusyBit.
  };

  static std::uint32_t make_word(Handle lock) { return get_handle_generation(lock) << 1; }
  Entry& get_entry(Handle lock) {
    // One Segment has too few blocks for 2^27 entries.
    const std::uint32_t index = get_handle_index(lock);
    return segments_[index / kEntriesPerSegment].get_element<Entry>(index % kEntriesPerSegment);
  }

  static constexpr std::uint32_t kEntriesPerSegment = 1 << 26;

  std::array<Segment, (1U << kHandleIndexBitCount) / kEntriesPerSegment> segments_{
      Segment(), Segment(), Segment(), Segment()};
};

}  // namespace interlock::detail
