// Checks a history against the promises. Every recorded hold is a subset of the real one: it
// starts after the grant, and ends before the call that ends it.
#pragma once

#include <unordered_map>
#include <utility>

#include "deadlock_checker.hpp"

namespace history::checking {

class Checker {
 public:
  explicit Checker(std::vector<Entry>& entries) : entries_(entries) {
    for (const Entry& entry : entries) {
      (entry.type == kRequest ? requests_[entry.resource] : other_entries_[entry.type])
          .push_back(&entry);
      int64_t& lease_end_ns = last_lease_ends_[entry.client->incarnation_key];
      lease_end_ns = std::max(lease_end_ns, entry.client->lease_end_ns);
    }
    for (const Entry& entry : entries) {
      if (entry.is_adoption() || entry.type == kPurge || entry.type == kRetainedRelease) {
        takeovers_[entry.resource].push_back(&entry);
      }
    }
    for (Entry& entry : entries) {
      if (entry.is_granted()) {
        derive_hold(entry);
      }
    }
    std::map<const Client*, const Entry*> previous_states;
    for (const Entry* state : other_entries_[kMembership]) {
      const Entry* previous = std::exchange(previous_states[state->client], state);
      const Interval interval{
          state->call_ns - kSecondNs / 2,
          (state->mode || state->flags ? state->get_last_time() : state->call_ns) + kSecondNs / 5};
      if (previous && previous->token != state->token) {
        epoch_changes_.push_back({previous->get_last_time(), state->call_ns});
      }
      if (state->flags) {
        recovery_intervals_.push_back(interval);
      }
      if (state->flags || state->mode || !previous || previous->token != state->token) {
        rebuild_intervals_.push_back(interval);
      }
    }
    epoch_changes_ = merge_intervals(epoch_changes_);
    recovery_intervals_ = merge_intervals(recovery_intervals_);
    rebuild_intervals_ = merge_intervals(rebuild_intervals_);
  }

  CheckResults run_checks() {
    for (const auto& [resource, requests] : requests_) {
      EntryList holds;
      std::ranges::copy_if(requests, std::back_inserter(holds), &Entry::has_hold);
      std::ranges::stable_sort(holds, {}, &Entry::hold_start_ns);
      check_exclusion(holds);
      check_tokens(holds);
      check_values(requests, holds);
      check_order(requests, holds);
      check_outcomes(requests);
      check_adoptions(requests);
      check_orphan_listings(resource, holds);
      check_orphan_origins(resource, requests);
      check_blockers(requests);
      check_notices(requests, holds);
    }
    check_model_errors();
    check_disk_writes();
    check_recoveries();
    DeadlockChecker(entries_, results_).check_deadlocks();
    return results_;
  }

 private:
  // Returns the earliest time at which `hold` may have been adopted, purged or released by a
  // recovery handler. A retained lock that is not persistent outlasts its adoption.
  int64_t find_takeover_time(const Entry& hold) {
    int64_t time_ns = kNever;
    for (const Entry* other : takeovers_[hold.resource]) {
      const bool has_failed = other->type == kRequest && other->outcome_ns &&
                              other->outcome != kOk && other->outcome != kFenced;
      const int64_t last_effect_ns =
          other->outcome_ns ? other->outcome_ns : other->client->lease_end_ns + 10 * kSecondNs;
      if (other != &hold && !has_failed &&
          (hold.has_flag(kPersistent) || other->type == kRetainedRelease) &&
          last_effect_ns > hold.hold_start_ns) {
        time_ns = std::min(time_ns, other->call_ns);
      }
    }
    return time_ns;
  }

  void derive_hold(Entry& hold) {
    const Client& client = *hold.client;
    hold.hold_start_ns = hold.outcome_ns;
    const bool is_released = hold.end_ns && hold.end_type != kEndedAfterFence;
    const int64_t own_end_ns = std::min(is_released ? hold.end_ns : kNever, client.detach_ns);
    hold.hold_end_ns = hold.leased_end_ns =
        std::min({hold.end_ns ? hold.end_ns : kNever, client.detach_ns, client.lease_end_ns});
    if (hold.is_persistent() && (!is_released || hold.end_type == kOrphaned)) {
      hold.hold_end_ns = std::max(hold.hold_end_ns, find_takeover_time(hold));
    } else if (own_end_ns > hold.leased_end_ns && client.has_recovery_handler &&
               (hold.mode == kCW || hold.mode >= kPW)) {
      int64_t end_ns = std::min(own_end_ns, find_takeover_time(hold));
      for (const Entry* recovery : other_entries_[kRecovery]) {
        if (recovery->transaction == client.incarnation_key && recovery->outcome_ns) {
          end_ns = std::min(end_ns, recovery->outcome_ns);
        }
      }
      hold.hold_end_ns = std::max(hold.hold_end_ns, end_ns);
    }
  }

