// What the application has been told about each of its locks. See docs/internals/sessions.md.
#pragma once

#include <sched.h>

#include <atomic>
#include <type_traits>
#include <utility>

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
    if (is_explicit && has_transaction) {
      explicit_mode = new_mode;
      explicit_ticket_end = ticket + 1;
    }
  }

  FencingToken fencing_token = 0;  // For PW or EX, whether held or permitted by an upgrade right.
  // Above the ticket of the latest explicit conversion that took effect. 0 if there was none, and
  // outside a transaction, where no rollback needs it.
  std::uint64_t explicit_ticket_end = 0;
  // Of the client's CancelLog, when the latest up-conversion began. 0 if no cancel had named the
  // lock or its transaction.
  std::uint64_t cancel_count = 0;
  std::uint32_t request_number = 0;  // Of the latest request. That of a new lock is 0.
  Mode mode = Mode::NL;
  Mode explicit_mode = Mode::NL;  // Only with an explicit_ticket_end.
  RequestPhase phase = RequestPhase::pending;
  bool is_explicit = false;     // The latest request is neither "hold at least" nor a rollback.
  bool is_cancellable = false;  // The latest request is an up-conversion.
  bool is_persistent = false;
  bool is_rolled_back = false;  // A rollback made the latest down-conversion.
  bool has_transaction = false;
  bool has_range = false;
};

// Stores most states in 16 bytes. Thread-safe. A spin lock for each handle index guards a few
// instructions, so only calls on one lock can delay each other.
class LockStateTable {
 public:
  // Afterwards no method throws for a handle with the index of `lock`. Throws std::bad_alloc.
  // `is_new_index` is the result of HandleTable::prepare_new_index().
  void reserve_entry(Handle lock, bool is_new_index) {
    Entry& entry = get_entry(lock).first;
    if (Word unused_word{}; is_new_index) {
      entry.word.compare_exchange_strong(unused_word, Word());
    }
  }

  // Gives `lock` the state of a new lock with a pending request.
  void add_lock(Handle lock, bool has_transaction, bool has_range = false) {
    const auto [entry, extension] = get_entry(lock);
    for (Word word = entry.word; !try_lock_entry(entry, word);) {
      sched_yield();
    }
    store_state(entry, extension, lock,
                {.has_transaction = has_transaction, .has_range = has_range});
  }

  // Calls update(state), which must not block or throw. Returns false instead if another lock has
  // taken the index of `lock`.
  template <typename Update>
  bool update_state(LockId lock, Update&& update) {
    const auto handle = static_cast<Handle>(lock);
    const auto [entry, extension] = get_entry(handle);
    for (Word word = entry.word; word.generation == get_handle_generation(handle);) {
      if (try_lock_entry(entry, word)) {
        LockState state = load_state(entry, extension, word);
        update(state);
        store_state(entry, extension, handle, state);
        return true;
      }
      sched_yield();
    }
    return false;
  }

 private:
  static constexpr int kNumberBitCount = 26;

  // It has no padding bit, which a comparison would read.
  struct Word {
    std::uint64_t is_busy : 1;
    std::uint64_t generation : 25;  // Of the handle.
    std::uint64_t mode : 3;
    std::uint64_t phase : 2;
    std::uint64_t is_explicit : 1;
    std::uint64_t is_cancellable : 1;
    std::uint64_t is_persistent : 1;
    std::uint64_t is_rolled_back : 1;
    std::uint64_t has_transaction : 1;
    std::uint64_t has_range : 1;
    std::uint64_t has_extension : 1;
    std::uint64_t request_number : kNumberBitCount;
  };
  static_assert(std::has_unique_object_representations_v<Word>);

  struct Entry {
    std::atomic<Word> word;
    FencingToken fencing_token;
  };
  // For a state that does not fit an Entry. Its page is not resident until one needs it.
  struct Extension {
    std::uint64_t explicit_ticket_end;
    std::uint64_t cancel_count;
    std::uint32_t request_number;
    Mode explicit_mode;
  };

  static constexpr std::uint32_t kEntriesPerBlock = 1536;  // Both arrays fill whole pages.
  // One Segment has too few blocks for 2^27 entries.
  static constexpr std::uint32_t kEntriesPerSegment = 1 << 26;

  struct Block {
    std::array<Entry, kEntriesPerBlock> entries;
    std::array<Extension, kEntriesPerBlock> extensions;
  };

  // After a failure, `word` is the entry's present one.
  static bool try_lock_entry(Entry& entry, Word& word) {
    word.is_busy = 0;
    Word busy_word = word;
    busy_word.is_busy = 1;
    return entry.word.compare_exchange_strong(word, busy_word);
  }

  static LockState load_state(const Entry& entry, const Extension& extension, Word word) {
    const Extension fields =
        word.has_extension != 0
            ? extension
            : Extension{.request_number = static_cast<std::uint32_t>(word.request_number)};
    return {.fencing_token = entry.fencing_token,
            .explicit_ticket_end = fields.explicit_ticket_end,
            .cancel_count = fields.cancel_count,
            .request_number = fields.request_number,
            .mode = static_cast<Mode>(word.mode),
            .explicit_mode = fields.explicit_mode,
            .phase = static_cast<RequestPhase>(word.phase),
            .is_explicit = word.is_explicit != 0,
            .is_cancellable = word.is_cancellable != 0,
            .is_persistent = word.is_persistent != 0,
            .is_rolled_back = word.is_rolled_back != 0,
            .has_transaction = word.has_transaction != 0,
            .has_range = word.has_range != 0};
  }

  // Also unlocks `entry`.
  static void store_state(Entry& entry, Extension& extension, Handle lock, const LockState& state) {
    const bool has_extension = state.explicit_ticket_end != 0 || state.cancel_count != 0 ||
                               state.request_number >> kNumberBitCount != 0;
    if (has_extension) {
      extension = {state.explicit_ticket_end, state.cancel_count, state.request_number,
                   state.explicit_mode};
    }
    entry.fencing_token = state.fencing_token;
    entry.word.store({.generation = get_handle_generation(lock),
                      .mode = static_cast<std::uint64_t>(state.mode),
                      .phase = static_cast<std::uint64_t>(state.phase),
                      .is_explicit = state.is_explicit,
                      .is_cancellable = state.is_cancellable,
                      .is_persistent = state.is_persistent,
                      .is_rolled_back = state.is_rolled_back,
                      .has_transaction = state.has_transaction,
                      .has_range = state.has_range,
                      .has_extension = has_extension,
                      .request_number = state.request_number},
                     std::memory_order_release);
  }

  std::pair<Entry&, Extension&> get_entry(Handle lock) {
    const std::uint32_t index = get_handle_index(lock) % kEntriesPerSegment;
    Block& block = segments_[get_handle_index(lock) / kEntriesPerSegment].get_block<Block>(
        index / kEntriesPerBlock);
    return {block.entries[index % kEntriesPerBlock], block.extensions[index % kEntriesPerBlock]};
  }

  std::array<Segment, (1U << kHandleIndexBitCount) / kEntriesPerSegment> segments_{
      Segment(), Segment(), Segment(), Segment()};
};

}  // namespace interlock::detail
