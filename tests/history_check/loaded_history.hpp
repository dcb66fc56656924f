// The records of all clients and the faults, as the checks read them.
#pragma once

#include <algorithm>
#include <cstdio>
#include <deque>
#include <filesystem>
#include <fstream>
#include <set>
#include <vector>

#include "history.hpp"

namespace history::checking {

constexpr int64_t kNever = INT64_MAX / 2, kBucketNs = 20 * kMillisecondNs;
// The manual permits no delay. These allow for the network and for scheduling on a shared host.
constexpr int64_t kMaxTimeoutDelayNs = kSecondNs, kMaxNoticeDelayNs = 300 * kMillisecondNs;
constexpr int64_t kMaxOvertakingNs = kSecondNs, kMaxCallDelayNs = 500 * kMillisecondNs;
constexpr const char* kModeNames[] = {"NL", "CR", "CW", "PR", "PW", "EX"};
constexpr const char* kOutcomeNames[] = {"ok",        "conflict",         "timeout",
                                         "cancelled", "deadlock",         "retryable",
                                         "fenced",    "invalid_argument", "io_error"};
constexpr const char* kEndNames[] = {
    "held",         "released",       "invalidated",      "orphaned",
    "converted_up", "converted_down", "ended_after_fence"};
constexpr const char* kTypeNames[] = {"incomplete",     "request",          "disk_write",
                                      "recovery",       "retained_release", "purge",
                                      "orphan_listing", "membership",       "model_error"};

struct Interval {
  int64_t start_ns, end_ns;
};

// One Node handle: an incarnation, or one attachment to it.
struct Client {
  uint32_t node, incarnation_key, process_number;
  bool is_attached, has_recovery_handler, uses_socket;
  int64_t lease_end_ns, leave_ns, heartbeat_ns;
  int64_t detach_ns = kNever;    // When an attached process was killed or called leave().
  std::vector<Interval> pauses;  // Of the process or its node.
  std::vector<Interval> slow_links;
  std::vector<Interval> own_pauses;   // Those that stop its timeouts.
  std::vector<Interval> impairments;  // The pauses, and the partitions that involve the node.
};

struct Entry : Record {
  const Client* client = nullptr;
  int64_t hold_start_ns = 0, hold_end_ns = 0;
  int64_t leased_end_ns = 0;  // The end of the hold if it were neither retained nor an orphan.

