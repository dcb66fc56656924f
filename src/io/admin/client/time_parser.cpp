#include "admin/client/time_parser.hpp"

#include <fmt/chrono.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <ctime>
#include <regex>

#include "base/text.hpp"

namespace interlock::admin {
namespace {

// A Unix time in seconds. A double resolves less than a microsecond.
using Seconds = std::chrono::duration<double>;

constexpr std::size_t kMaxTextSize = 64;
constexpr Seconds kMaxTime(9e9);  // In the year 2255. WallTime ends in 2262.

std::optional<Seconds> parse_unix_time(const std::string& text) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex(R"((?:@|(?=\d{10}(?!\d)))(\d+(?:\.\d+)?))"))) {
    return std::nullopt;
  }
  return Seconds(std::stod(match[1]));
}

std::optional<Seconds> parse_relative_time(const std::string& text, Seconds now) {
  const std::regex term(R"( *(\d+(?:\.\d+)?) *(?:(ms)|(s|secs?|seconds?)|(m|mins?|minutes?)|)"
                        R"((h|hrs?|hours?)|(d|days?)|(w|weeks?))(?![a-z]))");
  constexpr std::array kUnitSeconds{0.001, 1.0, 60.0, 3600.0, 86'400.0, 604'800.0};
  std::smatch match;
  if (!std::regex_match(text, match, std::regex("(?:(?:now *)?-)?(.+?)(?: +ago)?"))) {
    return std::nullopt;
  }
  for (std::string terms = match[1]; !terms.empty(); terms = match.suffix()) {
    if (!std::regex_search(terms, match, term, std::regex_constants::match_continuous)) {
      return std::nullopt;
    }
    for (std::size_t index = 0; index < kUnitSeconds.size(); ++index) {
      now -= Seconds(match[index + 2].matched ? std::stod(match[1]) * kUnitSeconds[index] : 0);
    }
  }
  return now;
}

// The groups of kCalendarPattern.
enum Group {
  kDayName = 1,
  kYear,
  kMonth,
  kDay,
  kHour,
  kMinute,
  kSecond,
  kFraction,
  kZone,
  kZoneSign,
  kZoneHour,
  kZoneMinute
};
constexpr const char* kCalendarPattern =
    R"((?:(?:(today|yesterday|tomorrow)|(\d{4})-(\d\d?)-(\d\d?))(?:t| +|$))?)"
    R"((?:([01]?\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:[.,](\d+))?)?)?)"
    R"( *(z|utc|gmt|([+-])([01]\d)(?::?([0-5]\d))?)?)";

int get_number(const std::smatch& match, Group group) {
  return match[group].matched ? std::stoi(match[group]) : 0;
}

// Without a date in `match`, the day is `day_offset` days after that of `reference`.
Seconds convert_calendar_time(const std::smatch& match, Seconds reference, int day_offset) {
  const auto reference_time = static_cast<std::time_t>(reference.count());
  const int zone_offset = (match[kZoneSign] == "-" ? -60 : 60) *
                          (60 * get_number(match, kZoneHour) + get_number(match, kZoneMinute));
  std::tm fields = match[kZone].matched ? fmt::gmtime(reference_time + zone_offset)
                                        : fmt::localtime(reference_time);
  fields.tm_mday += day_offset;
  if (match[kYear].matched) {
    fields.tm_year = get_number(match, kYear) - 1900;
    fields.tm_mon = get_number(match, kMonth) - 1;
    fields.tm_mday = get_number(match, kDay);
  }
  fields.tm_hour = get_number(match, kHour);
  fields.tm_min = get_number(match, kMinute);
  fields.tm_sec = get_number(match, kSecond);
  fields.tm_isdst = -1;
  const std::time_t time =
      match[kZone].matched ? timegm(&fields) - zone_offset : std::mktime(&fields);
  return Seconds(time) + Seconds(std::stod("0." + match[kFraction].str()));
}

std::optional<Seconds> parse_calendar_time(const std::string& text, Seconds now,
                                           std::optional<WallTime> earliest) {
  std::smatch match;
  if (!std::regex_match(text, match, std::regex(kCalendarPattern))) {
    return std::nullopt;
  }
  if (match[kYear].matched) {
    const auto date = std::chrono::year(get_number(match, kYear)) / get_number(match, kMonth) /
                      get_number(match, kDay);
    return date.ok() ? std::optional(convert_calendar_time(match, now, 0)) : std::nullopt;
  }
  if (match[kDayName].matched) {
    return convert_calendar_time(match, now,
                                 match[kDayName] == "today"      ? 0
                                 : match[kDayName] == "tomorrow" ? 1
                                                                 : -1);
  }
  if (!match[kHour].matched) {
    return std::nullopt;
  }
  const Seconds reference = earliest ? Seconds(earliest->time_since_epoch()) : now;
  const Seconds time = convert_calendar_time(match, reference, 0);
  const bool is_on_that_day = earliest ? time >= reference : time <= reference;
  return is_on_that_day ? time : convert_calendar_time(match, reference, earliest ? 1 : -1);
}

}  // namespace

Result<WallTime> parse_time(const std::string& text, WallTime now,
                            std::optional<WallTime> earliest) {
  const std::string words = boost::to_lower_copy(boost::trim_copy(text));
  if (words == "now") {
    return now;
  }
  if (words.size() <= kMaxTextSize) {
    const Seconds now_seconds = now.time_since_epoch();
    for (const std::optional<Seconds>& time :
         {parse_unix_time(words), parse_relative_time(words, now_seconds),
          parse_calendar_time(words, now_seconds, earliest)}) {
      if (time) {
        return WallTime(std::chrono::round<std::chrono::microseconds>(
            std::clamp(*time, Seconds::zero(), kMaxTime)));
      }
    }
  }
  return Status(StatusCode::invalid_argument,
                fmt::format("\"{}\" is not a time such as {}", escape_bytes(text), kTimeExamples));
}

}  // namespace interlock::admin
