#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include <random>

#include "disk/flush_witnesses.hpp"
#include "disk/image_metadata.hpp"
#include "testing/holding_proxy.hpp"
#include "testing/service_fixture.hpp"

namespace interlock::disk {
namespace {

using namespace std::chrono_literals;

class DataClientTest : public ServiceFixture {
 protected:
  // Returns whether a write and a read of kVictim succeed after its fence.
  bool can_access_after_fence() {
    EXPECT_EQ(client_.write_text(0, "before"), StatusCode::ok);
    EXPECT_EQ(control_.fence_member(kVictim), ControlOutcome::ok);
    const bool can_write = client_.write_text(0, "after!") != StatusCode::fenced;
    EXPECT_EQ(client_.read_text(0, 6), can_write ? "after!" : "fenced");
    EXPECT_EQ(TestDataClient(config_, kObserver).read_text(0, 6), can_write ? "after!" : "before");
    return can_write;
  }

  TestControlClient control_{config_};
  TestDataClient client_{config_, kVictim};
};

TEST_F(DataClientTest, TransfersUnalignedRangeLargerThanNbdLimit) {
  std::string bytes((64 << 20) + 12345, '\0');
  std::minstd_rand random(1);
  for (std::size_t index = 0; index < bytes.size(); index += 509) {
    bytes[index] = static_cast<char>(random());
  }
  EXPECT_EQ(client_.write_text(4097, bytes, false), StatusCode::ok);
  EXPECT_TRUE(client_.read_text(4096, bytes.size() + 2) == '\0' + bytes + '\0');
}

// A write to a sealed file fails with EPERM, which is also the NBD error of a fenced incarnation.
TEST_F(DataClientTest, ReportsReadOnlyImageAsIoErrorAndNotAsFence) {
  kill_service();
  const posix::FileDescriptor image(::memfd_create("image", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  remove_service_files();
  std::filesystem::create_symlink(fmt::format("/proc/{}/fd/{}", ::getpid(), image.get()),
                                  config_.disk.image_file);
  start_service();
  ASSERT_EQ(client_.write_text(0, "before"), StatusCode::ok);

  ASSERT_EQ(::fcntl(image.get(), F_ADD_SEALS, F_SEAL_WRITE), 0);
  EXPECT_EQ(client_.write_text(0, "after!"), StatusCode::io_error);
  EXPECT_EQ(client_.read_text(0, 6), "before");
}

TEST_F(DataClientTest, ChecksRangeAndObserverAccess) {
  const std::uint64_t size = config_.disk.size;
  EXPECT_EQ(client_.write_text(size - 1, "x"), StatusCode::ok);
  EXPECT_EQ(client_.write_text(size, ""), StatusCode::ok);
  EXPECT_EQ(client_.write_text(size - 1, "xy"), StatusCode::invalid_argument);
  EXPECT_EQ(client_.read_text(UINT64_MAX, 2), "invalid_argument");
  TestDataClient observer(config_, kObserver);
  EXPECT_EQ(observer.write_text(0, "x"), StatusCode::invalid_argument);
  EXPECT_EQ(observer.read_text(size - 1, 1), "x");
}

TEST_F(DataClientTest, RefusesFencedIncarnationAlsoAfterRestart) {
  EXPECT_FALSE(can_access_after_fence());
  kill_service();
  start_service();
  EXPECT_EQ(client_.write_text(0, "after!"), StatusCode::fenced);
  EXPECT_EQ(client_.read_text(0, 6), "fenced");
  EXPECT_EQ(client_.flush_writes(), StatusCode::fenced);
  EXPECT_EQ(TestDataClient(config_, make_member_id(1, 6)).read_text(0, 6), "before");
}

TEST_F(DataClientTest, DetectsMissingFenceOfUnfencedBuild) {
  kill_service();
  service_ =
      *ChildProcess::spawn({{get_interlock_program().parent_path() / "../unfenced/bin/interlock",
                             "disk", "--config", get_config_file(directory_.get_path())}});
  EXPECT_TRUE(can_access_after_fence());
}

TEST_F(DataClientTest, CompletesConcurrentDurableWritesAcrossRestarts) {
  constexpr std::size_t kWritesPerRound = 1000;
  std::string expected;
  std::vector<std::future<Status>> results;
  for (int round = 0; round < 3; ++round) {
    for (std::size_t count = 0; count < kWritesPerRound; ++count) {
      const std::string text = std::to_string(expected.size()) + ",";
      results.push_back(client_.start_write(expected.size(), text));
      expected += text;
    }
    results[round * kWritesPerRound].wait();
    kill_service();
    start_service();
  }
  for (auto& result : results) {
    ASSERT_TRUE(wait_for_value(std::move(result)).is_ok());
  }
  EXPECT_EQ(client_.read_text(0, expected.size()), expected);
}

TEST_F(DataClientTest, FlushesWritesFromBeforeRestart) {
  EXPECT_EQ(client_.write_text(0, "cached", false), StatusCode::ok);
  ASSERT_EQ(get_service().stop(60s), 0);
  start_service();
  EXPECT_EQ(client_.flush_writes(), StatusCode::ok);
}

// The page cache outlives the service process, but the report of a writeback error does not.
TEST_F(DataClientTest, KeepsButDoesNotConfirmWritesOfKilledService) {
  EXPECT_EQ(client_.write_text(0, "cached", false), StatusCode::ok);
  kill_service();
  start_service();
  EXPECT_EQ(client_.flush_writes(), StatusCode::io_error);
  EXPECT_EQ(client_.read_text(0, 6), "cached");
}

TEST_F(DataClientTest, ExcludesWriteThatArrivesAfterItsRetry) {
  HoldingProxy proxy(config_.disk.address.port);
  ClusterConfig proxied_config = config_;
  proxied_config.disk.address = proxy.get_address();
  TestDataClient first_writer(proxied_config, kSurvivor);
  ASSERT_EQ(first_writer.write_text(0, "0"), StatusCode::ok);

  proxy.hold_connections();
  ASSERT_EQ(first_writer.write_text(0, "1"), StatusCode::ok);
  ASSERT_EQ(client_.write_text(0, "2"), StatusCode::ok);
  const std::size_t closed_count = proxy.get_closed_count();
  proxy.release_connections();
  for (int count = 0; proxy.get_closed_count() == closed_count; ++count) {
    ASSERT_LT(count, 60'000) << "the service did not close the held connection";
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(client_.read_text(0, 1), "2");
}

// RLIMIT_FSIZE makes the data area unwritable beyond 1 MiB, and needs no privilege.
TEST_F(DataClientTest, ReportsFullDiskWhileMembershipWorks) {
  constexpr std::uint64_t kWritableSize = 1 << 20;
  const rlimit limit{kDataOffset + kWritableSize, kDataOffset + kWritableSize};
  ASSERT_EQ(::prlimit(get_service().get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  const Status status = wait_for_value(client_.start_write(kWritableSize, "full"));
  EXPECT_EQ(status.get_code(), StatusCode::io_error);
  EXPECT_THAT(status.get_message(), testing::HasSubstr("No space left"));
  EXPECT_EQ(control_.run_request(ControlOperation::swap_record, {.bytes = "record"}).outcome,
            ControlOutcome::ok);
  EXPECT_FALSE(can_access_after_fence());
}

// The writes wait for the connection, and so share commands.
TEST_F(DataClientTest, GivesEachBatchedWriteItsOwnStatus) {
  constexpr std::uint64_t kWritableSize = 1 << 20;
  constexpr std::size_t kWriteCount = 400;
  const rlimit limit{kDataOffset + kWritableSize, kDataOffset + kWritableSize};
  ASSERT_EQ(::prlimit(get_service().get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  pause_service();
  std::string expected;
  std::vector<std::future<Status>> results;
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    const bool is_writable = index % 37 != 5;
    results.push_back(
        client_.start_write(is_writable ? index : kWritableSize, "w", index % 2 == 0));
    expected += is_writable ? 'w' : '\0';
  }
  get_service().send_signal(SIGCONT);
  for (std::size_t index = 0; index < kWriteCount; ++index) {
    EXPECT_EQ(wait_for_value(std::move(results[index])).get_code(),
              expected[index] == 'w' ? StatusCode::ok : StatusCode::io_error)
        << "index=" << index;
  }
  EXPECT_EQ(client_.read_text(0, kWriteCount), expected);
}

// A witness stays one for 250 ms after its last answer, which a busy host may exceed.
TEST_F(DataClientTest, DurableWriteWaitsForWitness) {
  HoldingProxy proxy(config_.disk.address.port);
  ClusterConfig proxied_config = config_;
  proxied_config.disk.address = proxy.get_address();
  TestControlClient witness(proxied_config);
  Duration write_duration{};
  for (int count = 0; count < 20 && write_duration < FlushWitnesses::kDefaultResponseTimeout;
       ++count) {
    proxy.release_connections();
    ASSERT_EQ(witness.write_heartbeat(kSurvivor), ControlOutcome::ok);
    proxy.hold_connections();
    const MonotonicTime start_time = std::chrono::steady_clock::now();
    ASSERT_EQ(client_.write_text(0, "sold"), StatusCode::ok);
    write_duration = std::chrono::steady_clock::now() - start_time;
  }
  EXPECT_GE(write_duration, FlushWitnesses::kDefaultResponseTimeout);
}

TEST_F(DataClientTest, NeverWritesToReplacedImage) {
  std::future<Status> result;
  {
    TestDataClient client(config_, kSurvivor);
    ASSERT_EQ(client.write_text(0, "old"), StatusCode::ok);
    kill_service();
    remove_service_files();
    start_service();
    result = client.start_write(0, "new");
    EXPECT_EQ(result.wait_for(300ms), std::future_status::timeout);
  }
  EXPECT_EQ(wait_for_value(std::move(result)).get_code(), StatusCode::fenced);
  EXPECT_EQ(client_.read_text(0, 3), std::string(3, '\0'));
}

TEST_F(DataClientTest, BoundsOutstandingOperationsAndCompletesThemOnDestruction) {
  kill_service();
  std::size_t fenced_count = 0;
  const auto count_completion = [&](const Status& status) {
    fenced_count += status.get_code() == StatusCode::fenced ? 1 : 0;
  };
  {
    DiskDataClient client(config_, kSurvivor);
    for (std::size_t count = 0; count < DiskDataClient::kMaxOperationCount; ++count) {
      ASSERT_TRUE(client.flush(count_completion).is_ok());
    }
    EXPECT_EQ(client.flush(count_completion).get_code(), StatusCode::retryable);
  }
  EXPECT_EQ(fenced_count, DiskDataClient::kMaxOperationCount);
}

TEST_F(DataClientTest, ServiceStopsDespiteIdleConnection) {
  ASSERT_EQ(client_.write_text(0, "x"), StatusCode::ok);
  EXPECT_EQ(get_service().stop(60s), 0);
}

}  // namespace
}  // namespace interlock::disk