  bool is_granted() const { return type == kRequest && outcome_ns != 0 && outcome == kOk; }
  // False for a grant that a pause delayed beyond the lease, which the documentation calls void.
  bool has_hold() const { return is_granted() && hold_start_ns <= leased_end_ns; }
  bool has_flag(uint32_t mask) const { return (flags & mask) != 0; }
  bool is_persistent() const { return has_flag(kPersistent) && !has_flag(kUncertainPersistence); }
  bool is_adoption() const { return has_flag(kOrphanAdoption | kRetainedAdoption); }
  bool can_wait() const {
    return mode != kNL && !has_flag(kNoWait | kDownConversion) && !is_adoption();
  }
  int64_t get_submission_time() const { return submitted_ns ? submitted_ns : call_ns; }
  int64_t get_last_time() const {
    return outcome_ns ? outcome_ns : end_ns ? end_ns : std::max(call_ns, client->heartbeat_ns);
  }
  int64_t get_wait_end_time() const {
    return has_flag(kPolledLate) ? std::max(call_ns, unanswered_ns) : get_last_time();
  }
  uint64_t get_lock_key() const { return uint64_t(client->process_number) << 32 | lock_number; }
  uint64_t get_transaction_key() const {
    return uint64_t(client->process_number) << 32 | transaction;
  }
};
using EntryList = std::vector<const Entry*>;

struct History {
  std::deque<Client> clients;
  std::vector<Entry> entries;  // By call time.
  uint64_t local_grant_count = 0, recall_count = 0, demotion_count = 0, prefetch_count = 0,
           rollback_count = 0, multi_lock_count = 0, unpolled_conversion_count = 0;
};

inline int64_t origin_ns;
inline std::set<int64_t> fault_start_times{0};      // Of nodes, links and the disk.
inline std::vector<Interval> fault_intervals;       // The same faults, merged.
inline std::vector<Interval> node_fault_intervals;  // Only those of nodes and links, merged.
inline uint64_t model_check_counts[kModelCheckCount];
inline size_t max_example_count = getenv("EXAMPLE_COUNT") ? atoi(getenv("EXAMPLE_COUNT")) : 3;
inline double to_seconds(int64_t time_ns) {
  return time_ns == 0 ? 0 : time_ns >= kNever ? -1 : double(time_ns - origin_ns) / kSecondNs;
}

inline std::string format_entry(const Entry& entry) {
  char text[512];
  snprintf(text, sizeof text,
           "%s %s node=%u.%u process=%u%s transaction=%u lock=%u %s flags=%#x call=%.6f "
           "queued=%.6f %s=%.6f %s=%.6f acknowledged=%.6f hold_end=%.6f token=%#lx read=%#lx "
           "written=%#lx withdrawal=%.6f unanswered=%.6f notices=%#x cause=%d",
           kTypeNames[entry.type], get_name(entry.resource).c_str(), entry.client->node,
           entry.client->incarnation_key >> 6, entry.client->process_number,
           entry.client->uses_socket   ? " socket"
           : entry.client->is_attached ? " attached"
                                       : "",
           entry.transaction, entry.lock_number, kModeNames[entry.mode], entry.flags,
           to_seconds(entry.call_ns), to_seconds(entry.queued_ns),
           entry.outcome_ns ? kOutcomeNames[entry.outcome] : "pending",
           to_seconds(entry.outcome_ns), kEndNames[entry.end_type], to_seconds(entry.end_ns),
           to_seconds(entry.acknowledged_ns), to_seconds(entry.hold_end_ns), entry.token,
           entry.read_version, entry.written_version, to_seconds(entry.withdrawal_ns),
           to_seconds(entry.unanswered_ns), entry.notice_modes, entry.retry_cause);
  return text;
}

inline std::vector<Interval> merge_intervals(std::vector<Interval> intervals) {
  std::ranges::sort(intervals, {}, &Interval::start_ns);
  std::vector<Interval> merged;
  for (const Interval& interval : intervals) {
    if (merged.empty() || merged.back().end_ns < interval.start_ns) {
      merged.push_back(interval);
    } else {
      merged.back().end_ns = std::max(merged.back().end_ns, interval.end_ns);
    }
  }
  return merged;
}

inline int64_t measure_overlap(const std::vector<Interval>& intervals, int64_t start_ns,
                               int64_t end_ns) {
  int64_t total_ns = 0;
  for (const Interval& interval : intervals) {
    total_ns += std::max<int64_t>(
        0, std::min(end_ns, interval.end_ns) - std::max(start_ns, interval.start_ns));
  }
  return total_ns;
}

// `intervals` must be merged.
inline bool has_overlap(const std::vector<Interval>& intervals, int64_t start_ns, int64_t end_ns) {
  const auto interval = std::ranges::lower_bound(intervals, start_ns, {}, &Interval::end_ns);
  return interval != intervals.end() && interval->start_ns <= end_ns;
}

inline History load_history(const std::filesystem::path& directory) {
  History history;
  for (const auto& file : std::filesystem::directory_iterator(directory)) {
    Header header{};
    std::ifstream stream;
    if (file.path().extension() == ".history") {
      stream.open(file.path(), std::ios::binary);
    }
    if (!stream.read(reinterpret_cast<char*>(&header), sizeof header)) {
      continue;
    }
    history.local_grant_count += header.local_grant_count;
    history.recall_count += header.recall_count;
    history.demotion_count += header.demotion_count;
    history.prefetch_count += header.prefetch_count;
    history.rollback_count += header.rollback_count;
    history.multi_lock_count += header.multi_lock_count;
    history.unpolled_conversion_count += header.unpolled_conversion_count;
    for (int check = 0; check < kModelCheckCount; ++check) {
      model_check_counts[check] += header.model_check_counts[check];
    }
    history.clients.push_back(
        {header.node, header.incarnation_key, header.process_number, header.is_attached != 0,
         header.has_recovery_handler != 0, header.uses_socket != 0, header.lease_end_ns,
         header.leave_ns ? header.leave_ns.load() : kNever, header.heartbeat_ns});
    Record record;
    for (uint32_t index = 0; index < header.record_count &&
                             stream.read(reinterpret_cast<char*>(&record), sizeof record);
         ++index) {
      if (record.type != kIncomplete) {
        history.entries.push_back({record, &history.clients.back()});
      }
    }
  }
  std::ranges::sort(history.entries, {}, &Entry::call_ns);
  std::ifstream faults(directory / "faults.txt");
  std::string kind;
  uint32_t target;
  for (Interval interval; faults >> kind >> target >> interval.start_ns >> interval.end_ns;) {
    if (kind == "origin") {
      origin_ns = interval.start_ns;
    }
    if (!kind.ends_with("_process")) {
      fault_start_times.insert(interval.start_ns);
    }
    if (!kind.ends_with("_process")) {
      fault_intervals.push_back(interval);
    }
    if (!kind.ends_with("_process") && !kind.ends_with("_disk") && !kind.ends_with("_handler")) {
      node_fault_intervals.push_back(interval);
    }
    for (Client& client : history.clients) {
      const bool is_paused = (kind == "pause_node" && client.node == target) ||
                             (kind == "pause_process" && client.process_number == target);
      if (is_paused) {
        client.pauses.push_back(interval);
      }
      if (kind.starts_with("slow_link") &&
          (client.node == target || kind.ends_with("_to_" + std::to_string(client.node)))) {
        client.slow_links.push_back(interval);
      }
      if (is_paused && (kind == "pause_process" || !client.is_attached || client.uses_socket)) {
        client.own_pauses.push_back(interval);
      }
      if (is_paused || (kind == "partition" && client.node == target)) {
        client.impairments.push_back(interval);
      }
      if (kind == "kill_process" && client.process_number == target) {
        client.detach_ns = interval.start_ns;
      }
      if (kind == "leave" && client.node == target && client.is_attached &&
          client.heartbeat_ns < interval.end_ns + kSecondNs / 2) {
        client.leave_ns = std::min(client.leave_ns, interval.start_ns);
      }
    }
  }
  fault_intervals = merge_intervals(fault_intervals);
  node_fault_intervals = merge_intervals(node_fault_intervals);
  for (Client& client : history.clients) {
    client.pauses = merge_intervals(client.pauses);
    client.impairments = merge_intervals(client.impairments);
    for (const Client& node : history.clients) {
      if (!node.is_attached && node.incarnation_key == client.incarnation_key) {
        client.leave_ns = std::min(client.leave_ns, node.leave_ns);
      }
    }
  }
  return history;
}

}  // namespace history::checking
