#include "base/huge_pages.hpp"

#include <cstdint>

namespace interlock {
namespace {

constexpr std::size_t kBasePageSize = 4096;
// Bounds the unused end of a huge page.
constexpr std::size_t kMaxBlockSize = kHugePageSize / 4;

thread_local HugePageReserve* current_reserve = nullptr;

// If the kernel has no huge page, the result has resident ordinary pages.
PageBuffer map_huge_page() try {
  PageBuffer mapping(2 * kHugePageSize);
  if (const std::size_t offset =
          -reinterpret_cast<std::uintptr_t>(mapping.get_data()) % kHugePageSize) {
    mapping.take_prefix(offset);
  }
  PageBuffer page = mapping.take_prefix(kHugePageSize);
  populate_huge_page(page.get_data());
  return page;
} catch (const std::bad_alloc&) {
  return {};
}

}  // namespace

HugePageReserve::HugePageReserve(JobExecutor executor) : executor_(std::move(executor)) {
  // With larger base pages, huge pages have another size, and are not needed.
  if (get_page_size() == kBasePageSize) {
    current_reserve = this;
  }
}

HugePageReserve::~HugePageReserve() { current_reserve = nullptr; }

PageBuffer HugePageReserve::take_page() {
  was_used_ = true;
  PageBuffer page;
  if (!pages_.empty() && pages_.front().wait_for(Duration()) == std::future_status::ready) {
    page = pages_.front().get();
    pages_.erase(pages_.begin());
  }
  while (pages_.size() < kPageCount) {
    std::packaged_task<PageBuffer()> task(map_huge_page);
    std::future<PageBuffer> result = task.get_future();
    executor_(Job(std::move(task)));
    pages_.push_back(std::move(result));
  }
  return page;
}

PageBuffer HugePageCursor::allocate_block(std::size_t size) {
  idle_pass_count_ = 0;
  const std::size_t rounded_size = (size + kBasePageSize - 1) / kBasePageSize * kBasePageSize;
  if (remainder_.get_size() < rounded_size && size <= kMaxBlockSize && current_reserve != nullptr) {
    remainder_ = current_reserve->take_page();
  }
  if (remainder_.get_size() < rounded_size || size > kMaxBlockSize) {
    return allocate_resident_block(size);
  }
  // A part that is unmapped by itself would split the page.
  return remainder_.get_size() < 2 * rounded_size ? std::move(remainder_)
                                                  : remainder_.take_prefix(rounded_size);
}

}  // namespace interlock
