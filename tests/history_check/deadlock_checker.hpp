// Checks the victims and the duration of deadlocks.
#pragma once

#include <functional>
#include <unordered_map>

#include "check_result.hpp"

namespace history::checking {

class DeadlockChecker {
 public:
  DeadlockChecker(const std::vector<Entry>& entries, CheckResults& results)
      : entries_(entries), results_(results) {}

  void check_deadlocks() {
    CheckResult &real_cycle = results_["deadlock_has_cycle"],
                &one_victim = results_["deadlock_one_victim"], &duration = results_["deadlock_2_s"];
    // A cycle of this workload stays within one resource class.
    std::map<std::pair<ResourceClass, int64_t>, EntryList> buckets;
    for (const Entry& entry : entries_) {
      if (entry.type != kRequest) {
        continue;
      }
      if (entry.transaction) {
        transactions_[entry.get_transaction_key()].push_back(&entry);
      }
      for (int64_t bucket = entry.call_ns / kBucketNs;
           entry.can_wait() && bucket <= get_possible_end(entry) / kBucketNs; ++bucket) {
        buckets[{get_class(entry.resource), bucket}].push_back(&entry);
      }
    }
    for (const Entry& victim : entries_) {
      if (victim.type != kRequest || victim.outcome != kDeadlock || victim.outcome_ns == 0) {
        continue;
      }
      EntryList concurrent;
      for (int64_t bucket = victim.call_ns / kBucketNs; bucket <= victim.outcome_ns / kBucketNs;
           ++bucket) {
        for (const Entry* other : buckets[{get_class(victim.resource), bucket}]) {
          const bool is_first_bucket =
              bucket == std::max(victim.call_ns, other->call_ns) / kBucketNs;
          if (is_first_bucket && other->call_ns <= victim.outcome_ns &&
              get_possible_end(*other) >= victim.call_ns) {
            concurrent.push_back(other);
          }
        }
      }
      const auto has_cycle_among = [&](const EntryList& requests) {
        return may_be_on_simultaneous_cycle(victim, requests) ||
               std::ranges::any_of(requests, [&](const Entry* other) {
                 const bool is_same_call =
                     victim.has_flag(kSharedOutcome) && other->has_flag(kSharedOutcome) &&
                     other->get_transaction_key() == victim.get_transaction_key();
                 return is_same_call && may_be_on_simultaneous_cycle(*other, requests);
               });
      };
      const bool has_cycle = has_cycle_among(concurrent);
      record_check(real_cycle, has_cycle, &victim);
      if (const ResourceClass resource_class = get_class(victim.resource);
          has_cycle && (resource_class == kRing || resource_class >= kMixed)) {
        EntryList costlier_requests = concurrent;
        std::erase_if(costlier_requests, [&](const Entry* other) {
          return get_victim_cost(other->transaction) < get_victim_cost(victim.transaction) &&
                 !may_be_spared(*other, victim, concurrent);
        });
        record_check(results_["deadlock_lowest_cost"], has_cycle_among(costlier_requests), &victim);
      }
      if (has_cycle && get_class(victim.resource) == kRing) {
        std::erase_if(concurrent, [&](const Entry* other) {
          return other != &victim && other->outcome == kDeadlock;
        });
        record_check(one_victim, may_be_on_cycle(victim, concurrent), &victim);
      }
    }
    // At each bucket boundary, finds the age of the oldest cycle among unimpaired clients, in steps
    // of 100 ms.
    check_cycle_ages(buckets, duration, true);
    check_cycle_ages(buckets, results_["deadlock_2_s_no_slow_member"], false);
  }

 private:
  // Whether the transaction of `request` may have survived another cycle after `request` and
  // `victim` were submitted. A new resolver assumes that of each request that was on a cycle.
  bool may_be_spared(const Entry& request, const Entry& victim, const EntryList& concurrent) {
    const int64_t start_ns = std::max(request.call_ns, victim.call_ns);
    if (has_overlap(node_fault_intervals, start_ns - 2 * kSecondNs, victim.outcome_ns)) {
      return true;
    }
    return get_class(victim.resource) != kRing &&
           std::ranges::any_of(concurrent, [&](const Entry* other) {
             return other != &victim && other != &request && other->outcome == kDeadlock &&
                    get_possible_end(*other) >= start_ns &&
                    may_share_cycle(*other, request, concurrent);
           });
  }

