// The bounds that a witness derives from the records of one name.
#include "master/witness_record_set.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace interlock {
namespace {

class WitnessRecordSetTest : public testing::Test {
 protected:
  static EncodedRange make_range(int begin, int end) {
    return *encode_range(make_integer_range(begin, end));
  }
  void apply_record(MasterHandle handle, Mode mode, const EncodedRange& range) {
    records_.apply_record({.handle = handle,
                           .witness_record = {.mode = mode},
                           .name = name_.bytes,
                           .range = {range.get_view()}});
  }

  const HashedName name_{"table"};
  WitnessRecordSet records_{MemberId::none};
};

TEST_F(WitnessRecordSetTest, BoundEqualsThatOfAScan) {
  std::mt19937 random(1);
  const auto draw_range = [&] {
    const int begin = static_cast<int>(random() % 50);
    return random() % 10 == 0 ? EncodedRange()
                              : make_range(begin, begin + 1 + static_cast<int>(random() % 3));
  };
  std::map<MasterHandle, std::pair<Mode, EncodedRange>> model;
  for (int step = 0; step < 30'000; ++step) {
    const MasterHandle handle = 1 + random() % (1 + step / 1000);
    const Mode mode = random() % 2 == 0 ? Mode::NL : kAllModes[random() % kModeCount];
    model[handle] = {mode, draw_range()};
    apply_record(handle, mode, model[handle].second);
    if (step % 100 == 0) {
      records_.reset_shards({get_shard(name_)});
      model.clear();
    } else if (step % 333 == 0) {
      records_.take_records(name_, UINT64_MAX);
      model.clear();
    }
    records_.erase_obsolete_records(1);

    const EncodedRange query = draw_range();
    ModeMask expected_modes = 0;
    for (const auto& entry : model) {
      if (entry.second.second.get_view().overlaps(query.get_view())) {
        expected_modes |= get_conflict_mask(entry.second.first);
      }
    }
    ASSERT_EQ(records_.get_bound(name_, query.get_view()).excluded_modes, expected_modes) << step;
  }
}

TEST_F(WitnessRecordSetTest, SearchVisitsLogarithmicNumberOfNodes) {
  constexpr int kRecordCount = 30'000;
  for (int key = 0; key < kRecordCount; ++key) {
    apply_record(key + 1, Mode::EX, make_range(2 * key, 2 * key + 1));
  }
  for (int key = 0; key < 2 * kRecordCount; key += 7) {
    const std::uint64_t initial_count = records_.get_visited_node_count();
    ASSERT_EQ(records_.get_bound(name_, make_range(key, key + 1).get_view()).excluded_modes != 0,
              key % 2 == 0);
    ASSERT_GT(records_.get_visited_node_count(), initial_count);
    ASSERT_LE(records_.get_visited_node_count(), initial_count + 6);
  }
}

}  // namespace
}  // namespace interlock
