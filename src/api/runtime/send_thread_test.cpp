// Each send and wake-up takes place, whether the send thread sleeps, runs or stops.
#include "runtime/send_thread.hpp"

#include <gtest/gtest.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include "runtime/packet_hold.hpp"
#include "runtime/testing/cluster_fixture.hpp"
#include "session/completion_ring.hpp"
#include "transport/testing/transport_fixture.hpp"

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

// A thread that sleeps in the kernel once the constructor returns.
class Sleeper {
 public:
  Sleeper() {
    // Requeueing a futex to itself returns the number of its waiters.
    EXPECT_TRUE(wait_until(
        [this] { return syscall(SYS_futex, &word_, FUTEX_REQUEUE, 0, 1, &word_) == 1; }));
  }

  std::uintptr_t get_address() const { return word_.get_address(); }
  bool wait_for_wakeup() { return sleep_.wait_for(kTestTimeout) == std::future_status::ready; }

 private:
  WaitWord word_{WaitState::futex};
  std::future<void> sleep_ =
      std::async(std::launch::async, [this] { word_.wait(2 * kTestTimeout); });
};

class SendThreadTest : public testing::Test {
 protected:
  transport::ReadAhead read_ahead_;
  transport::SendQueue queue_;
  SendThread thread_{queue_, read_ahead_, 33};
  MonotonicTime now_;
};

TEST_F(SendThreadTest, CallerWakesWhileThreadSleeps) {
  Sleeper sleeper;
  thread_.wake_futex(sleeper.get_address());
  thread_.record_direct_calls(now_, now_);
  EXPECT_FALSE(thread_.run_next_call());
  EXPECT_TRUE(sleeper.wait_for_wakeup());
}

TEST_F(SendThreadTest, WakerPoolTakesOverBacklog) {
  std::array<Sleeper, 2 * WakerPool::kBacklogPerThread> sleepers;
  for (const Sleeper& sleeper : sleepers) {
    thread_.wake_futex(sleeper.get_address());
  }
  thread_.record_direct_calls(now_, now_);
  for (Sleeper& sleeper : sleepers) {
    EXPECT_TRUE(sleeper.wait_for_wakeup());
  }
}

// An open queue with a sleeping thread is what the engine sees of a preempted thread.
TEST_F(SendThreadTest, EngineMakesCallsOfPreemptedThread) {
  queue_.open();
  const std::array<std::function<void()>, 3> engine_steps{
      [this] { EXPECT_TRUE(thread_.run_next_call()); },
      [this] { thread_.record_direct_calls(now_ + 1s, now_ + 1s); }, [this] { thread_.stop(); }};
  for (const std::function<void()>& run_step : engine_steps) {
    Sleeper sleeper;
    thread_.wake_futex(sleeper.get_address());
    run_step();
    EXPECT_TRUE(sleeper.wait_for_wakeup());
  }
}

TEST(PacketHoldTest, NeedsSaturationAndPacketsOfHighPriority) {
  // A packet takes 10 µs, so 1,600 submissions would fill 16 ms.
  const auto choose_hold_time = [](std::uint32_t submission_count,
                                   std::uint32_t high_priority_packet_count) {
    return choose_packet_hold_time(
        {submission_count, /*packet_count=*/900, high_priority_packet_count}, 9ms, 16ms);
  };
  EXPECT_EQ(choose_hold_time(1700, 300), kPacketHoldTime);
  EXPECT_EQ(choose_hold_time(1500, 300), Duration());
  EXPECT_EQ(choose_hold_time(1700, 200), Duration());
}

using SendThreadStreamTest = transport::TransportFixture;

// The thread starts and stops as it finds a free core, and the result must not depend on that.
TEST_F(SendThreadStreamTest, DeliversEveryByteUnderLoad) {
  start_endpoints();
  exchange_messages();
  transport::ReadAhead read_ahead;
  SendThread thread(client_.send_queue, read_ahead, 1);
  MonotonicTime now;
  for (int index = 0; index < 20'000; ++index, now += 1s) {
    send_payload(client_, std::to_string(index));
    thread.record_direct_calls(now, now + 1s);
  }
  thread.stop();
  EXPECT_FALSE(client_.send_queue.is_open());
  expect_delivery();
}

}  // namespace
}  // namespace interlock::detail
