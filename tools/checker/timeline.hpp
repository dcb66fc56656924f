// Faults, fences and the lifetime of each client, combined from all files. Immutable.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "checker/file_survey.hpp"
#include "checker/findings.hpp"

namespace interlock::checker {

// One lock of one history file.
struct LockKey {
  std::uint32_t file_index = 0;
  LockId lock = LockId::none;

  bool operator==(const LockKey&) const = default;
  friend std::size_t hash_value(LockKey key) {
    return static_cast<std::uint64_t>(key.lock) + key.file_index * 0x9e3779b97f4a7c15;
  }
};

// A client's unreleased locks were certainly in force until certain_end, and certainly gone after
// possible_end. The fence itself lies between; no client sees its exact time.
struct Lifetime {
  MonotonicTime certain_end;
  MonotonicTime possible_end;
  MonotonicTime retention_end;  // Its CW, PW and EX locks excluded others until at least this time.
};

class Timeline {
 public:
  explicit Timeline(std::vector<FileSurvey> surveys);

  const std::vector<FileSurvey>& get_surveys() const { return surveys_; }
  const Lifetime& get_lifetime(std::size_t file_index) const { return lifetimes_[file_index]; }
  std::size_t get_eviction_count() const { return evictions_.size(); }
  std::string format_lock(LockKey key) const;

  // Each of these examines the interval from `begin` to `end`.
  bool has_disk_outage(MonotonicTime begin, MonotonicTime end) const;
  std::size_t count_node_failures(MonotonicTime begin, MonotonicTime end) const;
  // Whether a crashed client may have had a request that it did not live to record.
  bool may_lack_records(MonotonicTime begin, MonotonicTime end) const;
  // Whether a master may have been replaced, by an eviction or a demotion, with a grant
  // undelivered.
  bool may_have_lost_grant(MonotonicTime begin, MonotonicTime end) const;

  // Reports each eviction that no recorded fault explains.
  void check_evictions(Findings& findings) const;

 private:
  struct Eviction {
    MonotonicTime first_report_time = kNever;  // By any client, the evicted one included.
    // Bounds on the reports by other incarnations. The evicted one may learn of it much later.
    MonotonicTime earliest_time = kNever;
    MonotonicTime latest_time;
  };

  void add_observation(const FileSurvey& observer, const FenceObservation& observation);
  bool has_eviction(MonotonicTime begin, MonotonicTime end) const;
  MonotonicTime find_recovery_time(Incarnation incarnation) const;
  Lifetime compute_lifetime(const FileSurvey& survey) const;
  MonotonicTime find_fault_end(const Fault& fault) const;
  bool can_explain_eviction(const Fault& fault, Incarnation incarnation, MonotonicTime time) const;

  std::vector<FileSurvey> surveys_;
  std::vector<Lifetime> lifetimes_;
  std::vector<Fault> faults_;  // In time order.
  std::set<MonotonicTime> rebuild_times_;
  std::map<Incarnation, Eviction> evictions_;
};

}  // namespace interlock::checker
