// HistoryQuery: merges the samples in one node's history files.
#pragma once

#include <filesystem>

#include "admin/query_task.hpp"

namespace interlock::admin {

// The task needs no running node.
std::unique_ptr<QueryTask> create_history_task(const NodeConfig& node, const HistoryQuery& query,
                                               LockspaceTable lockspaces);

}  // namespace interlock::admin
