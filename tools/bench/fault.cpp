#include "bench/fault.hpp"

#include <fmt/format.h>

#include "bench/clock.hpp"
#include "bench/parsing.hpp"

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
  for (auto count = std::count(nodes.begin(), nodes.end(), ',') + 1; count > 0; --count) {
    const std::string_view text = take_prefix(nodes, ',');
    const std::optional<std::size_t> node = parse_number(text, node_count - 1);
    if (!node) {
      return make_usage_error("node {} is not an integer from 0 to {}", quote_text(text),
                              node_count - 1);
    }
    fault.nodes |= get_node_bit(*node);
  }
  return fault;
}

Result<Fault> parse_fault_option(std::string_view text, std::size_t node_count) {
  const std::string_view action = take_prefix(text, ':');
  const std::string_view nodes = take_prefix(text, '@');
  const std::optional<double> seconds = parse_number(text, 1e6);
  if (!seconds) {
    return make_usage_error("expected ACTION:NODES@SECONDS, such as kill:3@2.5");
  }
  return parse_fault(action, nodes, make_duration(*seconds), node_count);
}

}  // namespace interlock::bench
