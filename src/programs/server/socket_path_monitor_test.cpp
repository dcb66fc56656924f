#include "server/socket_path_monitor.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>

#include "posix/clock.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::server {
namespace {

class SocketPathMonitorTest : public testing::Test {
 protected:
  posix::FileDescriptor bind_socket() const {
    sockaddr_un address{.sun_family = AF_UNIX};
    path_.native().copy(address.sun_path, sizeof(address.sun_path) - 1);
    posix::FileDescriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
    return socket;
  }

  posix::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "node.sock";
};

TEST_F(SocketPathMonitorTest, IgnoresOtherFiles) {
  const MonotonicTime start_time = posix::read_boot_clock();
  SocketPathMonitor monitor(path_);
  const MonotonicTime end_time = posix::read_boot_clock();
  std::ofstream(directory_.get_path() / "other.sock") << "content";
  const std::optional<MonotonicTime> time = monitor.take_unused_since_time();
  EXPECT_GE(time, start_time);
  EXPECT_LE(time, end_time);
  EXPECT_FALSE(monitor.take_unused_since_time());
}

TEST_F(SocketPathMonitorTest, IgnoresSocketFileOfCrashedRun) {
  EXPECT_EQ(::listen(bind_socket().get(), 1), 0);
  EXPECT_TRUE(SocketPathMonitor(path_).take_unused_since_time());
}

TEST_F(SocketPathMonitorTest, DetectsRunThatListensAtTheStart) {
  posix::FileDescriptor socket = bind_socket();
  ASSERT_EQ(::listen(socket.get(), 1), 0);
  SocketPathMonitor monitor(path_);
  pollfd request{socket.get(), POLLIN};
  EXPECT_EQ(::poll(&request, 1, 0), 0) << "the probe has connected";
  socket = {};
  EXPECT_FALSE(monitor.take_unused_since_time());
}

TEST_F(SocketPathMonitorTest, DetectsRunBetweenBindAndListen) {
  const posix::FileDescriptor socket = bind_socket();
  SocketPathMonitor monitor(path_);
  ASSERT_EQ(::listen(socket.get(), 1), 0);
  EXPECT_FALSE(monitor.take_unused_since_time());
}

TEST_F(SocketPathMonitorTest, DetectsRunThatStartsAndStopsMeanwhile) {
  SocketPathMonitor monitor(path_);
  bind_socket();
  std::filesystem::remove(path_);
  EXPECT_FALSE(monitor.take_unused_since_time());
}

TEST_F(SocketPathMonitorTest, ReportsNothingForMissingOrReplacedDirectory) {
  const std::filesystem::path run_directory = directory_.get_path() / "run";
  EXPECT_FALSE(SocketPathMonitor(run_directory / "node.sock").take_unused_since_time());
  create_directory(run_directory);
  SocketPathMonitor monitor(run_directory / "node.sock");
  remove(run_directory);
  create_directory(run_directory);
  EXPECT_FALSE(monitor.take_unused_since_time());
}

}  // namespace
}  // namespace interlock::server
