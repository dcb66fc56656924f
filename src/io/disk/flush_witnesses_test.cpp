#include "disk/flush_witnesses.hpp"

#include <gtest/gtest.h>

#include <future>

namespace interlock::disk {
namespace {

using namespace std::chrono_literals;

class FlushWitnessesTest : public testing::Test {
 protected:
  static constexpr MemberId kWriter = make_member_id(0, 1);
  static constexpr MemberId kWitness = make_member_id(1, 2);

  std::future<void> start_flush(std::uint64_t flush_count) {
    return std::async(std::launch::async, [this, flush_count] {
      witnesses_.wait_for_acknowledgement(kWriter, flush_count);
    });
  }

  FlushWitnesses witnesses_{60s};
};

TEST_F(FlushWitnessesTest, FlushWaitsUntilAnotherNodeHasItsCount) {
  witnesses_.wait_for_flush(kWitness, 0);
  const std::future<void> flush = start_flush(2);
  witnesses_.wait_for_flush(kWriter, 2);
  witnesses_.wait_for_flush(kWitness, 1);
  EXPECT_EQ(flush.wait_for(10ms), std::future_status::timeout);
  witnesses_.wait_for_flush(kWitness, 2);
  EXPECT_EQ(flush.wait_for(30s), std::future_status::ready);
}

TEST_F(FlushWitnessesTest, FlushDoesNotWaitForFencedMember) {
  witnesses_.wait_for_flush(kWitness, 0);
  witnesses_.remove_member(kWitness);
  EXPECT_EQ(start_flush(1).wait_for(30s), std::future_status::ready);
}

}  // namespace
}  // namespace interlock::disk
