#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <interlock/types.hpp>
#include <map>
#include <random>

#include "base/background_pacer.hpp"
#include "base/index_list.hpp"
#include "base/index_set.hpp"
#include "base/name_table.hpp"
#include "base/text.hpp"

namespace interlock {
namespace {

struct Record {
  StoredName name;
  ListLinks links;
};

// The hash is part of the protocol. The expected values are those of `xxhsum -H3`.
TEST(NameTest, HashesFixedVectors) {
  EXPECT_EQ(HashedName("").hash, 0x2d06800538d394c2U);
  EXPECT_EQ(HashedName("table/seat").hash, 0xb66a9aba22ed9825U);
  EXPECT_EQ(HashedName(std::string(255, 'x')).hash, 0x2be953982ac8bd9dU);
}

TEST(NameTableTest, MatchesOrderedMap) {
  NameTable<Record> table;
  std::map<std::string, PoolIndex> expected;
  std::mt19937 random(1);
  for (int step = 0; step < 200'000; ++step) {
    const auto number = random() % 20'000;
    const std::string name = std::string(number % 251, '\0') + std::to_string(number);
    const PoolIndex index = table.find(HashedName(name));
    ASSERT_EQ(index, expected.contains(name) ? expected[name] : 0);
    if (index == 0) {
      expected[name] = table.insert(HashedName(name));
    } else if (random() % 2 == 0) {
      table.erase(index);
      expected.erase(name);
    }
  }
  EXPECT_EQ(table.get_records().get_size(), expected.size());
}

TEST(PoolTest, ScansLiveRecordsInSlices) {
  Pool<Record> pool;
  std::vector<PoolIndex> expected(3000);
  std::generate(expected.begin(), expected.end(), [&] { return pool.allocate(); });
  std::erase_if(expected,
                [&](PoolIndex index) { return index % 3 == 0 && (pool.free(index), true); });
  std::vector<PoolIndex> visited;
  for (ScanCursor cursor = 0; cursor;) {
    cursor = pool.scan(*cursor, 7, [&](PoolIndex index) { visited.push_back(index); });
  }
  EXPECT_EQ(visited, expected);
  EXPECT_FALSE(pool.contains(0));
  EXPECT_FALSE(pool.contains(UINT32_MAX));
  EXPECT_EQ(pool.allocate(), 3U);
}

TEST(PoolTest, UnmapsItsChunksWhenDestroyed) {
  const std::size_t page_size = ::sysconf(_SC_PAGESIZE);
  const auto is_mapped = [page_size](char* address) {
    unsigned char residency = 0;
    return ::mincore(address - reinterpret_cast<std::uintptr_t>(address) % page_size, 1,
                     &residency) == 0;
  };
  char* last_record = nullptr;
  {
    Pool<Record> pool;
    for (int count = 0; count < 5000; ++count) {
      last_record = reinterpret_cast<char*>(&pool[pool.allocate()]);
    }
    ASSERT_TRUE(is_mapped(last_record));
  }
  EXPECT_FALSE(is_mapped(last_record));
}

// Few tags in one segment give long runs of slots, which also wrap around the segment's end.
TEST(SegmentedIndexTest, AgreesWithMapUnderCollisions) {
  SegmentedIndex index;
  std::map<PoolIndex, std::uint64_t> hashes;
  std::mt19937_64 random(1);
  for (int step = 0; step < 5000; ++step) {
    const PoolIndex record = 1 + random() % 100;
    const std::uint64_t new_hash = ~(random() % 8 << 61);
    if (const auto entry = hashes.extract(record)) {
      ASSERT_TRUE(index.erase(entry.mapped(), record));
      ASSERT_FALSE(index.erase(entry.mapped(), record));
    } else {
      index.insert(hashes[record] = new_hash, record);
    }
    for (const auto& entry : hashes) {
      ASSERT_EQ(index.find(entry.second, [&](PoolIndex other) { return other == entry.first; }),
                entry.first);
    }
  }
}

// The overflow counts saturate, and a search for an absent index must still end.
TEST(SegmentedIndexTest, KeepsThousandsOfEqualHashes) {
  constexpr PoolIndex kCount = 2000;
  SegmentedIndex index;
  for (const std::uint64_t hash : {std::uint64_t{0}, std::uint64_t{1} << 63}) {
    for (PoolIndex record = 1; record <= kCount; ++record) {
      index.insert(hash, record);
    }
    for (PoolIndex record = 1; record <= kCount; ++record) {
      ASSERT_TRUE(index.erase(hash, record));
    }
    EXPECT_EQ(index.find_first(hash), 0U);
  }
  EXPECT_THROW(index.insert(0, 1U << 28), std::bad_alloc);
}

TEST(IndexListTest, KeepsOrderThroughErasure) {
  Pool<Record> pool;
  IndexList<Record> list;
  list.push_back(pool, pool.allocate());
  list.push_back(pool, pool.allocate());
  list.push_front(pool, pool.allocate());
  list.push_back(pool, pool.allocate());
  list.erase(pool, 1);
  std::vector<PoolIndex> visited;
  list.visit_all(pool, [&](PoolIndex index) { visited.push_back(index); });
  EXPECT_EQ(visited, (std::vector<PoolIndex>{3, 2, 4}));
  for (const PoolIndex index : visited) {
    EXPECT_EQ(list.get_front(), index);
    list.erase(pool, index);
  }
  EXPECT_TRUE(list.is_empty());
}

TEST(TextTest, EscapesControlBytes) {
  EXPECT_EQ(escape_bytes(std::string_view("a\\\n\x1b\0\xff", 6)), R"(a\\\x0a\x1b\x00\xff)");
}

class BackgroundPacerTest : public testing::Test {
 protected:
  using Microseconds = std::chrono::microseconds;

