// The JSON form of WaitSummary, in the history files and in `interlock waits --json`.
#pragma once

#include <nlohmann/json.hpp>

#include "admin/messages.hpp"

namespace interlock::admin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WaitParticipant, node, host, pid, transaction, label, mode,
                                   age_ms)

inline void to_json(nlohmann::json& json, const std::optional<WaitParticipant>& participant) {
  json = participant ? nlohmann::json(*participant) : nlohmann::json();
}

inline void from_json(const nlohmann::json& json, std::optional<WaitParticipant>& participant) {
  participant = json.is_null() ? std::nullopt : std::optional(json.get<WaitParticipant>());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WaiterGroup, oldest_request, wait_time_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WaitSummary, name, start_time_ms, end_time_ms, wait_time_ms,
                                   longest_wait_ms, waiting_count, waiters, first_request, holder,
                                   holder_count)

}  // namespace interlock::admin
