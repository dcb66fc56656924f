#include "admin/client/lockspace_report.hpp"

#include <cmath>

#include "base/text.hpp"

namespace interlock::admin {
namespace {

using UsageField = std::pair<const char*, std::uint64_t LockspaceReport::*>;

constexpr auto kLockspaceSizes = std::to_array<UsageField>({
    {"lock_count", &LockspaceReport::lock_count},
    {"transaction_count", &LockspaceReport::transaction_count},
    {"pending_request_count", &LockspaceReport::pending_request_count},
});
constexpr auto kLockspaceRates = std::to_array<UsageField>({
    {"requests_per_s", &LockspaceReport::request_count},
    {"deadlocks_per_s", &LockspaceReport::deadlock_count},
    {"timeouts_per_s", &LockspaceReport::timeout_count},
    {"retryable_per_s", &LockspaceReport::retryable_count},
});

Json make_quota_json(std::optional<std::uint32_t> quota) { return quota ? Json(*quota) : Json(); }

// A node that does not know `lockspace` yet has not used it.
LockspaceReport get_lockspace_report(const NodeReport& report, LockspaceId lockspace) {
  const std::vector<LockspaceReport>& lockspaces = report.lockspaces.value;
  return lockspace < lockspaces.size() ? lockspaces[lockspace] : LockspaceReport();
}

std::uint64_t sum_lockspace_size(const Survey& survey, LockspaceId lockspace, UsageField field) {
  std::uint64_t sum = 0;
  for (const auto& [id, node] : survey.nodes) {
    sum += node.report ? get_lockspace_report(*node.report, lockspace).*field.second : 0;
  }
  return sum;
}

double sum_lockspace_rate(const Survey& earlier, const Survey& later, LockspaceId lockspace,
                          UsageField field) {
  double rate = 0;
  for (const auto& [id, node] : later.nodes) {
    const auto entry = earlier.nodes.find(id);
    if (entry == earlier.nodes.end() || !node.report) {
      continue;
    }
    if (const std::optional<NodeReport>& first = entry->second.report;
        first && first->self == node.report->self && first->time < node.report->time) {
      rate += (get_lockspace_report(*node.report, lockspace).*field.second -
               get_lockspace_report(*first, lockspace).*field.second) /
              std::chrono::duration<double>(node.report->time - first->time).count();
    }
  }
  return std::round(rate * 10) / 10;
}

}  // namespace

Json make_definition_json(const LockspaceDefinition& definition) {
  return {{"max_lock_count", make_quota_json(definition.max_lock_count)},
          {"max_transaction_count", make_quota_json(definition.max_transaction_count)},
          {"max_pending_request_count", make_quota_json(definition.max_pending_request_count)},
          {"share", definition.share},
          {"disk_access", get_disk_access_name(definition.disk_access)},
          {"has_recovery_handler", definition.has_recovery_handler},
          {"user_ids", definition.user_ids ? Json(*definition.user_ids) : Json("all")}};
}

Json make_lockspaces_json(const Survey* earlier, const Survey& later) {
  const LockspaceTable& table = get_lockspaces(later);
  Json list = Json::array();
  for (LockspaceId lockspace = 0; lockspace < table.get_lockspace_count(); ++lockspace) {
    Json object = make_definition_json(table.get_definition(lockspace));
    object["lockspace"] = table.get_definition(lockspace).name;
    for (const UsageField& field : kLockspaceSizes) {
      object[field.first] = sum_lockspace_size(later, lockspace, field);
    }
    if (earlier != nullptr) {
      for (const UsageField& field : kLockspaceRates) {
        object[field.first] = sum_lockspace_rate(*earlier, later, lockspace, field);
      }
    }
    list.push_back(std::move(object));
  }
  return list;
}

void split_qualified_names(const LockspaceTable& table, Json& report) {
  if (table.is_empty() || !report.is_structured()) {
    return;
  }
  for (Json& element : report) {
    split_qualified_names(table, element);
  }
  for (const char* const key : {"name", "global_id"}) {
    if (report.contains(key) && report[key].is_string()) {
      const std::string name = unescape_bytes(report[key].get<std::string>()).value_or("");
      report[key] = escape_bytes(table.remove_tag(name));
      report["lockspace"] = table.get_definition(table.get_lockspace(name)).name;
    }
  }
}

}  // namespace interlock::admin
