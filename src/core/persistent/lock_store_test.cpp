#include "persistent/lock_store.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <xxhash.h>

#include <random>
#include <set>

#include "persistent/testing/memory_log_device.hpp"
#include "protocol/codec.hpp"

namespace interlock {
namespace {

using testing::ElementsAre;

constexpr MemberId kOrigin = make_member_id(3, 7);
constexpr std::uint32_t kModelNameCount = 12;
constexpr std::uint64_t kModelGroupCount = 60;

// A store on its own copy of a device.
struct RunningStore {
  RunningStore(const LogLayout& layout, MemoryLogDevice initial_device)
      : device(std::move(initial_device)), store(layout, outbox) {
    run_until_idle();
  }

  void run_slice() {
    store.run_slice({});
    for (const LogRequest& request : std::exchange(outbox.requests, {})) {
      LogReply reply = device.execute_request(request);
      store.handle_reply({}, reply);
    }
  }

  void run_until_idle() {
    while (store.get_next_deadline() != kNever) {
      run_slice();
    }
  }

  MemoryLogDevice device;
  LogOutbox outbox;
  LockStore store;
};

std::string get_model_name(std::uint64_t index) { return std::string(1 + index * 23, 'n'); }

std::string describe_lock(const StoredLock& lock, const StoredGroup& group) {
  return encode(lock.id) + encode(lock.state) + encode(lock.name) + encode(group);
}

// Reads every lock through every index, and expects them to agree.
std::multiset<std::string> describe_locks(const LockStore& store) {
  const auto collect_into = [&store](std::multiset<std::string>& descriptions) {
    return [&](PoolIndex index) {
      const StoredLock lock = store.get_lock(index);
      EXPECT_EQ(store.find_lock(lock.id), index);
      descriptions.insert(describe_lock(lock, store.get_group(lock.group)));
      return true;
    };
  };
  std::multiset<std::string> scanned;
  store.scan_locks(0, UINT32_MAX, collect_into(scanned));
  std::multiset<std::string> by_name;
  for (std::uint32_t index = 0; index < kModelNameCount * 6; ++index) {
    store.visit_name(get_model_name(index / 6), static_cast<Mode>(index % 6),
                     collect_into(by_name));
  }
  std::multiset<std::string> by_transaction;
  for (std::uint64_t sequence = 0; sequence < 4; ++sequence) {
    store.visit_transaction({1, sequence}, [&](PoolIndex index) {
      const StoredGroup group = store.get_group(index);
      EXPECT_EQ(store.find_group(group.id), index);
      EXPECT_EQ(store.find_prepared_group(group.global_id), group.global_id.empty() ? 0 : index);
      EXPECT_NE(store.get_lock_count(index), 0U);
      return store.visit_group(index, collect_into(by_transaction));
    });
  }
  EXPECT_TRUE(by_name == scanned && by_transaction == scanned);
  return scanned;
}

// Makes the same random changes to a store and to plain maps.
class StoreModel {
 public:
  StoreModel(LockStore& store, std::uint64_t seed) : store_(store), random_(seed) {}

  void change_store() {
    const std::uint64_t number = 1 + random_() % 5000;
    const auto lock = locks_.lower_bound(number);
    const std::uint64_t choice = random_() % 8;
    if (lock == locks_.end() || (lock->first != number && choice < 4)) {
      const std::uint64_t group = choose_group();
      locks_[number] = {get_model_name(random_() % kModelNameCount), group, make_state()};
      store_.create_lock({{kOrigin, number},
                          locks_[number].name,
                          store_.find_group({kOrigin, group}),
                          locks_[number].state});
      return;
    }
    const PoolIndex index = store_.find_lock({kOrigin, lock->first});
    if (choice == 4) {
      store_.set_state(index, lock->second.state = make_state());
    } else if (choice == 5) {
      lock->second.group = choose_group();
      store_.set_group(index, store_.find_group({kOrigin, lock->second.group}));
    } else {
      store_.erase_lock(index);
      locks_.erase(lock);
    }
  }

  std::multiset<std::string> describe_locks() const {
    std::multiset<std::string> descriptions;
    for (const auto& [number, lock] : locks_) {
      descriptions.insert(
          describe_lock({{kOrigin, number}, lock.name, 0, lock.state}, get_group(lock.group)));
    }
    return descriptions;
  }

 private:
  struct Lock {
    std::string name;
    std::uint64_t group = 0;
    StoredLockState state;
  };
  struct Group {
    TransactionId transaction;
    std::string label;
    std::string global_id;
  };

  StoredLockState make_state() {
    return {make_member_id(random_() % 8, 1),
            make_member_id(random_() % 8, 2),
            static_cast<Mode>(random_() % 6),
            random_() % 2 == 0,
            random_() % 2 == 0,
            make_member_id(random_() % 8, 3),
            static_cast<ReleaseEffect>(++state_count_ % 3)};
  }

  StoredGroup get_group(std::uint64_t number) const {
    const Group& group = groups_.at(number);
    return {{kOrigin, number}, group.transaction, group.label, group.global_id};
  }