  void check_exclusion(const EntryList& holds) {
    CheckResult &exclusion = results_["exclusion"], &retention = results_["retained_lock"],
                &orphan = results_["orphan_lasts"];
    CheckResult& late_release = results_["release_after_fenced"];
    for (auto position = holds.begin(); position != holds.end(); ++position) {
      const Entry &hold = **position, *rival = nullptr;
      for (auto later = position + 1;
           !rival && later != holds.end() && (*later)->hold_start_ns < hold.hold_end_ns; ++later) {
        // SIGKILL can arrive between the records of a conversion's grant and of the end of its
        // earlier mode.
        const bool is_same_lock = (*later)->get_lock_key() == hold.get_lock_key();
        const bool adopts_hold =
            (*later)->has_flag(kRetainedAdoption) && (*later)->hold_start_ns >= hold.leased_end_ns;
        if (!is_same_lock && !adopts_hold && has_conflict(hold.mode, (*later)->mode)) {
          rival = *later;
        }
      }
      const bool is_exclusive = !rival || rival->hold_start_ns >= hold.leased_end_ns;
      record_check(exclusion, is_exclusive, &hold, rival);
      CheckResult& extension = hold.end_type == kEndedAfterFence ? late_release
                               : hold.has_flag(kPersistent)      ? orphan
                                                                 : retention;
      if (is_exclusive && hold.hold_end_ns > hold.leased_end_ns) {
        record_check(extension, !rival, &hold, rival);
      }
    }
  }

  void check_tokens(const EntryList& holds) {
    CheckResult& result = results_["fencing_token"];
    const Entry* previous = nullptr;
    for (const Entry* hold : holds) {
      if (hold->mode < kPW || hold->has_flag(kDownConversion | kTokenUnknown) ||
          (hold->token == 0 && hold->submitted_ns == 0)) {
        continue;
      }
      record_check(result, hold->token > (previous ? previous->token : 0), hold, previous);
      previous = hold;
    }
  }

  static bool writes_value(const Entry& writer) {
    return writer.written_version && writer.end_ns &&
           (writer.end_type == kReleased || writer.end_type == kConvertedDown);
  }
  static bool invalidates_value(const Entry& writer) {
    return !writes_value(writer) &&
           (writer.end_ns == 0 || writer.end_type == kInvalidated || writer.end_type == kOrphaned ||
            writer.end_type == kEndedAfterFence || writer.is_adoption());
  }

