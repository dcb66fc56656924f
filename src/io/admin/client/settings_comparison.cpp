#include "admin/client/settings_comparison.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <map>

#include "admin/client/formatting.hpp"
#include "base/text.hpp"
#include "membership/record_changes.hpp"

namespace interlock::admin {
namespace {

struct Hosts {
  NodeMask nodes = 0;
  bool includes_local_file = false;
};

using HostsByValue = std::map<std::string, Hosts>;

std::string describe_values(const std::string& key, const HostsByValue& values) {
  std::vector<std::string> groups;
  for (const auto& [value, hosts] : values) {
    std::vector<std::string> locations;
    if (hosts.nodes != 0) {
      locations.push_back("on " + format_nodes(hosts.nodes));
    }
    if (hosts.includes_local_file) {
      locations.emplace_back("in this host's file");
    }
    groups.push_back(fmt::format("{} {}", escape_bytes(value), fmt::join(locations, " and ")));
  }
  return fmt::format("{} is {}", escape_bytes(key), fmt::join(groups, "; "));
}

// Returns the member whose address `key` names, or 0.
NodeMask find_addressed_member(const Survey& survey, const std::string& key) {
  return select_nodes(survey.newest.record.get_member_nodes(),
                      [&key](NodeId node) { return key == fmt::format("node.{}.address", node); });
}

// Returns whether every file has the same address for `member`, which has yet to restart with it.
bool is_restart_pending(const Survey& survey, NodeMask member, const HostsByValue& values) {
  const auto node = survey.nodes.find(std::countr_zero(member));
  if (node == survey.nodes.end() || !node->second.report) {
    return false;
  }
  const std::string next_value = fmt::format("\"{}\"", node->second.report->next_address);
  return std::ranges::all_of(values, [&](const auto& entry) {
    return entry.first == next_value ||
           (entry.second.nodes == member && !entry.second.includes_local_file);
  });
}

}  // namespace

void compare_settings(const Survey& survey, Diagnosis& diagnosis) {
  std::map<std::string, HostsByValue> values_by_key;
  Hosts all_hosts{.includes_local_file = true};
  for (const Setting& setting : survey.local_settings) {
    values_by_key[setting.key][setting.value].includes_local_file = true;
  }
  for (const auto& [id, node] : survey.nodes) {
    if (node.report) {
      all_hosts.nodes |= get_node_bit(id);
      for (const Setting& setting : node.report->settings) {
        values_by_key[setting.key][setting.value].nodes |= get_node_bit(id);
      }
    }
  }
  for (auto& [key, values] : values_by_key) {
    const NodeMask member = values.size() > 1 ? find_addressed_member(survey, key) : 0;
    const bool is_mismatch = member != 0 && !is_restart_pending(survey, member, values);
    Hosts other_hosts = all_hosts;
    // The previous release lacks the keys of the fixed tables that this one has added.
    if (!key.starts_with("node.") && !key.starts_with("voter.")) {
      other_hosts.nodes &= ~find_nodes_without_version(survey.newest.record, kMaxProtocolVersion);
    }
    for (const auto& [value, hosts] : values) {
      other_hosts.nodes &= ~hosts.nodes;
      other_hosts.includes_local_file &= !hosts.includes_local_file;
    }
    if (other_hosts.nodes != 0 || other_hosts.includes_local_file) {
      values["absent"] = other_hosts;
    }
    if (is_mismatch) {
      diagnosis.problems.push_back({"address_mismatch", member, describe_values(key, values)});
    } else if (values.size() > 1) {
      diagnosis.warnings.push_back({"config_drift", 0, describe_values(key, values)});
    }
  }
}

}  // namespace interlock::admin
