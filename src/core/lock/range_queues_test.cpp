// Compares the grant rule for ranges with a model that has a set of keys for each lock.
#include <gtest/gtest.h>

#include <bitset>
#include <random>
#include <set>

#include "lock/testing/queue_test_driver.hpp"

namespace interlock {
namespace {

constexpr int kModelKeyCount = 10;

bool are_modes_compatible_in_model(Mode first, Mode second) {
  constexpr std::array<std::string_view, 6> kRows{"yyyyyy", "yyyyy-", "yyy---",
                                                  "yy-y--", "yy----", "y-----"};
  return kRows[static_cast<int>(first)][static_cast<int>(second)] == 'y';
}

bool is_covered_in_model(Mode mode, Mode other) {
  return std::ranges::all_of(kAllModes, [&](Mode third) {
    return are_modes_compatible_in_model(mode, third) ||
           !are_modes_compatible_in_model(other, third);
  });
}

class KeySetModel {
 public:
  struct Lock {
    std::bitset<kModelKeyCount> keys;
    std::optional<Mode> held_mode;
    std::optional<Mode> requested_mode;
    int position = 0;
    std::set<Mode> notices;  // Since its held mode last changed.
  };

  void request_mode(int number, Mode mode, bool no_wait) {
    Lock& lock = locks[number];
    const bool is_blocked = has_overlapping_lock(lock, [&](const Lock& other) {
      return blocks_mode(other, mode) ||
             (other.requested_mode &&
              (lock.held_mode ? other.held_mode.has_value()
                              : !are_modes_compatible_in_model(*other.requested_mode, mode)));
    });
    if (is_covered_in_model(mode, lock.held_mode.value_or(Mode::NL)) || !is_blocked) {
      grant_mode(lock, mode);
    } else if (!no_wait) {
      lock.requested_mode = mode;
      lock.position = ++last_position_;
    }
    serve_requests();
  }

  // Also removes the locks that neither hold nor request a mode.
  void serve_requests() {
    std::erase_if(locks, [](const auto& entry) {
      return !entry.second.held_mode && !entry.second.requested_mode;
    });
    for (auto entry = locks.begin(); entry != locks.end();) {
      Lock& lock = (entry++)->second;
      if (lock.requested_mode && !has_overlapping_lock(lock, [&](const Lock& other) {
            return blocks_mode(other, *lock.requested_mode) ||
                   (other.requested_mode && std::pair(!other.held_mode, other.position) <
                                                std::pair(!lock.held_mode, lock.position));
          })) {
        grant_mode(lock, *lock.requested_mode);
        entry = locks.begin();
      }
    }
  }

  // Whether the held mode of `holder` blocks a queued request for `mode`.
  bool blocks_request(const Lock& holder, Mode mode) const {
    return blocks_mode(holder, mode) && has_overlapping_lock(holder, [&](const Lock& other) {
             return other.requested_mode == mode;
           });
  }

  // The requests that conflict with the lock `number`, or are behind such a request.
  std::set<int> find_blocked_requests(int number) const {
    const Lock& holder = locks.at(number);
    std::set<int> numbers;
    for (auto entry = locks.begin(); entry != locks.end();) {
      const int candidate = entry->first;
      const Lock& lock = (entry++)->second;
      const auto is_ahead = [&](int other_number) {
        const Lock& other = locks.at(other_number);
        return (other.keys & lock.keys).any() && std::pair(!other.held_mode, other.position) <
                                                     std::pair(!lock.held_mode, lock.position);
      };
      if (lock.requested_mode &&
          ((candidate != number && (holder.keys & lock.keys).any() &&
            blocks_mode(holder, *lock.requested_mode)) ||
           std::ranges::any_of(numbers, is_ahead)) &&
          numbers.insert(candidate).second) {
        entry = locks.begin();
      }
    }
    return numbers;
  }