  void check_values(const EntryList& requests, const EntryList& holds) {
    CheckResult &stale = results_["value_not_stale"], &empty = results_["value_not_empty"],
                &lasting = results_["value_lasts"], &ending = results_["value_ends"];
    std::unordered_map<uint64_t, const Entry*> writers_by_version;
    // The times at which a lock may have invalidated the value.
    std::vector<Interval> invalidations;
    for (const Entry* request : requests) {
      if (writes_value(*request) &&
          (request->is_granted() || !writers_by_version.contains(request->written_version))) {
        writers_by_version[request->written_version] = request;
      }
      const bool may_be_granted =
          request->outcome_ns == 0 || request->outcome == kOk || request->outcome == kFenced;
      const bool may_lose_end = !request->acknowledged_ns &&
                                request->client->detach_ns < request->end_ns + 20 * kSecondNs &&
                                request->client->heartbeat_ns < request->end_ns + kSecondNs;
      // An attached process can submit a down-conversion before it learns of its node's eviction.
      const bool ends_after_lease =
          request->end_ns > last_lease_ends_[request->client->incarnation_key];
      if (request->mode >= kPW && may_be_granted &&
          (invalidates_value(*request) || may_lose_end || ends_after_lease)) {
        invalidations.push_back({request->call_ns, get_latest_end(*request)});
      }
    }
    invalidations = merge_intervals(std::move(invalidations));
    // The holds that changed the value, and when each change had certainly reached the master.
    EntryList writers;
    std::vector<int64_t> visibility_times;
    std::vector<Interval> lock_intervals;
    for (auto position = holds.begin(); position != holds.end(); ++position) {
      const Entry& hold = **position;
      lock_intervals.push_back({!hold.has_flag(kConversion)  ? hold.hold_start_ns
                                : hold.has_flag(kPolledLate) ? hold.submitted_ns
                                                             : hold.call_ns,
                                hold.leased_end_ns});
      if (hold.mode < kPW || !(writes_value(hold) || invalidates_value(hold))) {
        continue;
      }
      const auto successor = std::find_if(position + 1, holds.end(), [&](const Entry* other) {
        return has_conflict(hold.mode, other->mode) && !other->has_flag(kDownConversion);
      });
      writers.push_back(&hold);
      visibility_times.push_back(std::min(
          hold.acknowledged_ns && hold.end_type != kOrphaned ? hold.acknowledged_ns : kNever,
          successor != holds.end() ? (*successor)->outcome_ns : kNever));
    }
    lock_intervals = merge_intervals(std::move(lock_intervals));
    for (const Entry* reader : holds) {
      if (reader->read_version == kNotRead) {
        continue;
      }
      record_check(empty, reader->read_version != kEmptyValue,
                   reader);  // A value starts invalid, and no client writes an empty one.
      if (get_class(reader->resource) == kPrivate && reader->has_flag(kExpectsGrant)) {
        record_check(ending, reader->read_version == kInvalidValue, reader);
      }
      const size_t earlier_count =
          std::ranges::lower_bound(writers, reader->hold_start_ns, {}, &Entry::hold_start_ns) -
          writers.begin();
      size_t visible_count = earlier_count;
      while (visible_count && !has_conflict(writers[visible_count - 1]->mode, reader->mode) &&
             visibility_times[visible_count - 1] > reader->call_ns) {
        --visible_count;
      }
      const Entry* latest = visible_count ? writers[visible_count - 1] : nullptr;
      if (reader->read_version > kEmptyValue) {
        const auto writer = writers_by_version.find(reader->read_version);
        // A join may refresh the copy of an NL or CR lock after its grant.
        const bool was_written =
            writer != writers_by_version.end() &&
            (reader->mode <= kCR || writer->second->end_ns < reader->outcome_ns);
        record_check(stale,
                     was_written && (!latest || std::max(writer->second->call_ns,
                                                         writer->second->hold_start_ns) >=
                                                    latest->hold_start_ns),
                     reader, latest);
      } else if (latest && writes_value(*latest) && !has_persistent_locks(reader->resource)) {
        const Interval& interval = *(std::ranges::upper_bound(lock_intervals, latest->hold_start_ns,
                                                              {}, &Interval::start_ns) -
                                     1);
        const bool may_be_invalid =
            interval.end_ns < reader->outcome_ns ||
            has_overlap(invalidations, latest->end_ns, reader->outcome_ns) ||
            has_overlap(rebuild_intervals_, latest->end_ns, reader->outcome_ns);
        record_check(lasting, may_be_invalid, reader, latest);
      }
    }
  }

  // The time after which the master certainly no longer has the mode or the request of `entry`,
  // unless it is retained.
  int64_t get_latest_end(const Entry& entry) {
    if (entry.acknowledged_ns) {
      return entry.acknowledged_ns;
    }
    if (entry.is_granted() && entry.end_type == kConvertedUp) {
      return entry.end_ns;
    }
    const Client& client = *entry.client;
    const int64_t recorded_ns = entry.is_granted()
                                    ? (entry.end_ns ? std::max(entry.end_ns, entry.outcome_ns) : 0)
                                    : entry.outcome_ns;
    int64_t end_ns =
        recorded_ns
            ? recorded_ns
            : std::max(entry.call_ns, std::min(client.detach_ns,
                                               std::max(client.lease_end_ns, client.heartbeat_ns) +
                                                   15 * kSecondNs));
    // The old mode of a conversion between CW and PR lasts until that conversion's outcome.
    if (entry.is_granted() && entry.end_type == kConvertedDown &&
        (entry.mode == kCW || entry.mode == kPR)) {
      return end_ns + 30 * kSecondNs;
    }
    end_ns += measure_overlap(client.pauses, end_ns, end_ns + kSecondNs);
    return end_ns + (has_overlap(fault_intervals, end_ns - kSecondNs / 2, end_ns + kSecondNs / 2)
                         ? 15 * kSecondNs
                         : kSecondNs / 2);
  }

