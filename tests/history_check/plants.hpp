// Violations that are planted in a real history, to show that each check can fail.
#pragma once

#include <functional>

#include "checker.hpp"

namespace history::checking {

// Changes a real history so that it violates one promise. It gets two consecutive EX holds of one
// resource, or two consecutive records of another type, and returns false if they do not fit.
struct Plant {
  const char* check_name;
  RecordType type;
  std::function<bool(Entry& first, Entry& second, std::vector<Entry>& entries)> apply;
};

inline std::vector<Plant> list_plants() {
  const auto grant_in_extension = [](bool is_persistent, bool is_after_fence) {
    return [=](Entry& first, Entry& second, auto&) {
      if (first.has_flag(kPersistent) != is_persistent ||
          (first.end_type == kEndedAfterFence) != is_after_fence ||
          first.hold_end_ns < first.leased_end_ns + kMillisecondNs) {
        return false;
      }
      second.outcome_ns = first.leased_end_ns + 1;
      second.flags = 0;
      return true;
    };
  };
  const auto find_ring_survivor = [](const Entry& victim, std::vector<Entry>& entries,
                                     uint32_t distance) -> Entry* {
    const uint32_t resource = victim.resource - get_index(victim.resource) % 3 +
                              (get_index(victim.resource) + distance) % 3;
    const auto survivor = std::ranges::find_if(entries, [&](const Entry& entry) {
      return entry.resource == resource && entry.is_granted() &&
             entry.call_ns < victim.outcome_ns && entry.outcome_ns > victim.outcome_ns;
    });
    return survivor == entries.end() ? nullptr : &*survivor;
  };
  const auto find_ring_victim = [](std::vector<Entry>& entries) {
    return std::ranges::find_if(entries, [](const Entry& entry) {
      return entry.type == kRequest && get_class(entry.resource) == kRing &&
             entry.outcome == kDeadlock;
    });
  };
  return {
      {"exclusion", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return first.end_ns && first.get_lock_key() != second.get_lock_key() &&
                (first.end_ns = second.outcome_ns + 1);
       }},
      {"retained_lock", kRequest, grant_in_extension(false, false)},
      {"release_after_fenced", kRequest, grant_in_extension(false, true)},
      {"orphan_lasts", kRequest, grant_in_extension(true, false)},
      {"orphan_has_origin", kRequest,
       [](Entry& first, Entry& second, std::vector<Entry>& entries) {
         if (get_class(first.resource) != kPrepared || first.is_adoption() ||
             first.end_type != kOrphaned || !second.has_flag(kOrphanAdoption)) {
           return false;
         }
         for (Entry& entry : entries) {
           entry.flags &=
               entry.call_ns < second.outcome_ns && &entry != &second ? ~kPersistent : ~0;
         }
         return true;
       }},
      {"fencing_token", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return !((first.flags | second.flags) & (kTokenUnknown | kDownConversion)) &&
                (second.token = first.token) != 0;
       }},
      {"value_not_stale", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return first.read_version >= kFirstVersion && first.written_version &&
                (second.read_version = first.read_version);
       }},
      {"value_not_empty", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return get_class(first.resource) == kPage && first.written_version &&
                second.read_version == first.written_version && (second.read_version = kEmptyValue);
       }},
      {"value_lasts", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return get_class(first.resource) == kPage && to_seconds(first.call_ns) > 3 &&
                first.written_version && second.read_version == first.written_version &&
                (second.read_version = kInvalidValue);
       }},
      {"value_ends", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return get_class(first.resource) == kPrivate && first.written_version &&
                (second.read_version = first.written_version);
       }},
      {"conflict_has_blocker", kRequest,
       [](Entry&, Entry& second, auto&) {
         return get_class(second.resource) == kPrivate && (second.outcome = kConflict);
       }},
      {"conflict_has_blocker", kRequest,
       [](Entry&, Entry&, std::vector<Entry>& entries) {
         int planted_count = 0;
         for (Entry& entry : entries) {
           if (get_class(entry.resource) == kTryLock && entry.has_hold() && entry.mode == kEX &&
               to_seconds(entry.call_ns) > 3 && ++planted_count <= 3) {
             entry.outcome = kConflict;
           }
         }
         return true;
       }},
      {"wait_has_blocker", kRequest,
       [](Entry& first, Entry&, auto&) {
         return get_class(first.resource) == kPrivate && (first.queued_ns = first.outcome_ns);
       }},
      {"notice_has_waiter", kRequest,
       [](Entry& first, Entry&, auto&) {
         return get_class(first.resource) == kPrivate && (first.notice_modes = 1 << kEX);
       }},
      {"timeout_on_time", kRequest,
       [](Entry& first, Entry&, auto&) {
         return first.flags == 0 && (first.deadline_ns = first.outcome_ns - kMaxTimeoutDelayNs - 1);
       }},
      {"retry_cause", kRequest,
       [](Entry& first, Entry&, auto&) { return (first.outcome = kRetryable) != 0; }},
      {"fail_if_retained", kRequest,
       [](Entry& first, Entry&, auto&) {
         return first.flags == kFailIfRetained && (first.outcome = kConflict);
       }},
      {"conversion_first", kRequest,
       [](Entry& first, Entry& second, auto&) {
         if (first.flags != 0 || !first.queued_ns || second.flags != 0) {
           return false;
         }
         second.flags = kConversion;
         return (second.call_ns = second.queued_ns = first.call_ns - kSecondNs) != 0;
       }},
      {"queue_order", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return first.flags == 0 && second.flags == 0 && second.queued_ns &&
                (second.call_ns = second.queued_ns = first.call_ns - 1);
       }},
      {"submission_order", kRequest,
       [](Entry& first, Entry& second, auto&) {
         return first.flags == 0 && second.flags == 0 &&
                (second.call_ns = second.submitted_ns = first.call_ns - kMaxOvertakingNs - 1);
       }},
      {"delay_10_s", kRequest,
       [](Entry& first, Entry&, auto&) {
         return get_class(first.resource) == kRow && (first.call_ns -= 10 * kSecondNs);
       }},
      {"outcome", kRequest,
       [](Entry& first, Entry&, auto&) {
         return first.withdrawal_ns == 0 && (first.outcome = kTimeout);
       }},
      {"unacknowledged_cause", kRequest,
       [](Entry& first, Entry&, auto&) {
         return first.flags == 0 && (first.flags = kUnacknowledged) != 0;
       }},
      {"release_visible", kRequest,
       [](Entry&, Entry& second, auto&) {
         return second.has_flag(kExpectsGrant) && (second.outcome = kConflict);
       }},
      {"deadlock_has_cycle", kRequest,
       [](Entry&, Entry& second, auto&) {
         return get_class(second.resource) == kRow && second.queued_ns &&
                (second.outcome = kDeadlock);
       }},
      {"deadlock_one_victim", kRequest,
       [=](Entry&, Entry&, std::vector<Entry>& entries) {
         const auto victim = find_ring_victim(entries);
         if (Entry* survivor =
                 victim == entries.end() ? nullptr : find_ring_survivor(*victim, entries, 1)) {
           survivor->outcome = kDeadlock;
         }
         return true;
       }},
      {"deadlock_lowest_cost", kRequest,
       [=](Entry&, Entry&, std::vector<Entry>& entries) {
         for (Entry& entry : entries) {
           entry.transaction *= entry.type == kRequest ? 2 : 1;  // Exchanges the costs 1 and 2.
         }
         return true;
       }},
      {"orphan_listed", kRequest,
       [](Entry&, Entry&, std::vector<Entry>& entries) {
         for (Entry& entry : entries) {
           entry.token = entry.type == kOrphanListing ? 0 : entry.token;
         }
         return true;
       }},
      {"orphan_never_returns", kRequest,
       [](Entry&, Entry&, std::vector<Entry>& entries) {
         for (Entry& entry : entries) {
           entry.token |=
               entry.type == kOrphanListing && to_seconds(entry.call_ns) < 3 ? 1 << kEX : 0;
         }
         return true;
       }},
      {"deadlock_2_s", kRequest,
       [=](Entry&, Entry&, std::vector<Entry>& entries) {
         const auto victim = find_ring_victim(entries);
         const int64_t break_ns = victim == entries.end() ? 0 : victim->outcome_ns;
         for (Entry& entry : entries) {
           for (int64_t* time_ns : {&entry.call_ns, &entry.submitted_ns, &entry.queued_ns,
                                    &entry.outcome_ns, &entry.end_ns}) {
             if (*time_ns != 0 && *time_ns < break_ns) {
               *time_ns -= 2100 * kMillisecondNs;
             }
           }
         }
         return true;
       }},
      {"disk_counter", kDiskWrite,
       [](Entry& first, Entry& second, auto&) {
         return first.outcome_ns && second.outcome_ns && (second.token = first.token);
       }},
      {"disk_fence", kRecovery,
       [](Entry& recovery, Entry&, std::vector<Entry>& entries) {
         const auto write = std::ranges::find_if(entries, [&](const Entry& entry) {
           return entry.type == kDiskWrite && entry.outcome_ns && entry.outcome == kOk &&
                  entry.client->incarnation_key == recovery.transaction;
         });
         return write != entries.end() && (write->call_ns = recovery.call_ns + 1);
       }},
      {"recovery_exclusive", kRecovery,
       [](Entry& first, Entry& second, auto&) {
         return first.outcome_ns && (second.call_ns = first.call_ns + 1);
       }},
  };
}

