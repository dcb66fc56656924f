#include "checker/timeline.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "checker/rules.hpp"

namespace interlock::checker {
namespace {

using history::FaultAction;

bool is_node_failure(FaultAction action) {
  return action == FaultAction::kill || action == FaultAction::pause ||
         action == FaultAction::isolate;
}

bool does_end_fault(const Fault& later, const Fault& fault) {
  switch (fault.action) {
    case FaultAction::kill:
      return later.action == FaultAction::restart && later.node == fault.node;
    case FaultAction::pause:
      return later.action == FaultAction::resume && later.node == fault.node;
    case FaultAction::isolate:
      return later.action == FaultAction::heal && later.node == fault.node;
    default:
      return later.action == FaultAction::start_disk;
  }
}

}  // namespace

Timeline::Timeline(std::vector<FileSurvey> surveys) : surveys_(std::move(surveys)) {
  for (const FileSurvey& survey : surveys_) {
    faults_.insert(faults_.end(), survey.faults.begin(), survey.faults.end());
    rebuild_times_.insert(survey.rebuild_times.begin(), survey.rebuild_times.end());
    for (const FenceObservation& observation : survey.fences) {
      add_observation(survey, observation);
    }
  }
  std::sort(faults_.begin(), faults_.end(),
            [](const Fault& left, const Fault& right) { return left.time < right.time; });
  for (const FileSurvey& survey : surveys_) {
    lifetimes_.push_back(compute_lifetime(survey));
    // A client that closed its file before the fence may have released its locks unrecorded.
    const auto eviction = evictions_.find(survey.header.incarnation);
    if (eviction != evictions_.end() &&
        (!survey.ending || survey.last_time >= eviction->second.first_report_time)) {
      lifetimes_.back().retention_end = find_recovery_time(survey.header.incarnation);
    }
  }
}

void Timeline::add_observation(const FileSurvey& observer, const FenceObservation& observation) {
  Eviction& eviction = evictions_[observation.incarnation];
  eviction.first_report_time = std::min(eviction.first_report_time, observation.latest_time);
  if (!observer.header.is_client || observer.header.incarnation != observation.incarnation) {
    eviction.earliest_time = std::min(eviction.earliest_time, observation.earliest_time);
    eviction.latest_time = std::max(eviction.latest_time, observation.latest_time);
  }
}

// Nobody regrants a lock before the survivors have reported the fence, nor while the holder's
// lease is valid, which its `drained` records attest.
Lifetime Timeline::compute_lifetime(const FileSurvey& survey) const {
  const MonotonicTime close_time = survey.ending ? survey.last_time : kNever;
  const auto eviction = evictions_.find(survey.header.incarnation);
  if (eviction == evictions_.end() && survey.ending) {
    return {close_time, kNever};
  }
  if (eviction == evictions_.end() || eviction->second.earliest_time == kNever) {
    return {survey.last_drained_time.value_or(survey.last_time), kNever};
  }
  const MonotonicTime certain_end =
      std::max(eviction->second.earliest_time, survey.last_drained_time.value_or(MonotonicTime()));
  return {std::min(certain_end, close_time), std::max(certain_end, eviction->second.latest_time)};
}

// Returns time 0 if no handler recorded its completion.
MonotonicTime Timeline::find_recovery_time(Incarnation incarnation) const {
  MonotonicTime time = kNever;
  for (const FileSurvey& survey : surveys_) {
    if (const auto entry = survey.recovery_times.find(incarnation);
        entry != survey.recovery_times.end()) {
      time = std::min(time, entry->second);
    }
  }
  return time == kNever ? MonotonicTime() : time;
}

std::string Timeline::format_lock(LockKey key) const {
  return fmt::format("lock {} of {}", static_cast<std::uint64_t>(key.lock),
                     format_incarnation(surveys_[key.file_index].header.incarnation));
}

// The service is back, and leases are renewed, some time after the record of its start.
bool Timeline::has_disk_outage(MonotonicTime begin, MonotonicTime end) const {
  return std::any_of(faults_.begin(), faults_.end(), [&](const Fault& fault) {
    return fault.action == FaultAction::stop_disk && fault.time <= end &&
           find_fault_end(fault) >= begin - kDelayLimit;
  });
}

std::size_t Timeline::count_node_failures(MonotonicTime begin, MonotonicTime end) const {
  return std::count_if(faults_.begin(), faults_.end(), [&](const Fault& fault) {
    return is_node_failure(fault.action) && begin <= fault.time && fault.time <= end;
  });
}

bool Timeline::may_lack_records(MonotonicTime begin, MonotonicTime end) const {
  for (std::size_t index = 0; index < surveys_.size(); ++index) {
    const FileSurvey& survey = surveys_[index];
    if (survey.header.is_client && !survey.ending && survey.last_time <= end &&
        begin <= lifetimes_[index].possible_end) {
      return true;
    }
  }
  return false;
}

// A demotion shows only in the rebuild that follows it.
bool Timeline::may_have_lost_grant(MonotonicTime begin, MonotonicTime end) const {
  const auto rebuild_time = rebuild_times_.lower_bound(begin);
  return has_eviction(begin, end) ||
         (rebuild_time != rebuild_times_.end() && *rebuild_time <= end + kDelayLimit);
}

bool Timeline::has_eviction(MonotonicTime begin, MonotonicTime end) const {
  return std::any_of(evictions_.begin(), evictions_.end(), [&](const auto& entry) {
    const Eviction& eviction = entry.second;
    return std::min(eviction.earliest_time, eviction.first_report_time) <= end &&
           begin <= std::max(eviction.latest_time, eviction.first_report_time);
  });
}

void Timeline::check_evictions(Findings& findings) const {
  for (const auto& entry : evictions_) {
    const MonotonicTime time = entry.second.first_report_time;
    if (std::none_of(faults_.begin(), faults_.end(), [&](const Fault& fault) {
          return can_explain_eviction(fault, entry.first, time);
        })) {
      findings.add_violation(
          Promise::rebuild, time,
          fmt::format("{} was evicted without a recorded fault", format_incarnation(entry.first)));
    }
  }
}

MonotonicTime Timeline::find_fault_end(const Fault& fault) const {
  const auto end = std::find_if(faults_.begin(), faults_.end(), [&](const Fault& later) {
    return later.time >= fault.time && does_end_fault(later, fault);
  });
  return end == faults_.end() ? kNever : end->time;
}

// A partition may evict either side. A kill does not explain the eviction of an incarnation that
// began with the restart.
bool Timeline::can_explain_eviction(const Fault& fault, Incarnation incarnation,
                                    MonotonicTime time) const {
  if (!is_node_failure(fault.action) || fault.time > time ||
      (fault.action != FaultAction::isolate && fault.node != incarnation.node)) {
    return false;
  }
  const MonotonicTime fault_end = find_fault_end(fault);
  const auto survey = std::find_if(surveys_.begin(), surveys_.end(), [&](const FileSurvey& file) {
    return file.header.is_client && file.header.incarnation == incarnation;
  });
  const bool has_started_later = survey != surveys_.end() && survey->first_time > fault_end;
  return fault_end >= time - kDelayLimit &&
         !(fault.action == FaultAction::kill && has_started_later);
}

}  // namespace interlock::checker