  // Whether `victim` and a request of the transaction of `request` may have waited for each other.
  bool may_share_cycle(const Entry& victim, const Entry& request, const EntryList& requests) {
    WaitGraph graph = build_possible_graph(requests);
    return std::ranges::any_of(graph.find_transitive_blockers(victim), [&](const Entry* blocker) {
      return blocker->get_transaction_key() == request.get_transaction_key() &&
             graph.find_transitive_blockers(*blocker).contains(&victim);
    });
  }

  // The wait-for graph of `requests`. The certain graph is a subgraph of the real one, and the
  // other a supergraph.
  struct WaitGraph {
    std::unordered_map<uint32_t, EntryList> waiters;
    // A hold, and a request of its transaction.
    std::unordered_map<uint32_t, std::vector<std::pair<const Entry*, const Entry*>>> holders;

    static bool is_certainly_ahead(const Entry& first, const Entry& second) {
      return first.has_flag(kConversion) != second.has_flag(kConversion)
                 ? first.has_flag(kConversion)
                 : first.queued_ns && first.queued_ns < second.call_ns;
    }
    // Calls visit(blocker, is_holder).
    template <typename Visitor>
    void visit_blockers(const Entry& request, bool is_certain, const Visitor& visit) {
      bool has_holder = false;  // A new request that conflicts with nothing is granted on arrival.
      for (const auto& [hold, other] : holders[request.resource]) {
        if (hold->get_lock_key() == request.get_lock_key() ||
            !has_conflict(hold->mode, request.mode)) {
          continue;
        }
        has_holder = true;
        visit(other, true);
      }
      for (const Entry* other : waiters[request.resource]) {
        if (other != &request &&
            (is_certain ? is_certainly_ahead(*other, request) &&
                              (request.queued_ns || request.has_flag(kConversion) ||
                               has_conflict(request.mode, other->mode) || has_holder)
                        : !is_certainly_ahead(request, *other))) {
          visit(other, false);
        }
      }
    }
    std::set<const Entry*> find_transitive_blockers(const Entry& request) {
      std::set<const Entry*> blockers;
      for (std::deque<const Entry*> frontier{&request}; !frontier.empty(); frontier.pop_front()) {
        visit_blockers(*frontier[0], false, [&](const Entry* blocker, bool) {
          if (blockers.insert(blocker).second) {
            frontier.push_back(blocker);
          }
        });
      }
      return blockers;
    }
  };

  // is_held(hold, request) selects among the other records of the request's transaction.
  template <typename Predicate>
  WaitGraph build_graph(const EntryList& requests, Predicate is_held) {
    WaitGraph graph;
    for (const Entry* request : requests) {
      graph.waiters[request->resource].push_back(request);
      for (const Entry* hold : transactions_[request->get_transaction_key()]) {
        if (hold != request && is_held(*hold, *request)) {
          graph.holders[hold->resource].emplace_back(hold, request);
        }
      }
    }
    return graph;
  }

  static int64_t get_possible_end(const Entry& request) {
    return request.outcome_ns ? request.outcome_ns : request.get_last_time() + 5 * kSecondNs;
  }

  // Whether all edges of one cycle through `victim` may have existed at the same time.
  bool may_be_on_simultaneous_cycle(const Entry& victim, const EntryList& requests) {
    if (!may_be_on_cycle(victim, requests)) {
      return false;
    }
    std::set<int64_t, std::greater<>> closing_times;
    for (const Entry* request : requests) {
      for (const Entry* entry : transactions_[request->get_transaction_key()]) {
        if (entry->call_ns >= victim.call_ns && entry->call_ns <= victim.outcome_ns) {
          closing_times.insert(entry->call_ns);
        }
      }
    }
    return std::ranges::any_of(closing_times, [&](int64_t time_ns) {
      EntryList pending;
      std::ranges::copy_if(requests, std::back_inserter(pending), [&](const Entry* request) {
        return request->call_ns <= time_ns && get_possible_end(*request) >= time_ns;
      });
      return may_be_on_cycle(victim, pending, time_ns);
    });
  }