  // Groups end and return, and their global IDs pass to others.
  std::uint64_t choose_group() {
    // Half of them are rarely chosen, and so have few locks.
    const std::uint64_t number =
        1 + (random_() % 50 == 0 ? kModelGroupCount : 0) + random_() % kModelGroupCount;
    if (store_.find_group({kOrigin, number}) == 0 || random_() % 4 == 0) {
      std::string global_id(random_() % 40, 'g');
      if (store_.find_prepared_group(global_id) != 0) {
        global_id.clear();
      }
      groups_[number] = {{1, random_() % 4}, std::string(random_() % 256, 'l'), global_id};
      store_.put_group(get_group(number));
    }
    return number;
  }

  LockStore& store_;
  std::mt19937_64 random_;
  int state_count_ = 0;
  std::map<std::uint64_t, Lock> locks_;
  std::map<std::uint64_t, Group> groups_;
};

class LockStoreTest : public testing::Test {
 protected:
  static constexpr LogLayout kLayout{.ring_size = 1 << 20, .slot_size = 1 << 20};

  PoolIndex create_lock(std::uint64_t number, std::string_view name, Mode mode) {
    const PoolIndex group = store_.put_group({{kOrigin, 1}, {1, 2}, "label", "global"});
    const PoolIndex lock = store_.create_lock({{kOrigin, number}, name, group, {.mode = mode}});
    store_.commit_changes();
    return lock;
  }

  std::vector<PoolIndex> list_locks(std::string_view name, Mode mode) const {
    std::vector<PoolIndex> locks;
    store_.visit_name(name, mode, [&](PoolIndex lock) {
      locks.push_back(lock);
      return true;
    });
    return locks;
  }

