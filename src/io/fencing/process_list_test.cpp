#include "fencing/process_list.hpp"

#include <gmock/gmock.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "posix/files.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::fencing {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class ProcessListTest : public testing::Test {
 protected:
  void add_process(pid_t process_id) {
    ASSERT_TRUE(ProcessList(file_).add_process(process_id).is_ok());
  }
  std::vector<pid_t> find_processes() { return ProcessList(file_).find_running_processes(); }
  std::string read_text() { return *posix::read_file(file_, 1 << 20); }
  void write_text(const std::string& text) { std::ofstream(file_) << text; }

  posix::TemporaryDirectory directory_;
  std::filesystem::path file_ = directory_.get_path() / "node-0.processes";
};

TEST_F(ProcessListTest, ListsProcessUntilItIsZombie) {
  const pid_t child = ::fork();
  if (child == 0) {
    ::_exit(::pause());
  }
  ASSERT_GT(child, 0);
  add_process(child);
  EXPECT_THAT(find_processes(), ElementsAre(child));
  ::kill(child, SIGKILL);
  siginfo_t information{};
  ::waitid(P_PID, child, &information, WEXITED | WNOWAIT);
  EXPECT_THAT(find_processes(), IsEmpty());
  ::waitpid(child, nullptr, 0);
}

TEST_F(ProcessListTest, IgnoresReusedProcessId) {
  add_process(::getpid());
  std::string text = read_text();
  write_text(text.insert(text.size() - 1, "1"));  // Changes the start time.
  EXPECT_THAT(find_processes(), IsEmpty());
}

TEST_F(ProcessListTest, IgnoresProcessesOfEarlierBoot) {
  add_process(::getpid());
  write_text("x" + read_text().substr(1));
  EXPECT_THAT(find_processes(), IsEmpty());
}

TEST_F(ProcessListTest, KeepsInvisibleProcessUntilCleared) {
  add_process(0);
  EXPECT_THAT(find_processes(), ElementsAre(0));
  EXPECT_TRUE(ProcessList(file_).clear().is_ok());
  EXPECT_THAT(find_processes(), IsEmpty());
}

TEST_F(ProcessListTest, SharesFileWithSecondStartOfNode) {
  ProcessList first(file_);
  ProcessList second(file_);
  ASSERT_TRUE(first.add_process(::getpid()).is_ok());
  EXPECT_THAT(second.find_running_processes(), ElementsAre(::getpid()));
  ASSERT_TRUE(second.clear().is_ok());
  EXPECT_THAT(find_processes(), ElementsAre(::getpid()));
}

TEST_F(ProcessListTest, RefusesAndKeepsFileWithInvalidLine) {
  add_process(::getpid());
  std::string text = read_text();
  write_text(text.insert(text.find('\n') + 1, "invalid\n"));
  EXPECT_THROW(find_processes(), std::runtime_error);
  EXPECT_EQ(read_text(), text);
}

TEST_F(ProcessListTest, DropsEndedProcessesFromFile) {
  constexpr pid_t kFirstUnusedId = 5'000'000;  // Above the kernel's PID_MAX_LIMIT.
  ProcessList list(file_);
  ASSERT_TRUE(list.add_process(::getpid()).is_ok());
  for (pid_t index = 0; index < 2000; ++index) {
    ASSERT_TRUE(list.add_process(kFirstUnusedId + index).is_ok());
  }
  EXPECT_LT(read_text().size(), 8000);
  EXPECT_THAT(find_processes(), ElementsAre(::getpid()));
}

}  // namespace
}  // namespace interlock::fencing
