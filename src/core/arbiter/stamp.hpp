// The stamps by which the voters and the storage vouch for each other. See
// docs/internals/shared-storage.md.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/member_id.hpp"

namespace interlock::arbiter {

// A point in the history of the membership record. A reset of the voters raises only the epoch
// reliably, so that comes first.
struct RecordPosition {
  std::uint32_t epoch = 0;
  std::uint64_t revision = 0;

  auto operator<=>(const RecordPosition&) const = default;
};

// An incarnation writes each stamp to the storage first, and then gives it to the voters.
struct Stamp {
  MemberId writer = MemberId::none;
  std::uint64_t count = 0;  // Rises with each stamp of `writer`.
  RecordPosition position;  // Of the newest record that `writer` had seen.

  bool operator==(const Stamp&) const = default;
  bool is_newer_than(const Stamp& other) const {
    return writer != other.writer ? writer > other.writer : count > other.count;
  }
};

// At most one for each node.
using Stamps = std::vector<Stamp>;

// Returns Stamp{} if `stamps` has none of `node`.
Stamp find_stamp(const Stamps& stamps, NodeId node);
// Keeps the newer stamp of each node. Returns whether `stamps` has changed.
bool merge_stamps(Stamps& stamps, const Stamps& others);
// Returns one of `required` that is newer than its node's stamp in `stored`.
std::optional<Stamp> find_missing_stamp(const Stamps& required, const Stamps& stored);
RecordPosition find_highest_position(const Stamps& stamps);

}  // namespace interlock::arbiter