  // A request is queued or refused, and a holder is notified, only if a conflicting lock or request
  // may exist.
  void check_blockers(const EntryList& requests) {
    CheckResult &conflict = results_["conflict_has_blocker"], &wait = results_["wait_has_blocker"],
                &notice = results_["notice_has_waiter"];
    if (has_persistent_locks(requests[0]->resource)) {
      return;
    }
    // Per mode and by call time: the two latest ends so far that belong to different locks.
    struct Prefix {
      int64_t call_ns = 0, end_ns = 0, second_end_ns = 0;
      uint64_t lock_key = 0;
    };
    std::vector<Prefix> blockers[kEX + 1], waiters[kEX + 1];
    const auto add_entry = [](std::vector<Prefix>& prefixes, const Entry& entry, int64_t end_ns) {
      Prefix prefix = prefixes.empty() ? Prefix() : prefixes.back();
      if (prefix.lock_key != entry.get_lock_key()) {
        prefix.second_end_ns = std::max(prefix.second_end_ns, std::min(prefix.end_ns, end_ns));
      }
      if (end_ns > prefix.end_ns) {
        std::tie(prefix.end_ns, prefix.lock_key) = std::pair(end_ns, entry.get_lock_key());
      }
      prefix.call_ns = entry.call_ns;
      prefixes.push_back(prefix);
    };
    const auto has_other_lock = [](const std::vector<Prefix>& prefixes, const Entry& entry,
                                   int64_t start_ns, int64_t end_ns) {
      const auto later = std::ranges::upper_bound(prefixes, end_ns, {}, &Prefix::call_ns);
      return later != prefixes.begin() &&
             (later[-1].lock_key != entry.get_lock_key() ? later[-1].end_ns
                                                         : later[-1].second_end_ns) >= start_ns;
    };
    std::unordered_map<uint64_t, int64_t> first_call_times;
    // An acknowledged release ends every earlier mode and request of its lock.
    std::unordered_map<uint64_t, int64_t> release_times;
    for (const Entry* request : requests) {
      if (request->acknowledged_ns && request->end_type == kReleased) {
        release_times[request->get_lock_key()] = request->acknowledged_ns;
      }
    }
    for (const Entry* request : requests) {
      const auto release = release_times.find(request->get_lock_key());
      const int64_t end_ns = std::min(get_latest_end(*request),
                                      release != release_times.end() ? release->second : kNever);
      if (!(request->has_flag(kNoWait) && request->outcome == kConflict) ||
          request->has_flag(kSharedOutcome)) {
        add_entry(blockers[request->mode], *request, end_ns);
      }
      if (request->can_wait() || request->has_flag(kNotifyBlockers)) {
        add_entry(waiters[request->mode], *request,
                  request->is_granted() ? request->outcome_ns : end_ns);
      }
      first_call_times.emplace(request->get_lock_key(), request->call_ns);
    }
    for (const Entry* request : requests) {
      for (int mode = kNL; mode <= kEX; ++mode) {
        const int64_t start_ns = first_call_times[request->get_lock_key()];
        if (request->notice_modes >> mode & 1) {
          record_check(notice,
                       has_other_lock(waiters[mode], *request, start_ns,
                                      request->end_ns ? request->end_ns + 10 * kSecondNs : kNever),
                       request);
        }
      }
      const int64_t answer_ns = request->queued_ns              ? request->queued_ns
                                : request->outcome == kConflict ? request->outcome_ns
                                                                : 0;
      if (!answer_ns || request->is_adoption() || request->has_flag(kSharedOutcome) ||
          has_overlap(recovery_intervals_, request->call_ns, answer_ns)) {
        continue;
      }
      // The known issue ORDER-200: in a rebuild, a conversion may get `queued` because of its own
      // held mode, and a request of a demoted master because of the witness record of its own void
      // grant.
      const bool may_be_demoted =
          has_overlap(request->client->impairments, request->call_ns, answer_ns) &&
          has_overlap(epoch_changes_, request->call_ns, answer_ns);
      bool has_blocker = request->queued_ns && (request->has_flag(kConversion) || may_be_demoted) &&
                         has_overlap(rebuild_intervals_, request->call_ns, answer_ns);
      for (int mode = kCR; mode <= kEX; ++mode) {
        has_blocker |=
            has_conflict(mode, request->mode)
                ? has_other_lock(blockers[mode], *request, request->call_ns, answer_ns)
                : request->has_flag(kConversion) &&
                      has_other_lock(waiters[mode], *request, request->call_ns, answer_ns);
      }
      record_check(request->queued_ns ? wait : conflict, has_blocker, request);
    }
  }

