#include "server/resp_writer.hpp"

#include <gtest/gtest.h>

#include <limits>
#include <string>

namespace interlock::server {
namespace {

std::string encode_integer(std::int64_t value) {
  RespWriter writer;
  writer.write_integer(value);
  return std::string(writer.get_buffer().get_bytes());
}

TEST(RespWriterTest, WritesNoIntegerThatADoubleRounds) {
  for (int shift = 0; shift < 63; ++shift) {
    for (const std::int64_t sign : {1, -1}) {
      for (const std::int64_t offset : {-1, 0, 1}) {
        const std::int64_t value = sign * ((std::int64_t{1} << shift) + offset);
        const std::string digits = std::to_string(value);
        const bool is_exact = sign * value < std::int64_t{1} << std::numeric_limits<double>::digits;
        EXPECT_EQ(
            encode_integer(value),
            (is_exact ? ":" : "$" + std::to_string(digits.size()) + "\r\n") + digits + "\r\n");
      }
    }
  }
  EXPECT_EQ(encode_integer(INT64_MIN), "$20\r\n-9223372036854775808\r\n");
}

TEST(RespWriterTest, AppliesThatLimitToLockIds) {
  RespWriter writer;
  writer.write_lock_id(static_cast<LockId>(kMaxExactInteger));
  writer.write_lock_id(static_cast<LockId>(kMaxExactInteger + 2));
  EXPECT_EQ(writer.get_buffer().get_bytes(), ":9007199254740991\r\n$16\r\n9007199254740993\r\n");
}

}  // namespace
}  // namespace interlock::server
