// What operators learn about a node's clients as a whole, and how they quiesce them. Both functions
// run on the engine's thread.
#pragma once

#include "admin/messages.hpp"
#include "dispatch/dispatch_context.hpp"
#include "runtime/node_log.hpp"

namespace interlock::detail {

void report_sessions(const DispatchContext& context, const admin::StatusQuery& query,
                     admin::NodeReport& report);

// The operator's command repeats this call, and so advances the QuiescePhase.
admin::QuiesceReport set_quiescing(DispatchContext& context, NodeLog& log, bool is_quiescing);

}  // namespace interlock::detail