  // Between faults, a polling holder that blocks a queued request is told that mode or a stronger
  // one.
  void check_notices(const EntryList& requests, const EntryList& holds) {
    CheckResult& result = results_["notice_delivered"];
    for (const Entry* hold : holds) {
      if (hold->polled_ns < hold->hold_start_ns + kMaxNoticeDelayNs) {
        continue;
      }
      for (const Entry* waiter : requests) {
        if (!waiter->queued_ns || waiter->get_lock_key() == hold->get_lock_key() ||
            !has_conflict(hold->mode, waiter->mode)) {
          continue;
        }
        const int64_t start_ns = std::max(waiter->queued_ns, hold->hold_start_ns);
        const int64_t end_ns = std::min({hold->polled_ns, hold->leased_end_ns,
                                         waiter->get_wait_end_time(), waiter->client->lease_end_ns,
                                         waiter->withdrawal_ns ? waiter->withdrawal_ns : kNever});
        if (end_ns - start_ns < kMaxNoticeDelayNs ||
            has_overlap(fault_intervals, end_ns - 2 * kMaxNoticeDelayNs, end_ns) ||
            has_overlap(recovery_intervals_, start_ns, end_ns)) {
          continue;
        }
        bool is_notified = false;
        for (int mode = kCR; mode <= kEX; ++mode) {
          is_notified |= (hold->notice_modes >> mode & 1) && is_at_least(mode, waiter->mode);
        }
        record_check(result, is_notified, hold, waiter);
      }
    }
  }

  // A listing has each orphan that was acknowledged before it, and that nobody has tried to take
  // since.
  void check_orphan_listings(uint32_t resource, const EntryList& holds) {
    CheckResult& result = results_["orphan_listed"];
    const EntryList& listings = other_entries_[kOrphanListing];
    for (const Entry* hold : holds) {
      if (hold->end_type != kOrphaned || !hold->is_persistent() || !hold->acknowledged_ns ||
          hold->mode == kNL) {
        continue;
      }
      for (auto listing =
               std::ranges::upper_bound(listings, hold->acknowledged_ns, {}, &Entry::call_ns);
           listing != listings.end() && (*listing)->call_ns < hold->hold_end_ns; ++listing) {
        const Entry& entry = **listing;
        if (entry.resource == resource && entry.outcome == kOk && entry.outcome_ns &&
            entry.outcome_ns < hold->hold_end_ns) {
          record_check(result, entry.token >> hold->mode, &entry, hold);
        }
      }
    }
  }

  // A listed orphan needs a persistent lock that may have been orphaned since the latest purge of
  // its name began.
  void check_orphan_origins(uint32_t resource, const EntryList& requests) {
    if (!has_persistent_locks(resource)) {
      return;
    }
    CheckResult& result = results_["orphan_never_returns"];
    std::unordered_map<uint64_t, EntryList> locks;
    for (const Entry* request : requests) {
      locks[request->get_lock_key()].push_back(request);
    }
    std::vector<Interval> origins;
    for (const auto& [key, entries] : locks) {
      const auto has_entry = [&](auto predicate) {
        return std::ranges::any_of(entries, predicate);
      };
      if (!has_entry([](const Entry* entry) {
            return entry->has_flag(kPersistent | kRetainedAdoption);
          })) {
        continue;
      }
      const bool is_orphaned =
          has_entry([](const Entry* entry) { return entry->end_type == kOrphaned; });
      const Entry& first = *entries.front();
      int64_t end_ns = 0, acknowledged_ns = 0;
      for (const Entry* entry : entries) {
        end_ns =
            std::max({end_ns, entry->call_ns, entry->outcome_ns, entry->end_ns,
                      entry->is_granted() && !entry->end_ns ? entry->client->lease_end_ns : 0});
        if (entry->end_type == kReleased || entry->end_type == kOrphaned) {
          acknowledged_ns = std::max(acknowledged_ns, entry->acknowledged_ns);
        }
      }
      // A failed request may leave its lock persistent, and a failed adoption may orphan its lock
      // again.
      const bool has_undone_request = has_entry([](const Entry* entry) {
        return entry->has_flag(kPersistent | kRetainedAdoption) && !entry->is_granted() &&
               entry->outcome != kConflict;
      });
      const bool may_have_failed =
          std::min(first.client->lease_end_ns, first.client->leave_ns) < end_ns + 2 * kSecondNs;
      if ((has_undone_request && has_overlap(fault_intervals, first.call_ns - kSecondNs, end_ns)) ||
          (may_have_failed && !acknowledged_ns)) {
        origins.push_back({first.call_ns, end_ns + (may_have_failed ? 15 : 1) * kSecondNs});
      } else if (is_orphaned) {
        origins.push_back(
            {first.call_ns,
             acknowledged_ns
                 ? acknowledged_ns
                 : end_ns +
                       (has_overlap(fault_intervals, end_ns, end_ns + kSecondNs / 2) ? 30 : 1) *
                           kSecondNs / 2});
      }
    }
    origins = merge_intervals(std::move(origins));
    EntryList purges;
    std::ranges::copy_if(takeovers_[resource], std::back_inserter(purges), [](const Entry* entry) {
      return entry->type == kPurge && entry->outcome_ns && entry->outcome == kOk;
    });
    std::ranges::sort(purges, {}, &Entry::outcome_ns);
    for (const Entry* listing : other_entries_[kOrphanListing]) {
      if (listing->resource != resource || !listing->token || !listing->outcome_ns) {
        continue;
      }
      const auto later = std::ranges::lower_bound(purges, listing->call_ns, {}, &Entry::outcome_ns);
      const Entry* purge = later != purges.begin() ? later[-1] : nullptr;
      record_check(result, has_overlap(origins, purge ? purge->call_ns : 0, listing->outcome_ns),
                   listing, purge);
    }
  }

