#include "base/huge_pages.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/segmented_index.hpp"

namespace interlock {
namespace {

enum class PageState : std::uint8_t { unmapped, discarded, resident };

PageState get_page_state(const void* address) {
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(address) % get_page_size();
  unsigned char residency = 0;
  if (::mincore(const_cast<char*>(static_cast<const char*>(address)) - offset, 1, &residency) !=
      0) {
    return PageState::unmapped;
  }
  return residency % 2 == 1 ? PageState::resident : PageState::discarded;
}

class HugePageTest : public testing::Test {
 protected:
  void SetUp() override {
    if (get_page_size() != 4096) {
      GTEST_SKIP() << "a HugePageReserve needs base pages of 4 KiB";
    }
  }

  void run_jobs() {
    for (Job& job : std::exchange(jobs_, {})) {
      job();
      ++job_count_;
    }
  }

  static void trim_container(auto& container) {
    for (int pass = 0; pass < 200; ++pass) {
      TrimBudget budget;
      container.trim_memory(budget);
    }
  }

  std::vector<Job> jobs_;
  std::size_t job_count_ = 0;  // Of those that have run.
  HugePageReserve reserve_{[this](Job job) { jobs_.push_back(std::move(job)); }};
  HugePageCursor cursor_;
};

TEST_F(HugePageTest, UsesOrdinaryPagesUntilJobHasRun) {
  EXPECT_TRUE(jobs_.empty());
  for (int count = 0; count < 10; ++count) {
    const PageBuffer block = cursor_.allocate_block(kMinMappedSize);
    EXPECT_EQ(block.get_size(), kMinMappedSize);
    EXPECT_EQ(get_page_state(block.get_data()), PageState::resident);
  }
  EXPECT_EQ(jobs_.size(), HugePageReserve::kPageCount);
}

TEST_F(HugePageTest, DividesWholePageAmongBlocks) {
  constexpr std::size_t kBlockSize = 300'000;
  cursor_.allocate_block(kBlockSize);
  run_jobs();
  std::vector<PageBuffer> blocks;
  blocks.push_back(cursor_.allocate_block(kBlockSize));
  char* const page = blocks.front().get_data();
  ASSERT_EQ(reinterpret_cast<std::uintptr_t>(page) % kHugePageSize, 0);
  std::size_t offset = blocks.front().get_size();
  for (; offset < kHugePageSize; offset += blocks.back().get_size()) {
    blocks.push_back(cursor_.allocate_block(kBlockSize));
    ASSERT_EQ(blocks.back().get_data(), page + offset);
    ASSERT_GE(blocks.back().get_size(), kBlockSize);
  }
  EXPECT_EQ(offset, kHugePageSize);

  blocks.front() = {};
  EXPECT_EQ(get_page_state(page), PageState::unmapped);
  EXPECT_EQ(get_page_state(blocks[1].get_data()), PageState::resident);
  blocks.clear();
  EXPECT_EQ(get_page_state(page + kHugePageSize - 1), PageState::unmapped);
}

TEST_F(HugePageTest, IdleCursorFreesRemainderOfItsPage) {
  cursor_.allocate_block(kMinMappedSize);
  run_jobs();
  const PageBuffer block = cursor_.allocate_block(kMinMappedSize);
  TrimBudget budget;
  cursor_.trim_memory(budget);
  EXPECT_EQ(get_page_state(block.get_data() + kMinMappedSize), PageState::resident);
  trim_container(cursor_);
  EXPECT_EQ(get_page_state(block.get_data() + kMinMappedSize), PageState::unmapped);
  EXPECT_EQ(get_page_state(block.get_data()), PageState::resident);
}

TEST_F(HugePageTest, ReserveKeepsPagesOnlyWhileInUse) {
  MonotonicTime now = MonotonicTime() + HugePageReserve::kIdleTimeout;
  const auto count_new_jobs = [this] {
    HugePageCursor().allocate_block(kMinMappedSize);
    const std::size_t job_count = jobs_.size();
    run_jobs();
    return job_count;
  };
  EXPECT_EQ(count_new_jobs(), HugePageReserve::kPageCount);
  reserve_.trim_memory(now);
  EXPECT_EQ(count_new_jobs(), 1);
  for (int count = 0; count < 2; ++count) {
    reserve_.trim_memory(now += HugePageReserve::kIdleTimeout);
  }
  EXPECT_EQ(count_new_jobs(), HugePageReserve::kPageCount);
}

TEST_F(HugePageTest, PoolReturnsItsHugePagesAfterBurst) {
  using LargeRecord = std::array<std::uint32_t, 63>;
  constexpr PoolIndex kRecordCount = 100'000;
  constexpr PoolIndex kKeptIndex = 90'000;
  Pool<LargeRecord> pool;
  std::vector<LargeRecord*> records;
  for (PoolIndex index = 1; index <= kRecordCount; ++index) {
    records.push_back(&pool[pool.allocate()]);
    records.back()->fill(index);
    run_jobs();
  }
  EXPECT_GT(job_count_, HugePageReserve::kPageCount + 2);
  for (PoolIndex index = 1; index <= kRecordCount; ++index) {
    ASSERT_EQ(pool[index].front(), index);
    ASSERT_EQ(pool[index].back(), index);
    if (index != kKeptIndex) {
      pool.free(index);
    }
  }
  trim_container(pool);
  EXPECT_EQ(pool[kKeptIndex].back(), kKeptIndex);
  EXPECT_LT(std::ranges::count(records, PageState::resident, get_page_state), kRecordCount / 50);
}

TEST_F(HugePageTest, IndexKeepsEntriesWhileItGrowsAndShrinks) {
  constexpr PoolIndex kEntryCount = 1'500'000;
  constexpr PoolIndex kKeptInterval = 100;
  const auto compute_hash = [](PoolIndex index) {
    const std::uint64_t product = index * 0x9e3779b97f4a7c15U;
    return (product ^ product >> 32) * 0x9e3779b97f4a7c15U;
  };
  SegmentedIndex index;
  for (PoolIndex entry = 1; entry <= kEntryCount; ++entry) {
    index.insert(compute_hash(entry), entry);
    run_jobs();
  }
  EXPECT_GT(job_count_, HugePageReserve::kPageCount + 4);
  for (PoolIndex entry = 1; entry <= kEntryCount; ++entry) {
    ASSERT_TRUE(entry % kKeptInterval == 0 || index.erase(compute_hash(entry), entry));
  }
  trim_container(index);
  for (PoolIndex entry = kKeptInterval; entry <= kEntryCount; entry += kKeptInterval) {
    ASSERT_TRUE(index.erase(compute_hash(entry), entry));
  }
}

}  // namespace
}  // namespace interlock
