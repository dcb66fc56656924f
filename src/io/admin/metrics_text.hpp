// A node's metrics in the Prometheus text format. docs/reference/metrics.md lists them.
#pragma once

#include <string>

#include "admin/messages.hpp"

namespace interlock::admin {

// No resource name or transaction label appears in the result, so its size is bounded.
std::string format_metrics(const NodeReport& report, std::string_view cluster_id, NodeId node);

}  // namespace interlock::admin