  // Has each edge that may have existed at `time_ns`, or at any time if that is 0.
  WaitGraph build_possible_graph(const EntryList& requests, int64_t time_ns = 0) {
    return build_graph(requests, [&](const Entry& hold, const Entry& request) {
      const int64_t end_ns = !hold.is_granted() ? get_possible_end(hold)
                             : hold.end_ns      ? hold.end_ns
                                                : kNever;
      return hold.call_ns <= (time_ns ? time_ns : get_possible_end(request)) &&
             end_ns + (time_ns ? kMaxCallDelayNs : 0) >= std::max(time_ns, request.call_ns);
    });
  }

  bool may_be_on_cycle(const Entry& victim, const EntryList& requests, int64_t time_ns = 0) {
    WaitGraph graph = build_possible_graph(requests, time_ns);
    // Request, and whether the path to it passes a holder.
    std::set<std::pair<const Entry*, bool>> visited;
    std::deque<std::pair<const Entry*, bool>> frontier{{&victim, false}};
    for (; !frontier.empty() && !visited.contains({&victim, true}); frontier.pop_front()) {
      graph.visit_blockers(*frontier[0].first, false, [&](const Entry* blocker, bool is_holder) {
        if (const std::pair state(blocker, is_holder || frontier[0].second);
            visited.insert(state).second) {
          frontier.push_back(state);
        }
      });
    }
    return visited.contains({&victim, true});
  }

  const Entry* find_certain_cycle(const EntryList& requests, int64_t start_ns, int64_t end_ns) {
    WaitGraph graph = build_graph(requests, [&](const Entry& hold, const Entry& request) {
      const bool is_unimpaired =
          hold.client == request.client ||
          (hold.leased_end_ns >= end_ns && hold.client->leave_ns >= end_ns &&
           measure_overlap(hold.client->impairments, start_ns - 1, end_ns) == 0);
      return hold.is_granted() && hold.outcome_ns <= start_ns && is_unimpaired &&
             (hold.end_ns == 0 ||
              hold.end_ns >= (hold.lock_number == request.lock_number ? request.call_ns : end_ns));
    });
    std::unordered_map<const Entry*, bool> is_on_path;
    const Entry* cycle_member = nullptr;
    const std::function<void(const Entry*, bool)> visit_request = [&](const Entry* request, bool) {
      if (!is_on_path.emplace(request, true).second) {
        if (is_on_path[request]) {
          cycle_member = request;
        }
        return;
      }
      graph.visit_blockers(*request, true, visit_request);
      is_on_path[request] = false;
    };
    for (const Entry* request : requests) {
      visit_request(request, false);
    }
    return cycle_member;
  }

  void check_cycle_ages(std::map<std::pair<ResourceClass, int64_t>, EntryList> buckets,
                        CheckResult& duration, bool includes_slow_nodes) {
    std::set<const Entry*> late_members;
    for (auto& [key, requests] : buckets) {
      const int64_t time_ns = key.second * kBucketNs;
      const Entry* oldest_member = nullptr;
      int64_t age_ns = 0;
      for (int64_t tried_ns = 0;; tried_ns += 100 * kMillisecondNs) {
        std::erase_if(requests, [&](const Entry* request) {
          const Client& client = *request->client;
          return request->get_submission_time() > time_ns - tried_ns ||
                 std::min({request->get_wait_end_time(),
                           request->withdrawal_ns ? request->withdrawal_ns : kNever,
                           client.lease_end_ns, client.leave_ns}) < time_ns ||
                 measure_overlap(client.impairments, time_ns - tried_ns - 1, time_ns) > 0 ||
                 (!includes_slow_nodes &&
                  measure_overlap(client.slow_links, time_ns - tried_ns - 1, time_ns) > 0);
        });
        const Entry* member = find_certain_cycle(requests, time_ns - tried_ns, time_ns);
        if (!member) {
          break;
        }
        oldest_member = member;
        age_ns = tried_ns;
      }
      duration.worst_ns = std::max(duration.worst_ns, age_ns);
      if (oldest_member && (age_ns < 2 * kSecondNs || late_members.insert(oldest_member).second)) {
        record_check(duration, age_ns < 2 * kSecondNs, oldest_member);
      }
    }
  }

  const std::vector<Entry>& entries_;
  CheckResults& results_;
  std::unordered_map<uint64_t, EntryList> transactions_;
};

}  // namespace history::checking