  void check_model_errors() {
    for (const Entry* error : other_entries_[kModelError]) {
      record_check(results_[kModelCheckNames[error->token]], false, error);
    }
    for (int check = 0; check < kModelCheckCount; ++check) {
      results_[kModelCheckNames[check]].checked_count = model_check_counts[check];
    }
  }

  void check_order(const EntryList& requests, const EntryList& holds) {
    CheckResult &queue_order = results_["queue_order"],
                &submission_order = results_["submission_order"];
    CheckResult &conversion_order = results_["conversion_first"],
                &fast_link_order = results_["submission_order_no_slow_link"];
    // For each hold, the end of the latest earlier hold that conflicts with it. The master granted
    // it after that.
    std::vector<int64_t> earliest_grant_times;
    int64_t latest_ends[kEX + 1] = {};
    for (const Entry* hold : holds) {
      int64_t& time_ns = earliest_grant_times.emplace_back(0);
      for (int mode = kCR; mode <= kEX; ++mode) {
        time_ns = std::max(time_ns, has_conflict(mode, hold->mode) ? latest_ends[mode] : 0);
      }
      latest_ends[hold->mode] = std::max(latest_ends[hold->mode], hold->leased_end_ns);
    }
    for (const Entry* waiter : requests) {
      // The request was certainly waiting until pending_end_ns.
      int64_t pending_end_ns = waiter->has_hold() ? waiter->outcome_ns : 0;
      if ((waiter->outcome == kTimeout || waiter->outcome == kCancelled) &&
          waiter->client->lease_end_ns > waiter->outcome_ns + kSecondNs) {
        pending_end_ns = waiter->withdrawal_ns;
      }
      if (!waiter->can_wait() || pending_end_ns == 0) {
        continue;
      }
      const Entry *overtaker = nullptr, *served_waiter = nullptr;
      for (auto position =
               std::ranges::upper_bound(holds, waiter->call_ns, {}, &Entry::hold_start_ns);
           position != holds.end() && (*position)->outcome_ns < pending_end_ns; ++position) {
        const Entry& other = **position;
        const bool may_go_first = other.is_adoption() || other.has_flag(kDownConversion) ||
                                  (other.has_flag(kConversion) && !waiter->has_flag(kConversion));
        if (!may_go_first && has_conflict(waiter->mode, other.mode) &&
            (!overtaker || other.call_ns > overtaker->call_ns)) {
          overtaker = &other;
        }
        if (!may_go_first && !other.has_flag(kConversion) &&
            has_conflict(waiter->mode, other.mode) &&
            earliest_grant_times[position - holds.begin()] > waiter->queued_ns) {
          served_waiter = &other;
        }
      }
      if (waiter->queued_ns && waiter->has_flag(kConversion)) {
        record_check(conversion_order, !served_waiter, waiter, served_waiter);
      }
      if (waiter->queued_ns) {
        record_check(queue_order, !overtaker || overtaker->call_ns < waiter->queued_ns, waiter,
                     overtaker);
      }
      if (waiter->has_flag(kHasPredecessor)) {
        continue;  // It is submitted at the grant of the call's previous name, which has no record.
      }
      int64_t lead_ns = overtaker ? overtaker->call_ns - waiter->get_submission_time() : 0;
      if (lead_ns > 0) {
        lead_ns -=
            measure_overlap(waiter->client->impairments, waiter->call_ns, overtaker->outcome_ns);
      }
      submission_order.worst_ns = std::max(submission_order.worst_ns, lead_ns);
      record_check(submission_order, lead_ns <= kMaxOvertakingNs, waiter, overtaker);
      // A slow link can delay the arrival, from which the promise counts, beyond kMaxOvertakingNs.
      if (!overtaker ||
          measure_overlap(waiter->client->slow_links, waiter->call_ns, overtaker->call_ns) == 0) {
        fast_link_order.worst_ns = std::max(fast_link_order.worst_ns, lead_ns);
        record_check(fast_link_order, lead_ns <= kMaxOvertakingNs, waiter, overtaker);
      }
    }
  }

