// Lockspaces in operator reports.
#pragma once

#include "admin/client/report_json.hpp"

namespace interlock::admin {

inline const LockspaceTable& get_lockspaces(const Survey& survey) {
  return survey.newest.record.lockspaces.value;
}

// A quota is null if it is each node's configured limit, and `user_ids` is "all" or a list.
Json make_definition_json(const LockspaceDefinition& definition);
// Returns each lockspace's definition, and its use summed over the nodes. With an `earlier` survey
// it also has the rates since then.
Json make_lockspaces_json(const Survey* earlier, const Survey& later);

// Nodes report qualified names. In each object of `report`, this replaces a `name` or a `global_id`
// by the client's, and adds `lockspace`. It changes nothing in a cluster without lockspaces.
void split_qualified_names(const LockspaceTable& table, Json& report);

}  // namespace interlock::admin