  std::string describe_queues() const {
    std::array<std::map<int, std::string>, 3> lists;
    for (const auto& [number, lock] : locks) {
      const std::string_view mode = get_mode_name(lock.requested_mode.value_or(Mode::NL));
      if (!lock.held_mode) {
        lists[2][lock.position] = fmt::format("{}:{}", number, mode);
      } else if (lock.requested_mode) {
        lists[1][lock.position] =
            fmt::format("{}:{}->{}", number, get_mode_name(*lock.held_mode), mode);
      } else {
        lists[0][number] = fmt::format("{}:{}", number, get_mode_name(*lock.held_mode));
      }
    }
    std::array<std::string, 3> texts;
    for (std::size_t index = 0; index < lists.size(); ++index) {
      for (const auto& entry : lists[index]) {
        texts[index] += (texts[index].empty() ? "" : " ") + entry.second;
      }
    }
    return fmt::format("granted=[{}] converting=[{}] waiting=[{}]", texts[0], texts[1], texts[2]);
  }

  std::map<int, Lock> locks;

 private:
  static bool blocks_mode(const Lock& lock, Mode mode) {
    return !are_modes_compatible_in_model(lock.held_mode.value_or(Mode::NL), mode);
  }
  static void grant_mode(Lock& lock, Mode mode) {
    if (std::exchange(lock.held_mode, mode) != mode) {
      lock.notices.clear();
    }
    lock.requested_mode.reset();
  }
  bool has_overlapping_lock(const Lock& lock,
                            const std::function<bool(const Lock&)>& matches) const {
    return std::ranges::any_of(locks, [&](const auto& entry) {
      return &entry.second != &lock && (entry.second.keys & lock.keys).any() &&
             matches(entry.second);
    });
  }

  int last_position_ = 0;
};

void apply_random_range_operation(std::mt19937& random, int lock_count, QueueTestDriver& driver,
                                  KeySetModel& model) {
  const int number = 1 + static_cast<int>(random() % lock_count);
  const auto entry = model.locks.find(number);
  if (entry != model.locks.end() && random() % 3 == 0) {
    driver.release_lock(number);
    model.locks.erase(entry);
    return model.serve_requests();
  }
  if (entry != model.locks.end() && entry->second.requested_mode) {
    driver.cancel_request(number);
    entry->second.requested_mode.reset();
    return model.serve_requests();
  }
  if (entry == model.locks.end()) {
    const bool is_plain = random() % 8 == 0;
    const int begin = is_plain ? 0 : static_cast<int>(random() % kModelKeyCount);
    const int end =
        is_plain ? kModelKeyCount : std::min<int>(kModelKeyCount, begin + 1 + random() % 4);
    for (int key = begin; key < end; ++key) {
      model.locks[number].keys.set(key);
    }
    driver.create_range_lock(
        number, make_integer_range(begin != 0 ? std::optional(begin) : std::nullopt,
                                   end != kModelKeyCount ? std::optional(end) : std::nullopt));
  }
  const Mode mode = kAllModes[random() % kModeCount];
  const bool no_wait = random() % 5 == 0;
  driver.request_mode(number, mode, no_wait);
  model.request_mode(number, mode, no_wait);
}

TEST(RangeQueuesTest, MatchesModelOfKeySets) {
  for (int seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    QueueTestDriver driver;
    KeySetModel model;
    for (int step = 0; step < 300; ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      apply_random_range_operation(random, 2 + seed % 40, driver, model);
      ASSERT_EQ(driver.describe_queues(), model.describe_queues());
      if (driver.has_ranges()) {
        const int number = std::next(model.locks.begin(), step % model.locks.size())->first;
        ASSERT_EQ(driver.find_blocked_requests(number), model.find_blocked_requests(number));
      }
      for (const auto& [number, mode] : driver.take_notices()) {
        KeySetModel::Lock& holder = model.locks.at(number);
        ASSERT_TRUE(model.blocks_request(holder, mode)) << "needless notice to " << number;
        ASSERT_TRUE(holder.notices.insert(mode).second) << "repeated notice to " << number;
      }
      for (const auto& entry : model.locks) {
        for (const Mode mode : kAllModes) {
          ASSERT_TRUE(
              !model.blocks_request(entry.second, mode) ||
              std::ranges::any_of(entry.second.notices,
                                  [&](Mode notice) { return is_covered_in_model(mode, notice); }))
              << "missing notice to " << entry.first;
        }
      }
    }
    for (const auto& entry : model.locks) {
      driver.release_lock(entry.first);
    }
    ASSERT_TRUE(driver.is_empty());
  }
}

TEST(RangeQueuesTest, GrantsDisjointRangeBeforeEarlierWaiter) {
  QueueTestDriver driver;
  const auto request_range = [&](int number, int begin, int end) {
    driver.create_range_lock(number, make_integer_range(begin, end));
    driver.request_mode(number, Mode::EX);
  };
  request_range(1, 3, 7);
  request_range(2, 5, 9);
  request_range(3, 0, 3);
  request_range(4, 8, 10);
  EXPECT_EQ(driver.describe_queues(), "granted=[1:EX 3:EX] converting=[] waiting=[2:EX 4:EX]");
  driver.request_mode(5, Mode::CR);
  driver.release_lock(1);
  EXPECT_EQ(driver.describe_queues(), "granted=[2:EX 3:EX] converting=[] waiting=[4:EX 5:CR]");
}

// Counts the nodes of interval trees that a scenario visits.
class RangeWorkTest : public testing::Test {
 protected:
  static constexpr int kLockCount = 4000;  // Of each kind.