  RunningStore running_{kLayout, MemoryLogDevice(kLayout)};
  LockStore& store_ = running_.store;
};

TEST_F(LockStoreTest, ReloadsEveryDurableStateWhileCheckpointsOverlapChanges) {
  StoreModel model(store_, 1);
  std::uint64_t verified_checkpoint_count = 0;
  for (std::uint64_t step = 1; verified_checkpoint_count < 40; ++step) {
    for (int count = 0; count < 150; ++count) {
      model.change_store();
    }
    store_.set_request_number(kOrigin, step);
    store_.commit_changes();
    running_.run_slice();
    const std::uint64_t checkpoint_count = store_.get_writer().get_statistics().checkpoint_count;
    if (checkpoint_count == verified_checkpoint_count ||
        store_.get_durable_sequence() != store_.get_appended_sequence()) {
      continue;
    }
    verified_checkpoint_count = checkpoint_count;
    const RunningStore reloaded(kLayout, running_.device);
    ASSERT_TRUE(reloaded.store.is_loaded()) << reloaded.store.get_damage().get_message();
    ASSERT_TRUE(describe_locks(store_) == model.describe_locks()) << "step " << step;
    ASSERT_TRUE(describe_locks(reloaded.store) == model.describe_locks()) << "step " << step;
    ASSERT_EQ(reloaded.store.get_request_number(kOrigin), step);
    ASSERT_EQ(reloaded.store.get_checkpoint_size(), store_.get_checkpoint_size());
  }
  EXPECT_GT(store_.get_checkpoint_size(), 2 * CheckpointSink::kSliceSize);
}

TEST_F(LockStoreTest, WritesNothingBeforeFirstChange) {
  store_.commit_changes();
  running_.run_slice();
  EXPECT_EQ(running_.device.read_bytes(0, kLayout.get_area_size()),
            MemoryLogDevice(kLayout).read_bytes(0, kLayout.get_area_size()));
  EXPECT_EQ(store_.get_next_deadline(), kNever);
}

TEST_F(LockStoreTest, OrdersLocksOfNameAndMode) {
  const PoolIndex first = create_lock(1, "seat", Mode::PR);
  const PoolIndex second = create_lock(2, "seat", Mode::CR);
  const PoolIndex third = create_lock(3, "seat", Mode::PR);
  store_.set_state(second, {.mode = Mode::PR});
  store_.set_state(first, {.mode = Mode::PR, .is_orphan = true});
  EXPECT_THAT(list_locks("seat", Mode::PR), ElementsAre(first, third, second));
  store_.move_to_front(third);
  store_.move_to_back(first);
  EXPECT_THAT(list_locks("seat", Mode::PR), ElementsAre(third, second, first));
  EXPECT_THAT(list_locks("seat", Mode::CR), ElementsAre());
  EXPECT_FALSE(store_.visit_name("seat", Mode::PR, [](PoolIndex) { return false; }));
}

// Few distinct ranges, so that many locks share one.
TEST_F(LockStoreTest, FindsExactlyTheEqualAndTheOverlappingRanges) {
  std::mt19937_64 random(1);
  const auto draw_range = [&] {
    const auto begin = static_cast<std::int64_t>(random() % 40);
    const auto end = begin + 1 + static_cast<std::int64_t>(random() % 3);
    return random() % 20 == 0 ? EncodedRange() : *encode_range(make_integer_range(begin, end));
  };
  const auto draw_name = [&] { return random() % 2 == 0 ? "seat" : "fare"; };
  const auto draw_mode = [&] { return random() % 2 == 0 ? Mode::PR : Mode::CR; };
  std::vector<PoolIndex> locks;
  for (std::uint64_t step = 1; step <= 6000; ++step) {
    const std::size_t index = locks.empty() ? 0 : random() % locks.size();
    if (locks.empty() || random() % 3 < (step % 2000 < 1000 ? 2 : 0)) {
      const PoolIndex group = store_.put_group({{kOrigin, 1}, {1, 2}, "", ""});
      locks.push_back(store_.create_lock(
          {{kOrigin, step}, draw_name(), group, {.mode = draw_mode()}, draw_range().get_view()}));
    } else if (const auto action = random() % 6; action == 0) {
      store_.move_to_front(locks[index]);
    } else if (action == 1) {
      store_.set_state(locks[index], {.mode = draw_mode()});
    } else {
      store_.erase_lock(locks[index]);
      locks.erase(locks.begin() + static_cast<std::ptrdiff_t>(index));
    }
    store_.commit_changes();
    running_.run_until_idle();

    const std::string_view name = draw_name();
    const Mode mode = draw_mode();
    const EncodedRange range = draw_range();
    std::multiset<PoolIndex> expected_equal, expected_overlapping, equal, overlapping;
    for (const PoolIndex lock : locks) {
      const StoredLock stored = store_.get_lock(lock);
      if (stored.name == name && stored.state.mode == mode &&
          stored.range.overlaps(range.get_view())) {
        expected_overlapping.insert(lock);
        if (stored.range == range.get_view()) {
          expected_equal.insert(lock);
        }
      }
    }
    store_.visit_range(name, range.get_view(), mode,
                       [&](PoolIndex lock) { return equal.insert(lock), true; });
    store_.visit_overlapping(name, range.get_view(), mode,
                             [&](PoolIndex lock) { return overlapping.insert(lock), true; });
    ASSERT_EQ(equal, expected_equal) << "step " << step;
    ASSERT_EQ(overlapping, expected_overlapping) << "step " << step;
  }
}

TEST_F(LockStoreTest, KeepsRequestNumberOfNewestIncarnation) {
  const MemberId successor = make_member_id(get_node(kOrigin), 8);
  store_.set_request_number(kOrigin, 5);
  store_.set_request_number(successor, 1);
  store_.set_request_number(kOrigin, 6);
  EXPECT_EQ(store_.get_request_number(kOrigin), 0U);
  EXPECT_EQ(store_.get_request_number(successor), 1U);
}

TEST_F(LockStoreTest, FullStoreReloadsAndHasRoomAfterErasure) {
  std::uint64_t count = 0;
  while (store_.check_capacity(1, 1, 3 * 255).is_ok()) {
    const std::string text = fmt::format("{:255}", ++count);
    const PoolIndex group = store_.put_group({{kOrigin, count}, {1, count}, text, text});
    store_.create_lock({{kOrigin, count}, text, group, {.mode = Mode::EX}});
    store_.commit_changes();
  }
  running_.run_until_idle();
  RunningStore reloaded(kLayout, running_.device);
  ASSERT_EQ(reloaded.store.get_lock_count(), count);
  EXPECT_EQ(reloaded.store.check_capacity(1, 1, 3 * 255).get_retry_cause(), RetryCause::limit);
  reloaded.store.erase_lock(reloaded.store.find_lock({kOrigin, 1}));
  EXPECT_TRUE(reloaded.store.check_capacity(1, 1, 3 * 255).is_ok());
}

TEST_F(LockStoreTest, ReportsDamageAndDoesNotLoad) {
  create_lock(1, "seat", Mode::EX);
  running_.run_until_idle();
  running_.device.write_bytes(kLayout.get_ring_offset(0) + 100, "x");
  const RunningStore reloaded(kLayout, running_.device);
  EXPECT_FALSE(reloaded.store.is_loaded());
  EXPECT_THAT(reloaded.store.get_damage().get_message(), testing::HasSubstr("is damaged"));
}

// Released images depend on these bytes. A change needs a new version and a migration.
TEST_F(LockStoreTest, WritesFormatVersion1) {
  const PoolIndex lock = create_lock(1, "seat", Mode::EX);
  store_.set_state(lock, {kOrigin, make_member_id(1, 2), Mode::PW, true, false});
  store_.set_group(lock, store_.put_group({{kOrigin, 2}, {3, 4}, "", ""}));
  store_.erase_lock(lock);
  store_.set_request_number(kOrigin, 9);
  store_.commit_changes();
  running_.run_until_idle();
  const std::string batch = running_.device.read_bytes(kLayout.get_ring_offset(0), kLogBlockSize);
  EXPECT_EQ(XXH3_64bits(batch.data(), batch.size()), 9285147659735681884U);
}

}  // namespace
}  // namespace interlock
