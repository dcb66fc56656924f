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

TEST(BackgroundPacerTest, PausesForTwiceTheDurationOfASlice) {
  using namespace std::chrono_literals;
  const MonotonicTime start_time(1h);
  BackgroundPacer pacer;
  pacer.record_slice(start_time);
  pacer.record_readiness(start_time);  // In the slice's own iteration.
  pacer.record_readiness(start_time + 1ms);
  pacer.record_readiness(start_time + 2ms);
  EXPECT_EQ(pacer.get_next_time(), start_time + 3ms);
}

TEST(BackgroundPacerTest, PacesOnlyBusyNodeAndYieldsToLongIterations) {
  using std::chrono::microseconds;
  BackgroundPacer pacer;
  MonotonicTime now;
  std::uint64_t request_count = 0;
  // Returns the time from one slice to the next.
  const auto run_iterations = [&](Duration length, int requests_per_iteration) {
    for (int count = 0; count < 1000; ++count) {
      pacer.record_iteration(now += length, request_count += requests_per_iteration);
    }
    pacer.record_slice(now);
    return pacer.is_busy() ? pacer.get_next_time() - now : Duration();
  };
  EXPECT_EQ(run_iterations(microseconds(500), 1), Duration());
  const Duration short_interval = run_iterations(microseconds(30), 3);
  EXPECT_GT(short_interval, microseconds(100));
  EXPECT_GT(run_iterations(microseconds(300), 30), 9 * short_interval);
  EXPECT_LE(run_iterations(microseconds(30'000), 3000), microseconds(4000));
  EXPECT_EQ(run_iterations(microseconds(30), 0), Duration());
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
