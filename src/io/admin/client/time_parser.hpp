// Points in time, as people type them.
#pragma once

#include <interlock/types.hpp>
#include <optional>
#include <string>

#include "base/time.hpp"

namespace interlock::admin {

inline constexpr const char* kTimeExamples =
    "now, 10m, \"2 hours ago\", 03:15, \"yesterday 23:00\", \"2027-01-08 03:15:20\", "
    "2027-01-08T03:15:20+07:00 or @1799378120";

// A time without a zone is local. A time of day without a date is its first occurrence from
// `earliest` on, or without `earliest` its last one up to `now`. An error is invalid_argument.
Result<WallTime> parse_time(const std::string& text, WallTime now,
                            std::optional<WallTime> earliest = std::nullopt);

}  // namespace interlock::admin
