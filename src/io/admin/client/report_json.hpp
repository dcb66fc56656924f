// The JSON forms that several operator reports share. A user's bytes appear as escape_bytes()
// writes them, so every string is printable UTF-8, and no byte is lost.
#pragma once

#include <nlohmann/json.hpp>

#include "admin/client/cluster_client.hpp"

namespace interlock::admin {

using Json = nlohmann::json;

// Returns milliseconds, rounded to microseconds. The key of such a value ends with _ms.
Json make_duration_json(Duration duration);
// Returns null for no mode.
Json make_mode_json(std::optional<Mode> mode);
// Returns `object`, with the key "range" unless `range` is the whole range.
Json add_range_json(Json object, RangeView range);
Json make_lock_json(const LockEntry& lock);
// Returns an object with `is_partial` and `unanswered_nodes`.
Json make_coverage_json(const Survey& survey);

}  // namespace interlock::admin