  void run_iterations(Duration length, int requests_per_iteration) {
    for (int count = 0; count < 1000; ++count) {
      pacer_.record_iteration(now_ += length, request_count_ += requests_per_iteration);
    }
  }
  Duration get_remote_interval() {
    pacer_.record_slice();
    return pacer_.get_next_time(/*is_remote=*/true) - now_;
  }

  BackgroundPacer pacer_;
  MonotonicTime now_{std::chrono::hours(1)};
  std::uint64_t request_count_ = 0;
};

TEST_F(BackgroundPacerTest, PausesForTwiceTheIterationOfASlice) {
  const MonotonicTime start_time = now_;
  pacer_.record_iteration(start_time, 0);
  pacer_.record_slice();
  for (const int offset_us : {0, 1000, 2500}) {
    pacer_.record_iteration(start_time + Microseconds(offset_us), 0);
  }
  EXPECT_EQ(pacer_.get_next_time(/*is_remote=*/false), start_time + Microseconds(3000));
}

TEST_F(BackgroundPacerTest, PacesOnlyBusyNodeAndYieldsToLongIterations) {
  run_iterations(Microseconds(500), 1);
  EXPECT_FALSE(pacer_.is_busy());
  run_iterations(Microseconds(20), 2);
  EXPECT_TRUE(pacer_.is_busy());
  const Duration short_interval = get_remote_interval();
  EXPECT_GT(short_interval, Microseconds(500));
  run_iterations(Microseconds(200), 20);
  EXPECT_GT(get_remote_interval(), 9 * short_interval);
  run_iterations(Microseconds(30'000), 3000);
  EXPECT_EQ(get_remote_interval(), Microseconds(8000));
  run_iterations(Microseconds(30), 0);
  EXPECT_FALSE(pacer_.is_busy());
}

TEST_F(BackgroundPacerTest, AnnouncesLastingLoadButNoSleepOrSingleStall) {
  run_iterations(Microseconds(500), 1);
  EXPECT_EQ(pacer_.take_announcement(), std::nullopt);
  run_iterations(Microseconds(10), 1);
  EXPECT_EQ(pacer_.take_announcement(), std::nullopt);
  pacer_.record_iteration(now_ += Microseconds(50'000), request_count_ += 5000);
  EXPECT_LE(pacer_.take_announcement(), Microseconds(1200));
  run_iterations(Microseconds(200), 20);
  EXPECT_EQ(pacer_.take_announcement(), Microseconds(6400));
  EXPECT_EQ(pacer_.take_announcement(), std::nullopt);
}

TEST_F(BackgroundPacerTest, FollowsHighestAnnouncementUntilItExpires) {
  run_iterations(Microseconds(10), 1);
  const Duration min_interval = get_remote_interval();
  for (const Duration interval : {Duration(3'000'000), Duration(1'000'000), Duration::min()}) {
    pacer_.record_announcement(now_, interval);
  }
  EXPECT_EQ(get_remote_interval(), Microseconds(3000));
  EXPECT_EQ(pacer_.get_next_time(/*is_remote=*/false), now_);
  pacer_.record_announcement(now_, Duration::max());
  EXPECT_EQ(get_remote_interval(), Microseconds(8000));
  run_iterations(Microseconds(10), 1);
  EXPECT_EQ(get_remote_interval(), min_interval);
}

TEST(IndexSetTest, ScansInSlicesWhileIndexesChange) {
  IndexSet set;
  for (const PoolIndex index : {1, 63, 64, 65, 5000}) {
    set.insert(index);
  }
  std::vector<PoolIndex> indexes;
  for (ScanCursor cursor = 0; cursor;) {
    const std::size_t previous_count = indexes.size();
    cursor = set.scan(*cursor, 2, [&](PoolIndex index) {
      indexes.push_back(index);
      set.erase(65);
      set.insert(100'000);
    });
    EXPECT_LE(indexes.size() - previous_count, 2U);
  }
  EXPECT_EQ(indexes, (std::vector<PoolIndex>{1, 63, 64, 5000, 100'000}));
}

TEST(TypesTest, ParsesBothModeSpellingsInAnyCase) {
  EXPECT_EQ(parse_mode("sx"), Mode::CW);
  EXPECT_EQ(parse_mode("Pw"), Mode::PW);
  EXPECT_EQ(parse_mode("XX"), std::nullopt);
  EXPECT_EQ(parse_mode(""), std::nullopt);
}

TEST(TypesTest, ParsesOnlyWholeTransactionIds) {
  const TransactionId id{0x41, UINT64_MAX};
  const std::string text = format_transaction_id(id);
  EXPECT_EQ(parse_transaction_id(text), id);
  EXPECT_EQ(parse_transaction_id(text.substr(1)), std::nullopt);
  EXPECT_EQ(parse_transaction_id("-" + text.substr(1)), std::nullopt);
}

}  // namespace
}  // namespace interlock
