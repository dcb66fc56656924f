#include <gtest/gtest.h>

#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "lock/testing/queue_test_driver.hpp"

namespace interlock {
namespace {

std::string describe_notices(QueueTestDriver& driver) {
  std::vector<std::string> notices;
  for (const auto& [number, mode] : driver.take_notices()) {
    notices.push_back(fmt::format("{}:{}", number, get_mode_name(mode)));
  }
  return fmt::format("notices=[{}]", fmt::join(notices, " "));
}

// Commands: request|try|force N MODE, cancel|release N, restore N HELD REQUESTED SEQUENCE ("-" for
// no mode), resume. A line that starts with "granted=" or "notices=" is an expectation.
void verify_queue_script(QueueTestDriver& driver, const std::string& script) {
  std::istringstream lines(script);
  for (std::string line; std::getline(lines, line);) {
    boost::trim(line);
    std::string command;
    int number = 0;
    std::string first_mode;
    std::string second_mode;
    std::uint64_t sequence = 0;
    std::istringstream(line) >> command >> number >> first_mode >> second_mode >> sequence;
    if (command == "request" || command == "try") {
      driver.request_mode(number, parse_mode(first_mode).value(), command == "try");
    } else if (command == "force") {
      driver.force_held_mode(number, parse_mode(first_mode).value());
    } else if (command == "cancel") {
      driver.cancel_request(number);
    } else if (command == "release") {
      driver.release_lock(number);
    } else if (command == "restore") {
      driver.restore_lock(number, parse_mode(first_mode), parse_mode(second_mode), sequence);
    } else if (command == "resume") {
      driver.resume_granting();
    } else if (line.starts_with("notices=")) {
      ASSERT_EQ(describe_notices(driver), line);
    } else if (!line.empty()) {
      ASSERT_EQ(driver.describe_queues(), line);
    }
  }
}

void verify_queue_script(const std::string& script) {
  QueueTestDriver driver;
  verify_queue_script(driver, script);
}

TEST(LockQueuesTest, GrantsConversionBeforeEarlierWaiter) {
  verify_queue_script(R"(
    request 1 NL
    request 2 EX
    request 3 PR
    request 1 EX
    granted=[2:EX] converting=[1:NL->EX] waiting=[3:PR]
    release 2
    granted=[1:EX] converting=[] waiting=[3:PR]
  )");
}

TEST(LockQueuesTest, QueuesCompatibleRequestBehindWaiter) {
  verify_queue_script(R"(
    request 1 CW
    request 2 EX
    request 3 CR
    try 4 CW
    request 5 NL
    granted=[1:CW 5:NL] converting=[] waiting=[2:EX 3:CR]
    cancel 2
    granted=[1:CW 3:CR 5:NL] converting=[] waiting=[]
  )");
}

TEST(LockQueuesTest, GrantsRequestThatConflictsWithNothingOnlyOnArrival) {
  verify_queue_script(R"(
    request 1 PR
    request 2 CW
    request 3 CR
    request 4 EX
    request 5 CR
    cancel 4
    try 6 CR
    granted=[1:PR 3:CR 6:CR] converting=[] waiting=[2:CW 5:CR]
  )");
}

TEST(LockQueuesTest, QueuesCompatibleConversionBehindConversion) {
  verify_queue_script(R"(
    request 1 PR
    request 2 PR
    request 3 NL
    request 1 EX
    request 3 CR
    granted=[2:PR] converting=[1:PR->EX 3:NL->CR] waiting=[]
    cancel 1
    granted=[1:PR 2:PR 3:CR] converting=[] waiting=[]
  )");
}

// A recovery handler may adopt CW beside an orphan in PR whose release reached no survivor.
TEST(LockQueuesTest, ConvertsBesideHolderThatConflictsWithOldMode) {
  verify_queue_script(R"(
    request 1 CW
    force 2 PR
    request 1 PR
    granted=[1:PR 2:PR] converting=[] waiting=[]
  )");
}

TEST(LockQueuesTest, GrantsDownConversionPastQueue) {
  verify_queue_script(R"(
    request 1 EX
    request 2 NL
    request 2 PR
    request 3 PR
    request 4 EX
    request 1 PR
    granted=[1:PR 2:PR 3:PR] converting=[] waiting=[4:EX]
  )");
}

TEST(LockQueuesTest, ConvertsBetweenIncomparableModesThroughPw) {
  QueueTestDriver driver;
  verify_queue_script(driver, R"(
    request 1 PR
    request 2 CW
    request 1 CW
    granted=[1:CW 2:CW] converting=[] waiting=[]
    notices=[1:CW]
  )");
  EXPECT_EQ(driver.get_provisional_grant_count(), 1);
}

TEST(LockQueuesTest, NotifiesOncePerStrongerMode) {
  verify_queue_script(R"(
    request 1 EX
    request 2 PR
    request 3 PR
    request 4 CR
    notices=[1:PR]
    request 5 CW
    request 6 EX
    request 7 PW
    notices=[1:CW 1:EX]
    release 1
    notices=[2:EX 3:EX 4:EX]
  )");
}

TEST(LockQueuesTest, NotifiesConverterOnlyOfOtherRequests) {
  QueueTestDriver driver;
  verify_queue_script(driver, R"(
    request 1 PR
    request 2 PR
    request 1 EX
    notices=[2:EX]
  )");
  EXPECT_EQ(driver.get_conversion_deadlock_count(), 0);
  verify_queue_script(driver, R"(
    request 2 EX
    notices=[1:EX]
  )");
  EXPECT_EQ(driver.get_conversion_deadlock_count(), 1);
}

TEST(LockQueuesTest, NotifiesHoldersThatEarlierRequestsHaveOmitted) {
  verify_queue_script(R"(
    request 1 PR
    request 2 PR
    request 3 PR
    request 2 PW
    notices=[1:PW 3:PW]
    cancel 2
    request 4 PR
    request 5 CW
    notices=[2:CW 4:CW]
    cancel 5
    request 1 CR
    request 1 PR
    request 5 PW
    notices=[2:PW 4:PW 1:PW]
    request 6 EX
    notices=[3:EX 2:EX 4:EX 1:EX]
  )");
}

TEST(LockQueuesTest, ReportsDeadlockThatOnlyQueueOrderShows) {
  QueueTestDriver driver;
  verify_queue_script(driver, R"(
    request 1 NL
    request 2 PR
    request 1 EX
    request 2 EX
    granted=[] converting=[1:NL->EX 2:PR->EX] waiting=[]
  )");
  EXPECT_EQ(driver.get_conversion_deadlock_count(), 1);
}

TEST(LockQueuesTest, SortsRestoredRequestsBySequence) {
  verify_queue_script(R"(
    restore 5 - EX 90
    restore 2 NL EX 80
    restore 4 - PR 60
    restore 1 PR EX 70
    restore 3 PR - 0
    resume
    request 6 CR
    granted=[3:PR] converting=[1:PR->EX 2:NL->EX] waiting=[4:PR 5:EX 6:CR]
    notices=[1:EX 3:EX]
    release 3
    release 1
    release 2
    granted=[4:PR] converting=[] waiting=[5:EX 6:CR]
  )");
}

}  // namespace
}  // namespace interlock