  void check_outcomes(const EntryList& requests) {
    CheckResult &outcome = results_["outcome"], &release = results_["release_visible"],
                &delay = results_["delay_10_s"];
    CheckResult &timeout = results_["timeout_on_time"], &retry = results_["retry_cause"],
                &retained = results_["fail_if_retained"];
    for (const Entry* request : requests) {
      const int64_t end_ns = request->get_wait_end_time();
      // Contended rows have long queues even without a fault, so their waits count from the latest
      // fault.
      const int64_t start_ns =
          std::max(request->call_ns, get_class(request->resource) == kContended
                                         ? *std::prev(fault_start_times.upper_bound(end_ns))
                                         : 0);
      int64_t wait_ns = end_ns - start_ns;
      if (wait_ns > std::min(delay.worst_ns, 10 * kSecondNs)) {
        wait_ns -= measure_overlap(request->client->pauses, start_ns, end_ns);
      }
      delay.worst_ns = std::max(delay.worst_ns, wait_ns);
      record_check(delay, wait_ns <= 10 * kSecondNs, request);
      if (request->deadline_ns && request->deadline_ns < end_ns &&
          end_ns < request->client->leave_ns) {
        // An attached process keeps its timeouts while its node is paused, but a socket connection
        // cannot.
        const int64_t excess_ns =
            end_ns - request->deadline_ns -
            measure_overlap(request->client->own_pauses, request->call_ns, end_ns);
        timeout.worst_ns = std::max(timeout.worst_ns, excess_ns);
        record_check(timeout, excess_ns <= kMaxTimeoutDelayNs, request);
      }
      if (request->outcome_ns == 0) {
        continue;
      }
      if (request->outcome == kRetryable) {
        record_check(retry,
                     request->retry_cause != 0 &&
                         (request->retry_cause <= 4 ||
                          has_overlap(fault_intervals, request->call_ns - 10 * kSecondNs,
                                      request->outcome_ns)),
                     request);
      }
      const bool reports_retention = request->outcome == kConflict &&
                                     request->has_flag(kFailIfRetained) &&
                                     !request->has_flag(kNoWait);
      if (reports_retention) {
        record_check(retained,
                     has_overlap(recovery_intervals_, request->call_ns, request->outcome_ns),
                     request);
      }
      if (request->outcome_ns > request->client->leave_ns) {
        continue;
      }
      const bool is_withdrawn =
          request->withdrawal_ns && request->withdrawal_ns <= request->outcome_ns;
      const bool is_permitted[] = {
          true,
          request->has_flag(kNoWait) || request->is_adoption() || reports_retention,
          is_withdrawn,
          is_withdrawn,
          request->can_wait() || request->has_flag(kSharedOutcome),
          true,
          true,
          false,
          false};
      const bool is_try_lock =
          request->has_flag(kNoWait) || request->withdrawal_ns == request->call_ns;
      record_check(outcome,
                   is_permitted[request->outcome] &&
                       (!request->has_flag(kDownConversion) || request->outcome != kConflict) &&
                       !request->has_flag(kUnexpectedEvent) && !(is_try_lock && request->queued_ns),
                   request);
      if (request->has_flag(kUnacknowledged)) {
        const bool has_cause =
            is_withdrawn ||
            has_overlap(fault_intervals, request->call_ns - 10 * kSecondNs, request->outcome_ns);
        record_check(results_["unacknowledged_cause"],
                     request->has_flag(kDownConversion) && has_cause, request);
      }
      if (request->has_flag(kExpectsGrant)) {
        record_check(release, request->outcome != kConflict, request);
      }
    }
  }

