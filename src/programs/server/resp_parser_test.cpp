#include "server/resp_parser.hpp"

#include <gmock/gmock.h>

#include "server/limits.hpp"

namespace interlock::server {
namespace {

using namespace std::string_view_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::string_view kCommand = "*3\r\n$4\r\nLOCK\r\n$4\r\na\0\r\n\r\n$0\r\n\r\n"sv;

void expect_error(std::string_view input, const std::string& expected_message) {
  RespParser parser;
  ASSERT_EQ(parser.parse_command(input), ParseResult::malformed) << expected_message;
  EXPECT_THAT(parser.get_error(), HasSubstr(expected_message));
}

TEST(RespParserTest, ParsesBinaryArgumentsAndStopsAtTheNextCommand) {
  RespParser parser;
  const std::string input = std::string(kCommand) + "*1\r\n";
  ASSERT_EQ(parser.parse_command(input), ParseResult::complete);
  EXPECT_THAT(std::vector(parser.get_arguments().begin(), parser.get_arguments().end()),
              ElementsAre("LOCK", "a\0\r\n"sv, ""));
  EXPECT_EQ(parser.get_command_size(), kCommand.size());
}

TEST(RespParserTest, ReportsEveryProperPrefixAsIncomplete) {
  RespParser parser;
  for (std::size_t size = 0; size < kCommand.size(); ++size) {
    EXPECT_EQ(parser.parse_command(kCommand.substr(0, size)), ParseResult::incomplete) << size;
  }
}

TEST(RespParserTest, ParsesInlineCommandsWithQuotes) {
  RespParser parser;
  ASSERT_EQ(parser.parse_command("lock\t\"a b\\x00\"  'EX'\r\nPING"), ParseResult::complete);
  EXPECT_THAT(std::vector(parser.get_arguments().begin(), parser.get_arguments().end()),
              ElementsAre("lock", "a b\0"sv, "EX"));
  EXPECT_EQ(parser.parse_command("PING"), ParseResult::incomplete);
}

TEST(RespParserTest, ReturnsNoArgumentsForEmptyCommands) {
  RespParser parser;
  for (const std::string_view input : {"\n", " \r\n", "*0\r\n"}) {
    ASSERT_EQ(parser.parse_command(input), ParseResult::complete);
    EXPECT_THAT(parser.get_arguments(), IsEmpty());
    EXPECT_EQ(parser.get_command_size(), input.size());
  }
}

TEST(RespParserTest, RefusesDeclaredLengthsBeforeTheirBytesArrive) {
  expect_error("*257\r\n", "*257 exceeds the limit of 256");
  expect_error("*1\r\n$16777217\r\n", "$16777217 exceeds the limit of 16777216");
  expect_error("*1\r\n$99999999999999999999\r\n", "invalid length");
  expect_error("*" + std::string(30, '1'), "invalid length");
  expect_error("*2\r\n$16777216\r\n" + std::string(kMaxArgumentSize, 'x') + "\r\n$70000\r\n",
               "the command exceeds");
  expect_error(std::string(kMaxInlineCommandSize, 'x'), "the inline command exceeds");
}

TEST(RespParserTest, NamesTheCauseOfMalformedInput) {
  expect_error("*-1\r\n", "invalid length '*-1'");
  expect_error("*1\n", "invalid length");
  expect_error("*1\r\n:1\r\n", "expected '$', got ':'");
  expect_error("*1\r\n$1\r\nabc", "expected CRLF");
  expect_error("LOCK \"a\n", "unbalanced quotes");
  expect_error("LOCK a\0b EX\n"sv, "zero byte");
}

}  // namespace
}  // namespace interlock::server
