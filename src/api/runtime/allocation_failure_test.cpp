// Fails each allocation of a scenario in turn, on whichever thread makes it. By default the test
// skips ahead by kDefaultStride; INTERLOCK_ALLOCATION_STRIDE=1 tries them all.
#include <sys/mman.h>

#include <atomic>
#include <cstdlib>

#include "posix/priority_booster.hpp"
#include "runtime/testing/cluster_fixture.hpp"

namespace {

// The allocation that takes the countdown to 0 fails, and with is_persistent so do all later ones.
std::atomic<bool> is_armed = false;
std::atomic<bool> is_persistent = false;
std::atomic<std::int64_t> countdown = 0;

bool should_fail() {
  if (!is_armed) {
    return false;
  }
  const std::int64_t remaining_count = --countdown;
  return remaining_count == 0 || (remaining_count < 0 && is_persistent);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap.
extern "C" void* __real_mmap(void*, std::size_t, int, int, int, off_t);
extern "C" void* __wrap_mmap(void* address, std::size_t size, int protection, int flags,
                             int descriptor, off_t offset) {
  return should_fail() ? MAP_FAILED
                       : __real_mmap(address, size, protection, flags, descriptor, offset);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

[[gnu::noinline]] void* operator new(std::size_t size) {
  return should_fail() ? throw std::bad_alloc() : std::malloc(size);
}
[[gnu::noinline]] void* operator new(std::size_t size, const std::nothrow_t&) noexcept {
  return std::malloc(size);
}
[[gnu::noinline]] void* operator new(std::size_t size, std::align_val_t alignment) {
  void* block = nullptr;
  if (should_fail() || ::posix_memalign(&block, static_cast<std::size_t>(alignment), size) != 0) {
    throw std::bad_alloc();
  }
  return block;
}
[[gnu::noinline]] void operator delete(void* block, std::align_val_t) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t, std::align_val_t) noexcept {
  std::free(block);
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t) noexcept { std::free(block); }

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr int kDefaultStride = 37;

// One run of the scenario, on a cluster of its own.
class Trial : public ClusterFixture {
 public:
  // Returns whether the scenario has reached its allocation number `failure_index`.
  bool run_scenario(std::int64_t failure_index, bool includes_join) {
    nodes_.reserve(2);
    nodes_.push_back(get_value(Node::open(config_file_, 0)));
    if (!includes_join) {
      nodes_.push_back(get_value(Node::open(config_file_, 1)));
      acquire_lock(1, "@0/row");
    }
    countdown = failure_index;
    is_armed = true;
    try {
      includes_join ? join_and_leave() : use_locks();
    } catch (const std::bad_alloc&) {
    }
    is_armed = false;
    if (!includes_join) {
      verify_nodes();
    }
    return countdown <= 0;
  }

 private:
  void TestBody() override {}

  void join_and_leave() { static_cast<void>(Node::open(config_file_, 1, {.join_timeout = 200ms})); }

  void count_request(const Status& status) { pending_count_ += status.is_ok() ? 1 : 0; }

  void use_locks() {
    Node& node = nodes_[1];
    Result<CompletionQueue> queue = node.create_queue();
    Result<Transaction> transaction =
        node.begin_transaction({.label = "a label that needs the heap"});
    if (!queue.is_ok() || !transaction.is_ok()) {
      return;
    }
    queue_ = *std::move(queue);
    Result<LockId> lock = LockId::none;
    // These reach a delegation and then the fast path. The conversion leaves both.
    for (int count = 0; count < 60 && countdown > 0; ++count) {
      lock = transaction->acquire("@0/table", Mode::CR, {.timeout = 50ms});
    }
    if (!lock.is_ok()) {
      return;
    }
    count_request(queue_->request_conversion(*lock, Mode::CW, {}, nullptr));
    count_request(queue_->write_disk(0, bytes_, false, nullptr));
    count_request(
        queue_->request_lock(&*transaction, "@1/row", Mode::EX, {}, nullptr).get_status());
    static_cast<void>(nodes_[0].acquire("@0/table", Mode::EX, {.timeout = 1ms}));
    if (Result<Lock> held_lock = node.acquire("@0/row", Mode::EX, {.timeout = 50ms});
        held_lock.is_ok()) {
      held_lock_ = *std::move(held_lock);
      static_cast<void>(node.set_value(held_lock_.get_id(), "version 2"));
    }
  }

  // Each accepted request ends, and a node either keeps its lock or refuses every call.
  void verify_nodes() {
    while (pending_count_ != 0) {
      const EventType type = take_event(queue_.value()).type;
      pending_count_ -= type == EventType::granted || type == EventType::failed ||
                        type == EventType::disk_completed;
    }
    if (held_lock_.get_id() != LockId::none &&
        nodes_[0].acquire("@0/row", Mode::EX, {.timeout = 1ms}).is_ok()) {
      EXPECT_EQ(nodes_[1].get_status().state, NodeState::fenced);
    }
    for (Node& node : nodes_) {
      if (node.get_status().state != NodeState::member) {
        ++stop_count;
        EXPECT_FALSE(node.is_lease_valid());
        EXPECT_CODE(node.acquire("other", Mode::NL), fenced);
        EXPECT_CODE(node.write_disk(0, bytes_), fenced);
      }
    }
  }

  std::array<std::byte, 8> bytes_{};
  std::optional<CompletionQueue> queue_;
  Lock held_lock_;
  int pending_count_ = 0;

 public:
  static inline int stop_count = 0;
};

void fail_each_allocation(bool includes_join) {
  const char* const variable = std::getenv("INTERLOCK_ALLOCATION_STRIDE");
  const int stride =
      variable != nullptr ? std::atoi(variable) : kDefaultStride * (includes_join ? 4 : 1);
  for (const bool persists : {false, true}) {
    is_persistent = persists;
    std::int64_t index = 1;
    while (Trial().run_scenario(index, includes_join) && !testing::Test::HasFailure()) {
      index += stride;
    }
    EXPECT_GT(index, 50);
    std::cout << "is_persistent=" << persists << " allocation_count=" << index << '\n';
  }
}

TEST(AllocationFailureTest, EndsIncarnationOrChangesNothing) {
  fail_each_allocation(false);
  EXPECT_GT(Trial::stop_count, 0);
}

TEST(AllocationFailureTest, JoinAndLeaveNeitherCrashNorHang) { fail_each_allocation(true); }

// The constructor waits for the first step of the thread that it starts.
TEST(AllocationFailureTest, PriorityBoosterStartsOrThrows) {
  const auto group = std::make_shared<posix::ThreadGroup>();
  const posix::ThreadGroup::Scope scope(group.get());
  is_persistent = false;
  std::int64_t failure_index = 0;
  int exception_count = 0;
  do {
    countdown = ++failure_index;
    is_armed = true;
    try {
      const posix::PriorityBooster booster(*group);
    } catch (const std::bad_alloc&) {
      ++exception_count;
    }
    is_armed = false;
  } while (countdown <= 0);
  EXPECT_GT(exception_count, 0);
  EXPECT_EQ(exception_count, failure_index - 1);
}

}  // namespace
}  // namespace interlock