  // An adopted EX orphan needs an earlier persistent request that did not certainly end.
  void check_adoptions(const EntryList& requests) {
    CheckResult& result = results_["orphan_has_origin"];
    if (get_class(requests[0]->resource) != kPrepared) {
      return;
    }
    EntryList origins, adoptions;
    for (const Entry* request : requests) {
      if (request->mode != kEX || !request->has_flag(kPersistent | kRetainedAdoption)) {
        continue;
      }
      const int64_t end_ns = request->is_granted() ? request->end_ns : request->outcome_ns;
      const bool has_outlived_end =
          end_ns && std::min(request->client->lease_end_ns, request->client->leave_ns) >
                        end_ns + 5 * kSecondNs;
      if (request->end_type == kOrphaned || !(request->acknowledged_ns || has_outlived_end)) {
        origins.push_back(request);
      }
      if (request->has_hold() && request->has_flag(kOrphanAdoption)) {
        adoptions.push_back(request);
      }
    }
    EntryList ordinary_holds;
    std::ranges::copy_if(requests, std::back_inserter(ordinary_holds), [](const Entry* request) {
      return request->has_hold() && !request->is_adoption();
    });
    std::ranges::sort(ordinary_holds, {}, &Entry::outcome_ns);
    for (const Entry* adoption : adoptions) {
      // An ordinary grant proves that no orphan existed at that time.
      const auto later =
          std::ranges::lower_bound(ordinary_holds, adoption->outcome_ns, {}, &Entry::outcome_ns);
      const Entry* proof = later == ordinary_holds.begin() ? nullptr : *(later - 1);
      const bool has_origin = std::ranges::any_of(origins, [&](const Entry* origin) {
        const int64_t last_effect_ns =
            origin->end_type == kOrphaned
                ? origin->outcome_ns
                : std::max(origin->call_ns, origin->client->lease_end_ns) + 15 * kSecondNs;
        return origin != adoption && origin->call_ns < adoption->outcome_ns &&
               (!proof || last_effect_ns >= proof->outcome_ns);
      });
      record_check(result, has_origin, adoption, proof);
    }
  }

  void check_disk_writes() {
    CheckResult &counter = results_["disk_counter"], &fence = results_["disk_fence"];
    std::map<uint32_t, const Entry*> latest_writes, first_recoveries;
    for (const Entry* recovery : other_entries_[kRecovery]) {
      first_recoveries.emplace(recovery->transaction, recovery);
    }
    for (const Entry* write : other_entries_[kDiskWrite]) {
      if (write->outcome_ns == 0 || write->outcome != kOk) {
        continue;
      }
      const Entry *&previous = latest_writes[write->resource],
                  *recovery = first_recoveries[write->client->incarnation_key];
      record_check(counter, !previous || write->token > previous->token, write, previous);
      if (recovery) {
        record_check(fence, write->call_ns < recovery->call_ns, write, recovery);
      }
      previous = write;
    }
  }

  // A handler starts after the failed incarnation's lease, and never beside another member's
  // handler.
  void check_recoveries() {
    CheckResult& result = results_["recovery_exclusive"];
    std::map<uint32_t, int64_t> lease_ends;
    for (const Entry& entry : entries_) {
      int64_t& end_ns = lease_ends[entry.client->incarnation_key];
      end_ns = std::max(end_ns, std::min(entry.client->lease_end_ns, entry.client->leave_ns));
    }
    const Entry* previous = nullptr;
    for (const Entry* recovery : other_entries_[kRecovery]) {
      if (recovery->call_ns > lease_ends[recovery->client->incarnation_key]) {
        continue;
      }
      const int64_t previous_end_ns =
          previous ? std::min({previous->outcome_ns ? previous->outcome_ns : kNever,
                               lease_ends[previous->client->incarnation_key],
                               previous->client->detach_ns})
                   : 0;
      record_check(
          result, recovery->call_ns >= std::max(previous_end_ns, lease_ends[recovery->transaction]),
          recovery, previous);
      previous = recovery;
    }
  }

  std::vector<Entry>& entries_;
  std::unordered_map<uint32_t, EntryList> requests_, takeovers_;  // By resource.
  std::map<int, EntryList> other_entries_;                        // By RecordType.
  std::vector<Interval> recovery_intervals_,
      rebuild_intervals_;  // As any member reported them, with a margin.
  CheckResults results_;
  std::vector<Interval> epoch_changes_;          // Each ends when a client first saw the new epoch.
  std::map<uint32_t, int64_t> last_lease_ends_;  // By incarnation, among all of its clients.
};

}  // namespace history::checking
