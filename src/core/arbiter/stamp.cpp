#include "arbiter/stamp.hpp"

#include <algorithm>

namespace interlock::arbiter {

Stamp find_stamp(const Stamps& stamps, NodeId node) {
  const auto stamp = std::ranges::find_if(
      stamps, [node](const Stamp& entry) { return get_node(entry.writer) == node; });
  return stamp == stamps.end() ? Stamp() : *stamp;
}

bool merge_stamps(Stamps& stamps, const Stamps& others) {
  bool has_changed = false;
  for (const Stamp& other : others) {
    const NodeId node = get_node(other.writer);
    if (other.is_newer_than(find_stamp(stamps, node))) {
      std::erase_if(stamps, [node](const Stamp& entry) { return get_node(entry.writer) == node; });
      stamps.push_back(other);
      has_changed = true;
    }
  }
  return has_changed;
}

std::optional<Stamp> find_missing_stamp(const Stamps& required, const Stamps& stored) {
  const auto stamp = std::ranges::find_if(required, [&stored](const Stamp& entry) {
    return entry.is_newer_than(find_stamp(stored, get_node(entry.writer)));
  });
  return stamp == required.end() ? std::nullopt : std::optional(*stamp);
}

RecordPosition find_highest_position(const Stamps& stamps) {
  RecordPosition position;
  for (const Stamp& stamp : stamps) {
    position = std::max(position, stamp.position);
  }
  return position;
}

}  // namespace interlock::arbiter
