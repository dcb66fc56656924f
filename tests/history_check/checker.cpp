// Checks the histories in DIRECTORY against Interlock's promises. It uses no Interlock code.
// Usage: history_checker DIRECTORY
//     [--plant | --dump NAME|RECORD_TYPE|PROCESS:TRANSACTION FROM_S TO_S]
//
// Exit status 1 for a violation or, with --plant, for an undetected planted violation.
#include "plants.hpp"

using namespace history;
using namespace history::checking;

int main(int argument_count, char** arguments) {
  History history = argument_count >= 2 ? load_history(arguments[1]) : History();
  if (history.entries.empty()) {
    fprintf(stderr, "expected a DIRECTORY with .history files as the first argument\n");
    return 2;
  }
  const std::string option = argument_count > 2 ? arguments[2] : "";
  if (option == "--plant") {
    return run_plants(history);
  }
  Checker checker(history.entries);
  if (option == "--dump" && argument_count == 6) {
    for (const Entry& entry : history.entries) {
      const bool is_in_range =
          to_seconds(entry.call_ns) <= atof(arguments[5]) &&
          double(std::max(entry.get_last_time(), entry.hold_end_ns) - origin_ns) / kSecondNs >=
              atof(arguments[4]);
      if (is_in_range &&
          (entry.type == kRecovery || get_name(entry.resource) == arguments[3] ||
           kTypeNames[entry.type] == std::string(arguments[3]) ||
           std::to_string(entry.client->process_number) + ":" + std::to_string(entry.transaction) ==
               arguments[3])) {
        puts(format_entry(entry).c_str());
      }
    }
    return 0;
  }
  uint64_t violation_count = 0, request_count = 0, outcome_counts[std::size(kOutcomeNames)] = {};
  for (const auto& [name, result] : checker.run_checks()) {
    printf("%-20s checked=%-9lu violations=%lu", name.c_str(), result.checked_count,
           result.violation_count);
    if (result.worst_ns) {
      printf(" worst_s=%.3f", double(result.worst_ns) / kSecondNs);
    }
    printf("\n%s", result.examples.c_str());
    violation_count += result.violation_count;
  }
  for (const Entry& entry : history.entries) {
    request_count += entry.type == kRequest;
    outcome_counts[entry.outcome] += entry.type == kRequest && entry.outcome_ns;
  }
  const auto count_requests = [&](auto is_selected) {
    return std::ranges::count_if(history.entries, [&](const Entry& entry) {
      return entry.type == kRequest && is_selected(entry);
    });
  };
  printf("requests: socket=%ld attached=%ld",
         count_requests([](const Entry& entry) { return entry.client->uses_socket; }),
         count_requests([](const Entry& entry) {
           return entry.client->is_attached && !entry.client->uses_socket;
         }));
  for (const auto& [name, flag] : {std::pair{"conversion", kConversion},
                                   {"hold_at_least", kHoldAtLeast},
                                   {"persistent", kPersistent},
                                   {"orphan_adoption", kOrphanAdoption},
                                   {"retained_adoption", kRetainedAdoption},
                                   {"unacknowledged", kUnacknowledged}}) {
    printf(" %s=%ld", name,
           count_requests([flag = flag](const Entry& entry) { return entry.has_flag(flag); }));
  }
  printf(
      " unpolled_conversion=%lu multi_lock_call=%lu prefetch=%lu rollback=%lu "
      "demotion_report=%lu\n",
      history.unpolled_conversion_count, history.multi_lock_count, history.prefetch_count,
      history.rollback_count, history.demotion_count);
  printf("outcomes:");
  for (size_t outcome = 0; outcome < std::size(kOutcomeNames); ++outcome) {
    printf(" %s=%lu", kOutcomeNames[outcome], outcome_counts[outcome]);
  }
  printf(" local_grants=%lu recalls=%lu\n%lu violations in %lu requests\n",
         history.local_grant_count, history.recall_count, violation_count, request_count);
  return violation_count != 0;
}
