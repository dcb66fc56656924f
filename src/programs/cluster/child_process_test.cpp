#include "cluster/child_process.hpp"

#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeout = 60s;

ChildProcess spawn_sleep() { return *ChildProcess::spawn({{"/bin/sleep", "600"}}); }

TEST(ChildProcessTest, ReportsExitStatusAndLastLogLine) {
  const posix::TemporaryDirectory directory;
  const std::filesystem::path log_file = directory.get_path() / "child.log";
  ChildProcess child =
      *ChildProcess::spawn({{"/bin/sh", "-c", "echo first; echo last >&2; exit 3"}, log_file});
  EXPECT_EQ(child.wait_for_exit(kTimeout), 3);
  EXPECT_EQ(describe_exit("sh", 3, log_file),
            "sh exited with status 3; " + log_file.native() + " ends with: last");
}

TEST(ChildProcessTest, NamesMissingProgram) {
  EXPECT_THAT(ChildProcess::spawn({{"/missing/program"}}).get_status().get_message(),
              testing::HasSubstr("cannot execute /missing/program"));
}

TEST(ChildProcessTest, OutlivesThreadThatSpawnedIt) {
  ChildProcess child = std::async(std::launch::async, spawn_sleep).get();
  EXPECT_EQ(child.wait_for_exit(100ms), std::nullopt);
  EXPECT_EQ(child.stop(kTimeout), 128 + SIGTERM);
}

TEST(ChildProcessTest, StopsPausedChild) {
  ChildProcess child = spawn_sleep();
  child.send_signal(SIGSTOP);
  EXPECT_EQ(child.stop(kTimeout), 128 + SIGTERM);
}

TEST(ChildProcessTest, KillsAndReapsChildOnDestruction) {
  const pid_t pid = spawn_sleep().get_pid();
  EXPECT_FALSE(std::filesystem::exists("/proc/" + std::to_string(pid)));
}

}  // namespace
}  // namespace interlock
