// What a client knows about its handles, so that it can refuse a bad LockId without the engine.
#pragma once

#include <atomic>

#include "session/operation.hpp"
#include "session/segment.hpp"

namespace interlock::detail {

enum class HandleState : std::uint8_t { unused, ended, lock, fast_lock, transaction };

struct HandleRecord {
  static constexpr int kOwnerBitCount = 33;

  std::uint64_t generation : 25 = 0;  // That of a fast lock is in its slot.
  HandleState state : 5 = HandleState::unused;
  std::uint64_t uses_value_cache : 1 = 0;
  // For a lock, the low bits of its transaction's handle. For a fast lock, its block and slot.
  std::uint64_t owner : kOwnerBitCount = 0;

  bool operator==(const HandleRecord&) const = default;
};

// The engine checks every handle again, so a stale record changes only how an error is reported.
// Thread-safe and lock-free. Methods throw std::bad_alloc for an index that is new to the table.
class HandleTable {
 public:
  explicit HandleTable(std::uint32_t first_generation) : first_generation_(first_generation) {}

  // Whether `index` is above every earlier one. Its record is then written, since a page that is
  // read first takes a second fault, and a TLB shootdown that interrupts every thread of the
  // process.
  bool prepare_new_index(std::uint32_t index) {
    if (index <= last_index_.load(std::memory_order_relaxed)) [[likely]] {
      return false;
    }
    HandleRecord unused_record;
    get_record(index).compare_exchange_strong(unused_record, HandleRecord());
    return true;
  }
  // Returns the next handle with `index`.
  Handle make_next_handle(std::uint32_t index) {
    const HandleRecord record = get_record(index).load();
    std::uint32_t last_index = last_index_.load(std::memory_order_relaxed);
    while (last_index < index && !last_index_.compare_exchange_weak(last_index, index)) {
    }
    return make_handle(
        record.state == HandleState::unused ? first_generation_ : record.generation + 1, index);
  }

  // Accepts any value.
  HandleRecord load_record(Handle handle) {
    const std::uint32_t index = get_handle_index(handle);
    return index <= last_index_.load(std::memory_order_relaxed) ? get_record(index).load()
                                                                : HandleRecord{};
  }
  void store_record(Handle handle, HandleState state, std::uint64_t owner = 0) {
    get_record(get_handle_index(handle))
        .store(HandleRecord{get_handle_generation(handle), state, 0, owner},
               std::memory_order_release);
  }
  // Returns false if the record is no longer `expected`.
  bool replace_record(Handle handle, HandleRecord expected, HandleRecord record) {
    return get_record(get_handle_index(handle)).compare_exchange_strong(expected, record);
  }

  // A record has no space for the whole handle of `transaction`, which may be 0. Call this for each
  // new lock, before its record can get the state `lock`.
  void store_owner(Handle lock, Handle transaction) {
    if (transaction != 0) {
      get_generations(lock).store(combine_generations(lock, get_handle_generation(transaction)),
                                  std::memory_order_release);
    }
  }
  // Whether the transaction of `lock`, which has `record`, is still running, if it has one.
  bool has_live_owner(Handle lock, HandleRecord record) {
    if (record.owner == 0) {
      return true;
    }
    const HandleRecord owner = load_record(record.owner);
    return owner.state == HandleState::transaction &&
           get_generations(lock).load() == combine_generations(lock, owner.generation);
  }

 private:
  static_assert(std::atomic<HandleRecord>::is_always_lock_free);

  std::atomic<HandleRecord>& get_record(std::uint32_t index) {
    return records_.get_element<std::atomic<HandleRecord>>(index);
  }

  std::atomic<std::uint64_t>& get_generations(Handle lock) {
    return generations_.get_element<std::atomic<std::uint64_t>>(get_handle_index(lock));
  }
  static std::uint64_t combine_generations(Handle lock, std::uint64_t owner_generation) {
    return get_handle_generation(lock) << 32 | owner_generation;
  }

  const std::uint32_t first_generation_;
  std::atomic<std::uint32_t> last_index_ = 0;
  Segment records_;
  Segment generations_;  // By the index of a lock: its own generation, and its transaction's.
};

}  // namespace interlock::detail
