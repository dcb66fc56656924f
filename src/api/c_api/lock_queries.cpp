// The C API's queries of a resource's locks and of orphans.
#include "c_api/conversions.hpp"

using namespace interlock;
using namespace interlock::c_api;

namespace {

interlock_mode convert_optional_mode(std::optional<Mode> mode) {
  return mode ? static_cast<interlock_mode>(*mode) : -1;
}

OrphanFilter convert_filter(const interlock_orphan_filter* filter) {
  const interlock_orphan_filter source = read_struct(filter);
  OrphanFilter target{.name = make_text(source.name, source.name_size, "name"),
                      .is_prefix = source.is_prefix};
  if (source.transaction != nullptr) {
    target.transaction = {source.transaction->origin, source.transaction->sequence};
  }
  return target;
}

template <typename Query>
interlock_status run_visit_call(interlock_lock_visitor visit, void* context, Query query) {
  return run_call([&] {
    require_pointer(visit, "visit");
    return store_result(query(), [&](const std::vector<LockDetails>& locks) {
      for (const LockDetails& lock : locks) {
        const interlock_lock_details details{lock.name.data(),
                                             lock.name.size(),
                                             lock.label.data(),
                                             lock.label.size(),
                                             convert_incarnation(lock.owner),
                                             {lock.transaction.origin, lock.transaction.sequence},
                                             convert_optional_mode(lock.held_mode),
                                             convert_optional_mode(lock.requested_mode),
                                             lock.is_persistent,
                                             lock.is_orphan,
                                             lock.is_retained,
                                             convert_range(lock.range)};
        visit(&details, context);
      }
    });
  });
}

}  // namespace

interlock_status interlock_node_query_resource(interlock_node* node, const char* name,
                                               size_t name_size, interlock_lock_visitor visit,
                                               void* context) {
  return run_visit_call(visit, context, [&] {
    return unwrap(node).query_resource(make_text(name, name_size, "name"));
  });
}

interlock_status interlock_node_list_orphans(interlock_node* node,
                                             const interlock_orphan_filter* filter,
                                             interlock_lock_visitor visit, void* context) {
  return run_visit_call(visit, context,
                        [&] { return unwrap(node).list_orphans(convert_filter(filter)); });
}

interlock_status interlock_node_list_prepared_locks(interlock_node* node, const char* global_id,
                                                    size_t global_id_size,
                                                    interlock_lock_visitor visit, void* context) {
  return run_visit_call(visit, context, [&] {
    return unwrap(node).list_prepared_locks(make_text(global_id, global_id_size, "global_id"));
  });
}

interlock_status interlock_node_purge_orphans(interlock_node* node,
                                              const interlock_orphan_filter* filter,
                                              size_t* purged_count) {
  return run_call([&] {
    size_t& target = require_pointer(purged_count, "purged_count");
    return store_result(unwrap(node).purge_orphans(convert_filter(filter)),
                        [&](const std::vector<LockDetails>& locks) { target = locks.size(); });
  });
}
