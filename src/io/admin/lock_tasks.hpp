// The tasks of the queries that scan locks. See query_task.hpp.
#pragma once

#include "admin/query_task.hpp"

namespace interlock::admin {

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const LocksQuery& query);
std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const WaitsQuery& query);
std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const PurgeQuery& query);
std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const TerminateQuery& query);
// These throw ProtocolError for a query that is out of range.
std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const PreparedQuery& query);
std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector,
                                       const QueueHeadsQuery& query);
std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const HoldersQuery& query);
std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const ActivityQuery& query);

}  // namespace interlock::admin
