// Text forms of JSON reports, so that both outputs of a command show the same values.
#pragma once

#include <span>
#include <string>

#include "admin/client/report_json.hpp"

namespace interlock::admin {

struct Column {
  const char* title;
  const char* key;
  bool is_optional = false;  // It appears only if a row has its key.
};

inline constexpr Column kLockspaceColumn{"LOCKSPACE", "lockspace", true};
inline constexpr Column kRangeColumn{"RANGE", "range", true};

// Returns "-" for a missing, null or empty value, and a duration for a key that ends with _ms.
// Strings appear as they are, so they must already be escaped.
std::string format_field(const Json& object, std::string_view key);
// Returns a space and the "range" of `object`, or nothing if it has none.
std::string format_range_suffix(const Json& object);
// Returns " in lockspace NAME" if `object` has a "lockspace" other than the default one.
std::string format_lockspace_suffix(const Json& object);
// Returns a header line, and one line per element of the array `rows`.
std::string format_table(const Json& rows, std::span<const Column> columns);

}  // namespace interlock::admin
