#include "bench/fault.hpp"

#include <fmt/format.h>

#include "bench/clock.hpp"
#include "bench/parsing.hpp"
#include "config/cluster_config.hpp"

namespace interlock::bench {

Result<Fault> parse_fault(std::string_view action, std::string_view nodes, Duration offset,
                          std::size_t node_count) {
  const auto* name =
      std::find_if(kFaultActionNames.begin(), kFaultActionNames.end(),
                   [&](std::string_view each) { return matches_keyword(action, each); });
  if (name == kFaultActionNames.end()) {
    return make_usage_error("fault action {} is not one of {}", quote_text(action),
                            fmt::join(kFaultActionNames, ", "));
  }
  Fault fault{static_cast<FaultAction>(name - kFaultActionNames.begin()), 0, offset};
  const bool is_on_voters = fault.action >= FaultAction::kill_voter;
  const std::size_t max_id = (is_on_voters ? kVoterCount : node_count) - 1;
  for (auto count = std::count(nodes.begin(), nodes.end(), ',') + 1; count > 0; --count) {
    const std::string_view text = take_prefix(nodes, ',');
    const std::optional<std::size_t> node = parse_number(text, max_id);
    if (!node) {
      return make_usage_error("{} {} is not an integer from 0 to {}",
                              is_on_voters ? "voter" : "node", quote_text(text), max_id);
    }
    (is_on_voters ? fault.voters : fault.nodes) |= get_node_bit(*node);
  }
  return fault;
}

Result<FaultOption> parse_fault_option(std::string_view text, std::size_t node_count) {
  constexpr double kMinPeriodSeconds = 0.01;
  const std::string_view action = take_prefix(text, ':');
  const std::string_view nodes = take_prefix(text, '@');
  const bool is_periodic = text.find('/') != std::string_view::npos;
  const std::optional<double> seconds = parse_number(take_prefix(text, '/'), 1e6);
  if (!seconds) {
    return make_usage_error("expected ACTION:NODES@SECONDS, such as kill:3@2.5");
  }
  const double period_seconds = parse_number(text, 1e6).value_or(0);
  if (is_periodic && period_seconds < kMinPeriodSeconds) {
    return make_usage_error("PERIOD {} is not a number of seconds from {}", quote_text(text),
                            kMinPeriodSeconds);
  }
  const bool is_on_master = matches_keyword(nodes, "master");
  Result<Fault> fault =
      parse_fault(action, is_on_master ? "0" : nodes, make_duration(*seconds), node_count);
  if (!fault.is_ok()) {
    return fault.get_status();
  }
  if (is_on_master && fault->voters != 0) {
    return make_usage_error("the voters have no master");
  }
  fault->is_on_master = is_on_master;
  return FaultOption{*fault, make_duration(period_seconds)};
}

}  // namespace interlock::bench
