#include "device/local_fence.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "device/device_file.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::device {
namespace {

class LocalFenceTest : public testing::Test {
 protected:
  LocalFenceTest() {
    config_.disk = {.backend = DiskBackend::local, .device_file = directory_.get_path() / "disk"};
    EXPECT_TRUE(format_device_file(config_).is_ok());
  }

  // Returns a child that has stopped between its check of the fence table and its write.
  pid_t start_paused_writer(MemberId member) const {
    const posix::FileDescriptor file = *open_device_file(config_);
    const pid_t writer = ::fork();
    if (writer == 0) {
      LocalFence::set_writer_lock(file.get(), member, true);
      ::raise(SIGSTOP);
      ::_exit(0);
    }
    EXPECT_EQ(::waitpid(writer, nullptr, WUNTRACED), writer);
    return writer;
  }

  // Repeats the fence after an error, as membership does.
  bool run_fence(MemberId target, int attempt_count) const {
    std::promise<bool> result;
    LocalFence fence(*open_device_file(config_));
    fence.fence_writer(target, [&](const Status& status) { result.set_value(status.is_ok()); });
    return result.get_future().get() || (attempt_count > 1 && run_fence(target, attempt_count - 1));
  }

  posix::TemporaryDirectory directory_;
  ClusterConfig config_{.cluster_id = "rail"};
};

TEST_F(LocalFenceTest, KillsOnlyPausedWriterOfFencedIncarnation) {
  const pid_t victim = start_paused_writer(make_member_id(1, 4));
  const std::array others{start_paused_writer(make_member_id(1, 6)),
                          start_paused_writer(make_member_id(2, 4))};
  EXPECT_TRUE(run_fence(make_member_id(1, 5), 20));
  ::kill(victim, SIGCONT);
  int status = 0;
  EXPECT_EQ(::waitpid(victim, &status, 0), victim);
  EXPECT_TRUE(WIFSIGNALED(status));
  for (const pid_t other : others) {
    ::kill(other, SIGCONT);
    EXPECT_EQ(::waitpid(other, &status, 0), other);
    EXPECT_TRUE(WIFEXITED(status));
  }
}

TEST_F(LocalFenceTest, FailsWhileOwnProcessIsInsideWrite) {
  const posix::FileDescriptor file = *open_device_file(config_);
  const MemberId member = make_member_id(0, 1);
  ASSERT_EQ(LocalFence::set_writer_lock(file.get(), member, true), 0);
  EXPECT_FALSE(run_fence(member, 1));
  ASSERT_EQ(LocalFence::set_writer_lock(file.get(), member, false), 0);
  EXPECT_TRUE(run_fence(member, 1));
}

}  // namespace
}  // namespace interlock::device
