// The options --name, --prefix and --lockspace of an operator's query.
#pragma once

#include "protocol/lockspace_table.hpp"

namespace interlock::admin {

// `query` has the fields of LocksQuery that concern names.
bool matches_name_filter(const LockspaceTable& table, const auto& query,
                         std::string_view qualified_name) {
  const std::string_view name = table.remove_tag(qualified_name);
  return (query.is_whole_name ? name == query.prefix : name.starts_with(query.prefix)) &&
         (query.lockspace.value.empty() ||
          query.lockspace.value == table.get_definition(table.get_lockspace(qualified_name)).name);
}

}  // namespace interlock::admin
