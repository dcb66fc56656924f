// A question about the locks of the whole cluster.
#pragma once

#include "protocol/encoded_list.hpp"
#include "protocol/validation.hpp"

namespace interlock {

inline constexpr std::size_t kMaxLockQueryCount = 65536;

enum class LockQueryType : std::uint8_t {
  resource,
  list_orphans,
  purge_orphans,
  // For these three, the filter's name is a global ID. The first returns one LockDetails for each
  // prepared transaction, with its global ID as the name.
  list_prepared,
  list_prepared_locks,
  end_prepared,
};

struct LockQuery {
  LockQueryType type = LockQueryType::resource;
  OrphanFilter filter;  // For LockQueryType::resource, only its name counts.
  // Each released orphan restarts the timeout of this purge, so that its size does not end it.
  bool restarts_timeout = false;
};

// Both names are qualified, so a filter selects only names of its own lockspace.
inline bool matches_name(const LockspaceTable& lockspaces, const OrphanFilter& filter,
                         std::string_view name) {
  const std::string_view prefix = lockspaces.remove_tag(filter.name);
  return filter.is_prefix || prefix.empty()
             ? lockspaces.get_lockspace(name) == lockspaces.get_lockspace(filter.name) &&
                   lockspaces.remove_tag(name).starts_with(prefix)
             : name == filter.name;
}

inline Status make_query_limit_error() {
  return {RetryCause::limit,
          fmt::format("this node has {} unanswered lock queries", kMaxLockQueryCount)};
}

inline Status validate_query(const LockQuery& query) {
  if (query.type >= LockQueryType::list_prepared) {
    return query.type == LockQueryType::list_prepared && query.filter.name.empty()
               ? Status()
               : validate_global_id(query.filter.name);
  }
  if (query.type == LockQueryType::resource || !query.filter.name.empty()) {
    return validate_name(query.filter.name);
  }
  return query.type == LockQueryType::purge_orphans && !query.filter.transaction
             ? make_argument_error("a purge needs a name or a transaction ID")
             : Status();
}

// In the order of their names.
inline std::vector<LockDetails> decode_query_result(const EncodedList<LockDetails>& result) {
  std::vector<LockDetails> locks = result.decode_elements();
  if (!std::ranges::is_sorted(locks, {}, &LockDetails::name)) {
    std::ranges::stable_sort(locks, {}, &LockDetails::name);
  }
  return locks;
}

}  // namespace interlock
