#include "client/data_slot_pool.hpp"

#include <fmt/core.h>

#include "client/client.hpp"

namespace interlock::detail {

// A slot that the engine keeps, as that of an abandoned request, moves to the back.
void DataSlotPool::reclaim_slots() {
  for (bool is_done = true; is_done && !returned_ids_.empty(); returned_ids_.pop_front()) {
    const DataSlotId id = returned_ids_.front();
    Entry& entry = entries_[id - 1];
    is_done = entry.slot->is_done != 0;
    if (!is_done) {
      returned_ids_.push_back(id);
      continue;
    }
    free_ids_.push_back(id);
    if (entry.address.page_block != 0) {
      free_page_blocks_.push_back(std::exchange(entry.address.page_block, 0));
      --page_count_;
    }
  }
}

Status DataSlotPool::check_capacity(bool has_page) {
  const std::lock_guard lock(mutex_);
  reclaim_slots();
  if (has_page && page_count_ >= kMaxPageCount) {
    return {RetryCause::limit,
            fmt::format("this process has {} pending requests with a page", kMaxPageCount)};
  }
  if (entries_.size() - free_ids_.size() >= kMaxSlotCount) {
    return {RetryCause::limit,
            fmt::format("this process has {} pending requests with grant_data", kMaxSlotCount)};
  }
  return {};
}

DataSlotId DataSlotPool::borrow_slot(bool has_page, GrantData* grant_data) {
  const std::lock_guard lock(mutex_);
  if (free_ids_.empty()) {
    const std::uint32_t first_index = client_.allocate_block() * kDataSlotsPerBlock;
    for (std::uint32_t index = first_index + kDataSlotsPerBlock; index-- != first_index;) {
      entries_.push_back({&client_.get_segment().get_element<DataSlot>(index), {index}});
      free_ids_.push_back(entries_.size());
    }
  }
  if (has_page && free_page_blocks_.empty()) {
    free_page_blocks_.push_back(client_.allocate_block());
  }
  const DataSlotId id = free_ids_.back();
  free_ids_.pop_back();
  Entry& entry = entries_[id - 1];
  if (has_page) {
    entry.address.page_block = free_page_blocks_.back();
    free_page_blocks_.pop_back();
    ++page_count_;
  }
  entry.grant_data = grant_data;
  entry.slot->is_done.store(0, std::memory_order_relaxed);
  return id;
}

DataSlotPool::Entry DataSlotPool::get_entry(DataSlotId id) {
  const std::lock_guard lock(mutex_);
  return entries_[id - 1];
}

void DataSlotPool::return_slot(DataSlotId id) {
  const std::lock_guard lock(mutex_);
  returned_ids_.push_back(id);
}

}  // namespace interlock::detail
