// Messages that list the locks of a resource, and await the other members.
#pragma once

#include <string>

#include "protocol/lock_messages.hpp"

namespace interlock {

// With the longest names and labels, a report stays below kMaxPayloadSize.
inline constexpr std::ptrdiff_t kMaxLocksPerMessage = 256;

struct BarrierRequest {
  static constexpr MessageType kType = 51;
  std::uint64_t number = 0;
};

struct BarrierReply {
  static constexpr MessageType kType = 52;
  std::uint64_t number = 0;
};

// Goes to the directory node, which passes it on to the master.
struct ResourceQuery {
  static constexpr MessageType kType = 53;
  Route route;
  std::uint64_t query = 0;
  NodeMask asked_predecessors = 0;
};

// Asks the owner of `locks` for one part of the answer to a query of `origin`.
struct OwnerQuery {
  static constexpr MessageType kType = 54;
  MemberId origin = MemberId::none;
  std::uint64_t query = 0;
  std::vector<LockId> locks;
  // In the first part for an owner, who adds the locks on `name` whose SplitMessage is in flight.
  std::string_view name;
  AddedField<9, std::vector<LockId>> persistent_locks;  // Those of `locks`.
};

struct ReportedLock {
  LockDetails details;         // From version 9 without the name, which is that of the query.
  std::uint64_t sequence = 0;  // Orders queued requests; 0 if not queued.
};

struct LockQueryReport {
  static constexpr MessageType kType = 55;
  std::uint64_t query = 0;
  std::vector<ReportedLock> locks;
  bool ends_part = false;
  std::uint32_t part_count = 0;  // From the master, whose own answer is one of them. Otherwise 0.
  // One of OwnerQuery::persistent_locks has ended, and another member's lock may have replaced it.
  AddedField<9, bool> lacks_persistent_lock;
};

}  // namespace interlock
