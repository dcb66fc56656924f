// Key ranges as docs/guarantees.md defines them. Deliberately not base/key_range.hpp.
#pragma once

#include <interlock/types.hpp>

namespace interlock::simulator {

inline bool has_key(const KeyRange& range, const std::string& key) {
  return range.begin <= key && (!range.end || key < *range.end);
}

// If two ranges have a key in common, the higher of their first keys is one.
inline bool have_common_key(const KeyRange& first, const KeyRange& second) {
  return first.is_whole() || has_key(first, second.begin) || has_key(second, first.begin);
}

}  // namespace interlock::simulator
