// The survivors of the cycles that one resolver has broken.
//
// A request is a *survivor* if it was on a chordless cycle with a victim. A round can miss a cycle
// that exists already, since a notice or a report may be late. If the round that finds it took a
// survivor, the broken cycle would have lost two requests. So that round spares the survivor.
//
// After a change of the term, the members report the possible survivors. See WaitEntry.
//
// A record lasts at least kSurvivorLifetime after all members have answered. Not thread-safe.
#pragma once

#include "deadlock/wait_table.hpp"

namespace interlock::deadlock {

inline constexpr Duration kSurvivorLifetime = std::chrono::seconds(10);

class SurvivorTable {
 public:
  bool is_empty() const { return current_records_.empty() && previous_records_.empty(); }

  // `cancel_time` is that of the victim.
  void add_survivor(MonotonicTime now, const ReportedLock& request, WallTime cancel_time) {
    rotation_time_ = is_empty() ? now : rotation_time_;
    const Record record{request.lock.version, std::max(cancel_time, find_survival_time(request))};
    current_records_.insert_or_assign({request.node, request.lock.lock}, record);
  }

  // Returns the value of ReportedLock::survival_time.
  WallTime find_survival_time(const ReportedLock& request) const {
    for (const RecordMap* const records : {&current_records_, &previous_records_}) {
      if (const auto found = records->find({request.node, request.lock.lock});
          found != records->end() && found->second.version == request.lock.version) {
        return found->second.survival_time;
      }
    }
    return {};
  }

  MonotonicTime get_expiry_time() const {
    return is_empty() ? kNever : rotation_time_ + kSurvivorLifetime;
  }
  // Each round that began before `answered_time` has ended.
  void erase_expired_records(MonotonicTime now, MonotonicTime answered_time) {
    if (answered_time >= get_expiry_time()) {
      previous_records_ = std::exchange(current_records_, RecordMap());
      rotation_time_ = now;
    }
  }

 private:
  struct Record {
    std::uint32_t version = 0;
    WallTime survival_time;
  };
  using RecordMap = PageHashMap<std::pair<NodeId, LockId>, Record>;

  RecordMap current_records_;
  RecordMap previous_records_;  // Those from before rotation_time_.
  MonotonicTime rotation_time_;
};

}  // namespace interlock::deadlock
