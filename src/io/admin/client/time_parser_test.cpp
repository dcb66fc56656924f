#include "admin/client/time_parser.hpp"

#include <gtest/gtest.h>

#include <cstdlib>
#include <ctime>

#include "admin/client/formatting.hpp"

namespace interlock::admin {
namespace {

constexpr WallTime kNow(std::chrono::seconds(1'799'388'000));  // 2027-01-08T06:00:00Z

// Parses `text` in a time zone that is 7 hours ahead of UTC.
std::string convert_to_utc(const std::string& text,
                           std::optional<WallTime> earliest = std::nullopt) {
  ::setenv("TZ", "WIB-7", 1);
  ::tzset();
  const Result<WallTime> time = parse_time(text, kNow, earliest);
  return time.is_ok() ? format_time(*time) : "error";
}

TEST(TimeParserTest, AcceptsEachFormOfOneTime) {
  for (const char* text :
       {"90m", "-90min", "1h30m", "1.5h", "now-1h 30m", " 90 Minutes ago\r\n", "5400s", "11:30",
        "11:30:00", "today 11:30", "4:30 UTC", "2027-01-08 11:30", "2027-1-8 11:30",
        "2027-01-08T04:30:00Z", "2027-01-08T04:30:00.000000+00:00", "2027-01-08T11:30:00+07:00",
        "2027-01-07 23:00 -0530", "@1799382600", "1799382600"}) {
    EXPECT_EQ(convert_to_utc(text), "2027-01-08T04:30:00.000Z") << text;
  }
  EXPECT_EQ(convert_to_utc("now"), "2027-01-08T06:00:00.000Z");
  EXPECT_EQ(convert_to_utc("2027-01-08T04:30:00.123Z"), "2027-01-08T04:30:00.123Z");
  EXPECT_EQ(convert_to_utc("yesterday"), "2027-01-06T17:00:00.000Z");
  EXPECT_EQ(convert_to_utc("2027-01-07"), "2027-01-06T17:00:00.000Z");
}

TEST(TimeParserTest, SelectsTheDayOfATimeWithoutADate) {
  EXPECT_EQ(convert_to_utc("23:00"), "2027-01-07T16:00:00.000Z");
  EXPECT_EQ(convert_to_utc("23:00", kNow), "2027-01-08T16:00:00.000Z");
  EXPECT_EQ(convert_to_utc("01:00", kNow - std::chrono::hours(14)), "2027-01-07T18:00:00.000Z");
}

TEST(TimeParserTest, ClampsTimesOutsideTheRangeOfTheClock) {
  EXPECT_EQ(convert_to_utc("99999999999999999999 weeks"), "1970-01-01T00:00:00.000Z");
  EXPECT_EQ(convert_to_utc("9999-12-31"), "2255-03-14T16:00:00.000Z");
}

TEST(TimeParserTest, RefusesAmbiguousAndImpossibleTimes) {
  for (const char* text : {"", "10", "z", "ago", "2 months", "2027-02-30", "2027-13-01", "25:00",
                           "01/08/2027", "1799382600000", "1h30", "11:30 PST", "2027-01-0811:30"}) {
    EXPECT_EQ(convert_to_utc(text), "error") << text;
  }
}

}  // namespace
}  // namespace interlock::admin
