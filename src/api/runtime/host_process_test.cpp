// Conditions of the host: a suspend, a shared core, and a standard error that nobody reads.
#include <dlfcn.h>
#include <fcntl.h>

#include <atomic>
#include <csignal>

#include "posix/file_descriptor.hpp"
#include "posix/testing/busy_core.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/heap_trimmer.hpp"
#include "runtime/runtime.hpp"
#include "runtime/testing/attachment.hpp"

namespace {

std::atomic<int> suspended_seconds = 0;
thread_local int heap_trim_count = 0;

}  // namespace

extern "C" int malloc_trim(std::size_t /*pad*/) noexcept { return ++heap_trim_count; }

// A suspend advances CLOCK_BOOTTIME and not CLOCK_MONOTONIC.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto read_time =
      reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
  const int result = read_time(clock, time);
  if (clock == CLOCK_BOOTTIME) {
    time->tv_sec += suspended_seconds.load(std::memory_order_relaxed);
  }
  return result;
}

namespace interlock {
namespace {

using HostProcessTest = JoinedClusterFixture;

TEST_F(HostProcessTest, LeaseExpiresDuringSuspend) {
  ASSERT_TRUE(wait_until([this] { return nodes_[0].is_lease_valid(); }));
  disk_.value().send_signal(SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(50));  // The signal is asynchronous.
  suspended_seconds += 2;
  EXPECT_FALSE(nodes_[0].is_lease_valid());
  disk_.value().send_signal(SIGCONT);
  acquire_lock(0, "row");
}

TEST_F(HostProcessTest, NobodySpinsWhileEngineSharesItsCore) {
  const detail::Client& client = detail::HandleAccess::get_client(nodes_[0]);
  const auto is_spinning = [&] {
    for (int count = 0; count < 16; ++count) {
      acquire_lock(0, "@1/row");
    }
    return client.spin_until(kNever, [] { return true; });
  };
  const auto run_on_engine = [&](const std::function<void()>& function) {
    EXPECT_TRUE(detail::HandleAccess::get_runtime(nodes_[0]).run_on_engine_thread(
        [&](detail::EngineLoop&) { function(); }));
  };
  const posix::BusyCore core(2);
  run_on_engine([&] { core.add_thread(0); });
  EXPECT_TRUE(wait_until([&] {
    // A boost ends the spinning too.
    bool is_boosted = false;
    const bool has_stopped = !is_spinning();
    run_on_engine([&] { is_boosted = posix::ThreadGroup::is_thread_boosted(); });
    return has_stopped && !is_boosted;
  }));
}

// Returns the number of trims before each poll of a HeapTrimmer that sees two rebuilds.
std::vector<int> record_trim_counts(std::size_t max_resident_size) {
  const std::vector<std::uint64_t> rebuild_counts{0, 1, 1, 1, 1, 2, 2};
  std::vector<int> trim_counts;
  std::promise<void> last_poll;
  const detail::HeapTrimmer trimmer(
      [&] {
        if (trim_counts.size() < rebuild_counts.size()) {
          trim_counts.push_back(heap_trim_count);
          if (trim_counts.size() == rebuild_counts.size()) {
            last_poll.set_value();
          }
        }
        return rebuild_counts[trim_counts.size() - 1];
      },
      std::chrono::milliseconds(1), max_resident_size);
  last_poll.get_future().wait();
  return trim_counts;
}

TEST(HeapTrimmerTest, TrimsOnlyAfterRebuilds) {
  EXPECT_EQ(record_trim_counts(SIZE_MAX), std::vector({0, 0, 1, 2, 2, 2, 3}));
}

TEST(HeapTrimmerTest, DoesNotTrimAboveMaxResidentSize) {
  EXPECT_EQ(record_trim_counts(4096), std::vector(7, 0));
}

TEST_F(HostProcessTest, NoCallIsCancellationPoint) {
  const auto run_calls = [](Node node) {
    CompletionQueue queue = get_value(node.create_queue());
    Transaction transaction = get_value(node.begin_transaction());
    const Lock holder = get_value(node.acquire("row", Mode::EX));
    EXPECT_CODE(transaction.acquire("row", Mode::EX, {.timeout = std::chrono::milliseconds(20)}),
                timeout);
    EXPECT_OK(node.write_disk(0, std::vector<std::byte>(1 << 20)));
    EXPECT_GE(queue.get_file_descriptor(), 0);
    Event event;
    EXPECT_EQ(queue.poll({&event, 1}, std::chrono::milliseconds(20)), 0);
    queue.wake();
    EXPECT_EQ(node.get_status().state, NodeState::member);
  };
  nodes_.pop_back();
  Node attached_node = attach_to_node(nodes_[0]);
  int final_state = -1;
  std::thread([&] {
    pthread_cancel(pthread_self());
    run_calls(std::move(attached_node));
    run_calls(get_value(Node::open(config_file_, 2)));
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &final_state);
  }).join();
  EXPECT_EQ(final_state, PTHREAD_CANCEL_ENABLE);
}

TEST_F(HostProcessTest, FileSizeLimitBoundsAttachedProcessWithoutSignal) {
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const rlimit limit{16 * detail::kBlockSize, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
  Node node = attach_to_node(nodes_[0]);
  EXPECT_CODE(node.write_disk(0, std::vector<std::byte>(2 * limit.rlim_cur)), io_error);
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original_limit), 0);
  std::vector<CompletionQueue> queues;
  while (queues.size() < 14) {  // The header and this thread's session take two blocks.
    queues.push_back(get_value(node.create_queue()));
  }
  EXPECT_THROW(static_cast<void>(node.create_queue()), std::bad_alloc);
  EXPECT_OK(queues.back().request_lock(nullptr, "row", Mode::EX, {}, nullptr));
  EXPECT_EQ(take_event(queues.back()).type, EventType::granted);
}

TEST_F(HostProcessTest, ClosedStandardDescriptorIsNotReused) {
  const posix::FileDescriptor original_input(dup(STDIN_FILENO));
  nodes_.clear();  // Their threads could take the number first.
  const ChildProcess confirmation = get_value(start_image_confirmation(config_file_));
  close(STDIN_FILENO);
  nodes_.push_back(get_value(Node::open(config_file_, 2)));
  EXPECT_EQ(std::filesystem::read_symlink("/proc/self/fd/0"), "/dev/null");
  dup2(original_input.get(), STDIN_FILENO);
}

TEST_F(HostProcessTest, NodeRejoinsWhileLogPipeIsFull) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe2(descriptors.data(), O_CLOEXEC), 0);
  posix::FileDescriptor read_end(descriptors[0]);
  const posix::FileDescriptor write_end(descriptors[1]);
  const std::string filler(fcntl(write_end.get(), F_GETPIPE_SZ), '\n');
  ASSERT_EQ(write(write_end.get(), filler.data(), filler.size()), filler.size());
  const posix::FileDescriptor original_output(dup(STDERR_FILENO));
  dup2(write_end.get(), STDERR_FILENO);

  auto rejoin = std::async(std::launch::async, [this] {
    nodes_.pop_back();
    nodes_.push_back(get_value(Node::open(config_file_, 2)));
    acquire_lock(2, "row");
  });
  EXPECT_EQ(rejoin.wait_for(kTestTimeout / 3), std::future_status::ready);
  dup2(original_output.get(), STDERR_FILENO);
  read_end = posix::FileDescriptor();
  rejoin.get();
}

}  // namespace
}  // namespace interlock