  int request_range(int begin, int end, Mode mode) {
    driver_.create_range_lock(++last_number_, make_integer_range(begin, end));
    driver_.request_mode(last_number_, mode);
    return last_number_;
  }
  // A quadratic scenario visits kLockCount / 16 nodes or more for each lock.
  void TearDown() override { EXPECT_LT(driver_.get_visited_node_count(), 60U * last_number_); }

  QueueTestDriver driver_;
  int last_number_ = 0;
};

TEST_F(RangeWorkTest, WritersVisitEachReaderOnce) {
  for (int key = 0; key < kLockCount; ++key) {
    request_range(key, key + 1, Mode::PR);
  }
  for (int key = 0; key < kLockCount; ++key) {
    request_range(key / 8, key + kLockCount, Mode::EX);
  }
  EXPECT_EQ(driver_.take_notices().size(), kLockCount);
}

TEST_F(RangeWorkTest, ConversionsCauseOneReportForEachWaiter) {
  for (int key = 0; key < kLockCount; ++key) {
    request_range(key, key + 1, Mode::PR);
  }
  request_range(0, kLockCount, Mode::PR);
  request_range(kLockCount, kLockCount + 1, Mode::EX);
  for (int count = 0; count < kLockCount; ++count) {
    request_range(0, kLockCount + 1, Mode::PR);
  }
  for (int number = 1; number <= kLockCount; ++number) {
    driver_.request_mode(number, Mode::EX);
  }
  const std::vector<std::uint64_t> reports = driver_.take_position_reports();
  EXPECT_EQ(reports.size(), 3 * kLockCount);
  EXPECT_EQ(std::ranges::count(reports, 2 * kLockCount), kLockCount);  // The last conversion.
}

TEST_F(RangeWorkTest, OnePassFindsAllBlockedRequests) {
  const int holder = request_range(0, 1, Mode::EX);
  const int other_holder = request_range(-1, 0, Mode::EX);
  for (int key = 0; key < kLockCount; ++key) {
    request_range(key, key + kLockCount, Mode::EX);
  }
  EXPECT_EQ(driver_.find_blocked_requests(holder).size(), kLockCount);
  EXPECT_EQ(driver_.find_blocked_requests(other_holder).size(), 0);
}

}  // namespace
}  // namespace interlock
