// The shared memory through which a value block and a page pass between a client and its node.
#pragma once

#include <atomic>

#include "session/operation.hpp"
#include "session/segment.hpp"

namespace interlock::detail {

static_assert(kMaxPageSize <= kBlockSize);

// It belongs to the engine from the submission of its operation until `is_done`. The page's bytes
// are in a block of their own.
struct alignas(kCacheLineSize) DataSlot {
  std::atomic<std::uint32_t> is_done;
  std::uint32_t page_size;
  std::uint64_t page_version;
  PageState page_state;
  ValueBlock value;
};

inline constexpr std::uint32_t kDataSlotsPerBlock = kBlockSize / sizeof(DataSlot);
using DataSlotBlock = std::array<DataSlot, kDataSlotsPerBlock>;

// Operation::transaction of an operation that has a slot.
struct DataSlotAddress {
  // The index of the slot in the Segment, as an array of DataSlot.
  std::uint32_t slot_index = 0;
  std::uint32_t page_block = 0;  // 0 if there is no page.
};

// The reply to find_unwritten_page. Without a name, there is no further page.
struct UnwrittenPageReply {
  std::uint64_t version = 0;
  std::uint8_t name_size = 0;
  std::array<char, kMaxNameSize> name{};
};

}  // namespace interlock::detail
