// A client's side of its DataSlots.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "session/data_slot.hpp"

namespace interlock::detail {

class Client;

// 0 is none.
using DataSlotId = std::uint32_t;

// Thread-safe. Only calls that pass a page or a GrantData share its mutex.
class DataSlotPool {
 public:
  struct Entry {
    DataSlot* slot = nullptr;
    DataSlotAddress address;
    GrantData* grant_data = nullptr;
  };

  explicit DataSlotPool(Client& client) : client_(client) {}

  // Precedes borrow_slot(). Fails while too many slots, or page blocks, are in use.
  Status check_capacity(bool has_page);
  // Throws std::bad_alloc.
  DataSlotId borrow_slot(bool has_page, GrantData* grant_data);
  Entry get_entry(DataSlotId id);
  // The slot is reused once the engine is done with it.
  void return_slot(DataSlotId id);

 private:
  // A quarter of the Segment, so that threads and queues still get their blocks.
  static constexpr std::size_t kMaxPageCount = 16384;
  static constexpr std::size_t kMaxSlotCount = std::size_t{1} << 20;

  void reclaim_slots();

  Client& client_;
  std::mutex mutex_;
  std::vector<Entry> entries_;  // By ID - 1.
  std::vector<DataSlotId> free_ids_;
  std::deque<DataSlotId> returned_ids_;
  std::vector<std::uint32_t> free_page_blocks_;
  std::size_t page_count_ = 0;  // Borrowed or returned.
};

}  // namespace interlock::detail
