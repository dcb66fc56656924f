// Compares IntervalForest with a scan of every range.
#include "lock/interval_forest.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace interlock {
namespace {

struct RankedRange {
  KeyRange range;
  std::uint64_t rank = 0;
};

// Keys share prefixes of every length, and contain the bytes at which a prefix is padded or ends.
KeyRange draw_key_range(std::mt19937& random, std::size_t common_size) {
  const auto draw_key = [&] {
    std::string key(common_size, 'k');
    for (std::size_t count = random() % 6; count != 0; --count) {
      key += std::string_view("\0\1a\xff", 4)[random() % 4];
    }
    return key;
  };
  const std::string begin = random() % 50 == 0 ? "" : draw_key();
  const std::string end = random() % 2 == 0 ? draw_key() : begin + '\0';
  if (random() % 50 == 0 || begin == end) {
    return {begin};
  }
  return {std::min(begin, end), std::max(begin, end)};
}

class IntervalForestTest : public testing::TestWithParam<std::size_t> {};

TEST_P(IntervalForestTest, FindsWhatAScanFinds) {
  std::mt19937 random(GetParam());
  RangeStore ranges;
  IntervalForest forest(ranges);
  IntervalForest::Tree tree = 0;
  std::map<PoolIndex, RankedRange> model;
  constexpr int kStepCount = 12000;
  for (int step = 0; step < kStepCount || !model.empty(); ++step) {
    // Later keys also lie on both sides of the tree's stem.
    const auto draw_range = [&] {
      return draw_key_range(random, step > 3000 && random() % 4 == 0 ? GetParam() / 2 : GetParam());
    };
    const PoolIndex record = step < kStepCount ? 1 + random() % 1500 : model.begin()->first;
    if (model.erase(record) != 0) {
      forest.erase_record(tree, record);
      ranges.set_range(record, {});
    } else if (step < kStepCount / 2 || random() % 8 == 0) {
      const RankedRange& added = model[record] = {draw_range(), 1 + random() % 1000};
      ranges.set_range(record, encode_range(added.range)->get_view());
      forest.insert_record(tree, record, added.rank);
    }
    if (step % 8 != 0) {
      continue;
    }
    const KeyRange query = draw_range();
    const std::uint64_t rank_limit = random() % 2 == 0 ? UINT64_MAX : random() % 100;
    std::set<PoolIndex> expected_records;
    for (const auto& [other, entry] : model) {
      if (entry.rank < rank_limit && (!query.end || entry.range.begin < *query.end) &&
          (!entry.range.end || query.begin < *entry.range.end)) {
        expected_records.insert(other);
      }
    }
    std::set<PoolIndex> found_records;
    forest.find_record(tree, encode_range(query)->get_view(), rank_limit,
                       [&](PoolIndex found) { return !found_records.insert(found).second; });
    ASSERT_EQ(found_records, expected_records) << "step=" << step;
    std::uint64_t expected_rank = UINT64_MAX;
    for (const PoolIndex other : expected_records) {
      expected_rank = std::min(expected_rank, model.at(other).rank);
    }
    const std::uint64_t rank = forest.find_lowest_rank(tree, encode_range(query)->get_view());
    ASSERT_EQ(rank < rank_limit ? rank : UINT64_MAX, expected_rank) << "step=" << step;
  }
  EXPECT_EQ(tree, 0);
  EXPECT_EQ(forest.get_node_count(), 0);
  EXPECT_TRUE(ranges.is_empty());
}

INSTANTIATE_TEST_SUITE_P(CommonPrefixSizes, IntervalForestTest, testing::Values(0, 5, 8, 40));

TEST(KeyRangeTest, RefusesEmptyReversedAndOversizedRanges) {
  const auto get_error = [](const KeyRange& range) {
    return encode_range(range).get_status().get_message();
  };
  EXPECT_EQ(get_error(make_integer_range(3, 3)),
            "the range [3, 3) is empty: its end must be above its beginning");
  EXPECT_EQ(get_error({"b", "a"}),
            R"(the range ["b", "a") is reversed: its end must be above its beginning)");
  EXPECT_NE(get_error({"", ""}), "");
  EXPECT_EQ(get_error({std::string(128, 'a')}), "a key of a range has at most 127 bytes, not 128");
  EXPECT_EQ(get_error({std::string(127, 'a'), std::string(127, 'b')}), "");
}

TEST(KeyRangeTest, OrdersAndFormatsIntegers) {
  EXPECT_LT(make_integer_key(INT64_MIN), make_integer_key(-1));
  EXPECT_LT(make_integer_key(-1), make_integer_key(0));
  EXPECT_LT(make_integer_key(255), make_integer_key(256));
  const auto format = [](const KeyRange& range) {
    const EncodedRange encoded = *encode_range(range);
    EXPECT_TRUE(encoded.get_view().is_valid());
    EXPECT_EQ(decode_range(encoded.get_view()), range);
    return format_range(encoded.get_view());
  };
  EXPECT_EQ(format(make_integer_range(-3, 7)), "[-3, 7)");
  EXPECT_EQ(format(make_integer_range(std::nullopt, 7)), "[-inf, 7)");
  EXPECT_EQ(format({"a\n"}), R"(["a\x0a", +inf))");
  EXPECT_EQ(format({}), "");
}

TEST(KeyRangeTest, RecognizesInvalidBytes) {
  for (const std::string& bytes : {std::string(1, '\0'), std::string("\2a"), std::string("\1ba"),
                                   std::string("\1aa"), '\0' + std::string(128, 'a')}) {
    EXPECT_FALSE(RangeView(bytes).is_valid()) << testing::PrintToString(bytes);
  }
}

}  // namespace
}  // namespace interlock