inline int run_plants(History& history) {
  // A subset of the resources keeps the repeated checks short.
  Checker derivation(history.entries);
  const int64_t subset_end_ns = history.entries[0].call_ns + 4 * kSecondNs;
  std::set<uint32_t> complete_resources;
  for (const Entry& entry : history.entries) {
    const bool is_retained = entry.has_hold() && entry.mode == kEX &&
                             !entry.has_flag(kPersistent) &&
                             entry.hold_end_ns > entry.leased_end_ns + kMillisecondNs;
    if (is_retained && get_class(entry.resource) == kRing) {
      complete_resources.insert(entry.resource);
    }
  }
  std::erase_if(history.entries, [&](const Entry& entry) {
    return entry.type == kRequest && entry.call_ns > subset_end_ns &&
           !complete_resources.contains(entry.resource);
  });
  auto baseline = Checker(history.entries).run_checks();
  int detected_count = 0, planted_count = 0;
  for (const Plant& plant : list_plants()) {
    std::vector<Entry> entries = history.entries;
    std::map<uint32_t, Entry*> previous_entries;
    const bool is_planted = std::ranges::any_of(entries, [&](Entry& entry) {
      if (entry.type != plant.type ||
          (entry.type == kRequest && !(entry.has_hold() && entry.mode == kEX))) {
        return false;
      }
      Entry* previous = previous_entries[entry.resource];
      previous_entries[entry.resource] = &entry;
      return previous && previous->outcome_ns < entry.outcome_ns &&
             plant.apply(*previous, entry, entries);
    });
    const bool is_detected =
        is_planted && Checker(entries).run_checks()[plant.check_name].violation_count >
                          baseline[plant.check_name].violation_count;
    if (!is_detected) {
      printf("plant for %s: %s\n", plant.check_name,
             is_planted ? "NOT DETECTED" : "the history has no suitable record");
    }
    planted_count += is_planted;
    detected_count += is_detected;
  }
  printf("planted violations detected: %d of %d\n", detected_count, planted_count);
  return detected_count != planted_count;
}

}  // namespace history::checking
