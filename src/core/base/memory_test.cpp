// Containers return the memory of a burst to the kernel.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <random>
#include <set>

#include "base/byte_queue.hpp"
#include "base/name_table.hpp"
#include "base/sparse_array.hpp"

namespace interlock {
namespace {

constexpr PoolIndex kBurstSize = 100'000;

struct PooledRecord {
  StoredName name;
  std::uint64_t number = 0;
};

bool is_resident(const void* address) {
  const std::size_t offset = reinterpret_cast<std::uintptr_t>(address) % ::sysconf(_SC_PAGESIZE);
  unsigned char residency = 0;
  return ::mincore(const_cast<char*>(static_cast<const char*>(address)) - offset, 1, &residency) ==
             0 &&
         residency % 2 == 1;
}

void run_trim_passes(auto& container, int pass_count) {
  for (int pass = 0; pass < pass_count; ++pass) {
    TrimBudget budget;
    container.trim_memory(budget);
  }
}

TEST(IndexAllocatorTest, AllocatesLowestFreeIndex) {
  IndexAllocator allocator;
  std::set<PoolIndex> free_indexes;
  PoolIndex end = 1;
  std::mt19937 random(1);
  for (int step = 0; step < 200'000; ++step) {
    if (end == 1 || random() % 5 < 3) {
      const PoolIndex expected =
          free_indexes.empty() ? end++ : free_indexes.extract(free_indexes.begin()).value();
      ASSERT_EQ(allocator.allocate(), expected);
    } else if (const PoolIndex index = 1 + random() % (end - 1); allocator.contains(index)) {
      ASSERT_TRUE(free_indexes.insert(index).second);
      allocator.free(index);
    }
  }
  EXPECT_GT(end, 5 * 4096U);
}

TEST(IndexAllocatorTest, FindsFreeIndexesAcrossFullRanges) {
  constexpr PoolIndex kEnd = 600'000;
  IndexAllocator allocator;
  for (PoolIndex index = 1; index < kEnd; ++index) {
    ASSERT_EQ(allocator.allocate(), index);
  }
  const std::vector<PoolIndex> free_indexes{1, 4096, 262'143, 262'144, 524'289};
  for (PoolIndex end = kEnd; end < kEnd + 2; ++end) {
    for (const PoolIndex index : free_indexes) {
      allocator.free(index);
    }
    for (const PoolIndex index : free_indexes) {
      EXPECT_EQ(allocator.allocate(), index);
    }
    EXPECT_EQ(allocator.allocate(), end);
  }
}

TEST(DeferredUnmapperTest, UnmapsFreedBlocksInSlices) {
  constexpr std::size_t kSliceCount = 4;
  DeferredUnmapper unmapper;
  std::vector<const char*> addresses;
  {
    const PageVector<char> bytes(kSliceCount * DeferredUnmapper::kSliceSize, 'x');
    for (std::size_t slice = 0; slice < kSliceCount; ++slice) {
      addresses.push_back(&bytes[slice * DeferredUnmapper::kSliceSize]);
    }
  }
  for (std::size_t count = kSliceCount; count != 0; --count, unmapper.unmap_slice()) {
    EXPECT_EQ(std::ranges::count_if(addresses, is_resident), count);
  }
  EXPECT_EQ(std::ranges::count_if(addresses, is_resident), 0);
  EXPECT_FALSE(unmapper.has_blocks());
}

TEST(PoolTest, ResolvedIndexOutlastsGrowth) {
  Pool<PooledRecord> pool;
  const ResolvedIndex<PooledRecord> index = pool.resolve_index(pool.allocate());
  for (PoolIndex count = 0; count < kBurstSize; ++count) {
    pool.allocate();
  }
  const PoolIndex plain_index = index;
  EXPECT_EQ(&pool[index], &pool[plain_index]);
  EXPECT_EQ(&pool[ResolvedIndex<PooledRecord>(kBurstSize)], &pool[kBurstSize]);
}

TEST(ShortBytesTest, CopiesAndComparesEveryByteOfEverySize) {
  std::string source;
  for (char size = 0; size < 40; source += size++) {
    std::string buffer(source.size() + 2, '-');
    copy_bytes(source, &buffer[1]);
    ASSERT_EQ(buffer, "-" + source + "-");
    EXPECT_TRUE(are_bytes_equal(source, buffer.substr(1, source.size())));
    EXPECT_FALSE(are_bytes_equal(source, buffer.substr(1)));
    for (std::size_t index = 0; index < source.size(); ++index) {
      std::string changed = source;
      changed[index] = '-';
      EXPECT_FALSE(are_bytes_equal(source, changed)) << "index=" << index;
    }
  }
}

class PoolTrimTest : public testing::Test {
 protected:
  // Keeps the records whose index is a multiple of `kept_interval`.
  void run_burst(PoolIndex kept_interval = UINT32_MAX) {
    addresses_.clear();
    for (PoolIndex index = 1; index <= kBurstSize; ++index) {
      addresses_.push_back(&pool_[pool_.allocate()]);
      addresses_.back()->number = index;
    }
    for (PoolIndex index = 1; index <= kBurstSize; ++index) {
      if (index % kept_interval != 0) {
        pool_.free(index);
      }
    }
  }

  double get_resident_fraction() const {
    return static_cast<double>(std::ranges::count_if(addresses_, is_resident)) / kBurstSize;
  }

  Pool<PooledRecord> pool_;
  std::vector<PooledRecord*> addresses_;
};

TEST_F(PoolTrimTest, DiscardsPagesAfterEachBurst) {
  for (int burst = 0; burst < 2; ++burst) {
    run_burst();
    ASSERT_EQ(get_resident_fraction(), 1);
    run_trim_passes(pool_, 100);
    EXPECT_LT(get_resident_fraction(), 0.02);
    EXPECT_FALSE(pool_.contains(kBurstSize));
  }
}

TEST_F(PoolTrimTest, KeepsOnlyPagesOfScatteredRecords) {
  constexpr PoolIndex kKeptInterval = 641;
  run_burst(kKeptInterval);
  run_trim_passes(pool_, 100);
  EXPECT_LT(get_resident_fraction(),
            0.02 + 1.0 * ::sysconf(_SC_PAGESIZE) / (kKeptInterval * sizeof(PooledRecord)));
  pool_.visit_all([this](PoolIndex index) { EXPECT_EQ(pool_[index].number, index); });
  EXPECT_EQ(pool_.get_size(), kBurstSize / kKeptInterval);
}

TEST_F(PoolTrimTest, KeepsPagesOfRecurringBursts) {
  for (int burst = 0; burst < 3; ++burst) {
    run_burst();
    run_trim_passes(pool_, 15);
    EXPECT_EQ(get_resident_fraction(), 1);
  }
}

TEST_F(PoolTrimTest, LimitsOnePassToItsBudget) {
  run_burst();
  run_trim_passes(pool_, 20);
  EXPECT_LT(get_resident_fraction(), 1);
  EXPECT_GT(get_resident_fraction(), 0.6);
}

TEST(SparseArrayTest, KeepsValuesThroughTrimming) {
  SparseArray<std::uint64_t> array;
  EXPECT_EQ(array.exchange_element(5, 1), 0U);
  EXPECT_EQ(array.exchange_element(kBurstSize, 2), 0U);
  EXPECT_EQ(array.exchange_element(5, 0), 1U);
  run_trim_passes(array, 3);
  EXPECT_EQ(array.get_element(5), 0U);
  EXPECT_EQ(array.get_element(2 * kBurstSize), 0U);
  EXPECT_EQ(array.exchange_element(kBurstSize, 3), 2U);
  EXPECT_EQ(array.exchange_element(5, 4), 0U);
  EXPECT_EQ(array.get_element(5), 4U);
}

// Few hashes give long probe sequences and equal keys, in the small form and beyond it.
TEST(SegmentedIndexTest, MatchesOrderedSetWhileItGrows) {
  std::mt19937_64 random(1);
  std::vector<std::uint64_t> hashes(700);
  std::ranges::generate(hashes, std::ref(random));
  const auto get_hash = [&](PoolIndex entry) { return hashes[entry % hashes.size()]; };
  SegmentedIndex index;
  for (const PoolIndex entry_limit : {100U, 1800U, 4 * SegmentedIndex::kMaxSmallSize, 10U}) {
    std::set<PoolIndex> expected_entries;
    for (int step = 0; step < 50'000; ++step) {
      const PoolIndex entry = 1 + random() % entry_limit;
      const bool is_present = expected_entries.erase(entry) != 0;
      ASSERT_EQ(index.find(get_hash(entry), [&](PoolIndex other) { return other == entry; }),
                is_present ? entry : 0);
      ASSERT_EQ(index.erase(get_hash(entry), entry), is_present);
      if (!is_present) {
        index.insert(get_hash(entry), entry);
        expected_entries.insert(entry);
      }
    }
    index.clear();
  }
}

TEST(NameTableTrimTest, FindsRemainingNamesAfterShrinking) {
  NameTable<PooledRecord> table;
  for (PoolIndex index = 1; index <= 2 * kBurstSize; ++index) {
    table.insert(HashedName(std::to_string(index)));
  }
  for (PoolIndex index = 1001; index <= 2 * kBurstSize; ++index) {
    table.erase(index);
  }
  run_trim_passes(table, 100);
  for (PoolIndex index = 1; index <= 2000; ++index) {
    ASSERT_EQ(table.find(HashedName(std::to_string(index))), index <= 1000 ? index : 0);
  }
}

// The parameter is the number of bytes that stay in the queue, as in a session at peak load.
class ByteQueueTrimTest : public testing::TestWithParam<std::size_t> {};

TEST_P(ByteQueueTrimTest, FreesStorageOfBurstUnderSmallTraffic) {
  constexpr std::size_t kBurstByteCount = 500'000;
  ByteQueue queue;
  queue.append(std::string(kBurstByteCount, 'x'));
  const char* const burst_storage = &queue.get_bytes()[kBurstByteCount / 2];
  queue.consume(kBurstByteCount - GetParam());
  ASSERT_TRUE(is_resident(burst_storage));
  const std::string message(1000, 'y');
  for (int count = 0; count < 2000; ++count) {
    queue.append(message);
    queue.consume(message.size());
  }
  EXPECT_FALSE(is_resident(burst_storage));
  EXPECT_EQ(queue.get_bytes(), std::string(GetParam(), 'y'));
}

INSTANTIATE_TEST_SUITE_P(Backlogs, ByteQueueTrimTest, testing::Values(0, 100));

}  // namespace
}  // namespace interlock
