// The C API's nodes and blocking calls.
#include <algorithm>

#include "base/statistics_fields.hpp"
#include "c_api/conversions.hpp"

using namespace interlock;
using namespace interlock::c_api;

namespace {

// Copies as many as fit, and returns the number of all.
std::uint32_t copy_incarnations(const std::vector<Incarnation>& source,
                                std::span<interlock_incarnation> target) {
  const auto count = static_cast<std::ptrdiff_t>(std::min(source.size(), target.size()));
  std::transform(source.begin(), source.begin() + count, target.begin(), convert_incarnation);
  return static_cast<std::uint32_t>(source.size());
}

}  // namespace

interlock_status interlock_stop_source_create(interlock_stop_source** source) {
  return run_handle_call(source, [] { return Result(std::stop_source()); });
}

interlock_status interlock_stop_source_request_stop(interlock_stop_source* source) {
  return run_call([&] { require_pointer(source, "source").value.request_stop(); });
}

void interlock_stop_source_destroy(interlock_stop_source* source) { delete source; }

interlock_status interlock_node_open(const char* config_path, uint32_t node_id,
                                     const interlock_node_options* options, interlock_node** node) {
  return run_handle_call(node, [&] {
    return Node::open(&require_pointer(config_path, "config_path"), node_id,
                      convert_options(options));
  });
}

interlock_status interlock_node_attach(const char* socket_path, interlock_node** node) {
  return run_handle_call(
      node, [&] { return Node::attach(&require_pointer(socket_path, "socket_path")); });
}

interlock_status interlock_node_attach_lockspace(const char* socket_path, const char* lockspace,
                                                 interlock_node** node) {
  return run_handle_call(node, [&] {
    return Node::attach(&require_pointer(socket_path, "socket_path"),
                        &require_pointer(lockspace, "lockspace"));
  });
}

interlock_status interlock_node_open_lockspace(interlock_node* node, const char* lockspace,
                                               interlock_node** lockspace_node) {
  return run_handle_call(lockspace_node, [&] {
    return unwrap(node).open_lockspace(&require_pointer(lockspace, "lockspace"));
  });
}

interlock_status interlock_node_leave(interlock_node* node) {
  return run_call([&] { return unwrap(node).leave(); });
}

void interlock_node_destroy(interlock_node* node) {
  // Running transactions continue during the leave.
  const std::shared_ptr<void> lifetime = node != nullptr ? std::move(node->lifetime) : nullptr;
  delete node;
}

bool interlock_node_is_lease_valid(const interlock_node* node) {
  return node != nullptr && node->value.is_lease_valid();
}

int64_t interlock_node_get_remaining_lease_ns(const interlock_node* node) {
  return node != nullptr ? node->value.get_remaining_lease().count() : 0;
}

interlock_status interlock_node_get_status(const interlock_node* node,
                                           interlock_node_status* status) {
  return run_call([&] {
    const NodeStatus source = unwrap(node).get_status();
    interlock_node_status target{.state = static_cast<interlock_node_state>(source.state)};
    source.reason.copy(target.reason, sizeof(target.reason) - 1);
    OutputStruct(status, "status").write(target);
  });
}

interlock_status interlock_node_get_incarnation(const interlock_node* node,
                                                interlock_incarnation* incarnation) {
  return run_call([&] {
    require_pointer(incarnation, "incarnation") =
        convert_incarnation(unwrap(node).get_incarnation());
  });
}

interlock_status interlock_node_get_membership(const interlock_node* node,
                                               interlock_membership* membership) {
  return run_call([&] {
    const Membership source = unwrap(node).get_membership();
    interlock_membership target{.epoch = source.epoch, .is_rebuilding = source.is_rebuilding};
    target.member_count = copy_incarnations(source.members, target.members);
    target.unrecovered_count = copy_incarnations(source.unrecovered, target.unrecovered);
    OutputStruct(membership, "membership").write(target);
  });
}

interlock_status interlock_node_get_statistics(const interlock_node* node,
                                               interlock_statistics* statistics) {
  return run_call([&] {
    const Statistics source = unwrap(node).get_statistics();
    interlock_statistics target{};
#define INTERLOCK_COPY_STATISTIC(name) target.name = source.name;
    INTERLOCK_FOR_EACH_STATISTIC(INTERLOCK_COPY_STATISTIC)
#undef INTERLOCK_COPY_STATISTIC
    OutputStruct(statistics, "statistics").write(target);
  });
}

interlock_status interlock_node_list_retained_locks(interlock_node* node,
                                                    interlock_incarnation incarnation,
                                                    interlock_retained_lock_visitor visit,
                                                    void* context) {
  return run_call([&] {
    require_pointer(visit, "visit");
    const auto locks = unwrap(node).list_retained_locks({incarnation.node, incarnation.number});
    if (locks.is_ok()) {
      for (const RetainedLock& lock : *locks) {
        const interlock_retained_lock converted_lock{lock.name.data(), lock.name.size(),
                                                     static_cast<interlock_mode>(lock.mode),
                                                     lock.is_persistent, convert_range(lock.range)};
        visit(&converted_lock, context);
      }
    }
    return locks.get_status();
  });
}

interlock_status interlock_node_release_retained_lock(interlock_node* node,
                                                      interlock_incarnation incarnation,
                                                      const char* name, size_t name_size) {
  return run_call([&] {
    return unwrap(node).release_retained_lock({incarnation.node, incarnation.number},
                                              make_text(name, name_size, "name"));
  });
}

interlock_status interlock_node_complete_recovery(interlock_node* node,
                                                  interlock_incarnation incarnation) {
  return run_call([&] {
    return unwrap(node).complete_recovery({incarnation.node, incarnation.number});
  });
}

interlock_status interlock_node_begin_batch(interlock_node* node, interlock_batch** batch) {
  return run_call([&] {
    require_pointer(batch, "batch") = nullptr;
    unwrap(node);
  });
}

void interlock_batch_end(interlock_batch* /*batch*/) {}

interlock_status interlock_node_acquire(interlock_node* node, const char* name, size_t name_size,
                                        interlock_mode mode,
                                        const interlock_request_options* options,
                                        interlock_queue* notice_queue, void* notice_context,
                                        interlock_lock** lock) {
  return run_handle_call(lock, [&] {
    return unwrap(node).acquire_range(make_text(name, name_size, "name"), read_range(options),
                                      convert_mode(mode), convert_options(options),
                                      unwrap_optional(notice_queue), notice_context);
  });
}

interlock_lock_id interlock_lock_get_id(const interlock_lock* lock) {
  return lock == nullptr ? 0 : static_cast<interlock_lock_id>(lock->value.get_id());
}

interlock_status interlock_lock_release(interlock_lock* lock,
                                        const interlock_release_options* options) {
  return run_call(
      [&] { return require_pointer(lock, "lock").value.release(convert_options(options)); });
}

void interlock_lock_destroy(interlock_lock* lock) { delete lock; }

interlock_status interlock_node_convert(interlock_node* node, interlock_lock_id lock,
                                        interlock_mode mode,
                                        const interlock_request_options* options) {
  return run_call([&] {
    return unwrap(node).convert(LockId{lock}, convert_mode(mode),
                                convert_conversion_options(options));
  });
}

interlock_status interlock_node_release(interlock_node* node, interlock_lock_id lock,
                                        const interlock_release_options* options) {
  return run_call([&] { return unwrap(node).release(LockId{lock}, convert_options(options)); });
}

interlock_status interlock_node_cancel(interlock_node* node, interlock_lock_id lock,
                                       bool* was_pending) {
  return run_call([&] {
    bool& target = require_pointer(was_pending, "was_pending");
    return store_result(unwrap(node).cancel(LockId{lock}), [&](bool value) { target = value; });
  });
}

interlock_status interlock_node_prefetch_lock(interlock_node* node, const char* name,
                                              size_t name_size, interlock_mode mode) {
  return run_call([&] {
    return unwrap(node).prefetch_lock(make_text(name, name_size, "name"), convert_mode(mode));
  });
}

interlock_status interlock_node_prefetch_release(interlock_node* node, interlock_lock_id lock) {
  return run_call([&] { return unwrap(node).prefetch_release(LockId{lock}); });
}

interlock_status interlock_node_get_value(interlock_node* node, interlock_lock_id lock,
                                          interlock_value_block* value) {
  return run_call([&] {
    return store_result(unwrap(node).get_value(LockId{lock}), [&](const ValueBlock& source) {
      interlock_value_block target{.byte_count = source.size, .is_valid = source.is_valid};
      source.get_bytes().copy(target.bytes, sizeof(target.bytes));
      OutputStruct(value, "value").write(target);
    });
  });
}

interlock_status interlock_node_set_value(interlock_node* node, interlock_lock_id lock,
                                          const void* bytes, size_t byte_count) {
  return run_call(
      [&] { return unwrap(node).set_value(LockId{lock}, make_text(bytes, byte_count, "bytes")); });
}

interlock_status interlock_node_get_fencing_token(interlock_node* node, interlock_lock_id lock,
                                                  uint64_t* token) {
  return run_call([&] {
    uint64_t& target = require_pointer(token, "token");
    return store_result(unwrap(node).get_fencing_token(LockId{lock}),
                        [&](FencingToken value) { target = value; });
  });
}

interlock_status interlock_node_locate(interlock_node* node, const char* name, size_t name_size,
                                       interlock_location* location) {
  return run_call([&] {
    return store_result(unwrap(node).locate(make_text(name, name_size, "name")),
                        [&](const ResourceLocation& source) {
                          require_pointer(location, "location") = convert_location(source);
                        });
  });
}

interlock_status interlock_node_read_disk(interlock_node* node, uint64_t offset, void* buffer,
                                          size_t byte_count) {
  return run_call([&] { return unwrap(node).read_disk(offset, make_buffer(buffer, byte_count)); });
}

interlock_status interlock_node_write_disk(interlock_node* node, uint64_t offset, const void* bytes,
                                           size_t byte_count, bool is_durable) {
  return run_call(
      [&] { return unwrap(node).write_disk(offset, make_bytes(bytes, byte_count), is_durable); });
}

interlock_status interlock_node_flush_disk(interlock_node* node) {
  return run_call([&] { return unwrap(node).flush_disk(); });
}

interlock_status interlock_node_allow_owner_writes(interlock_node* node) {
  return run_call([&] { unwrap(node).allow_owner_writes(); });
}

interlock_status interlock_node_get_disk_size(const interlock_node* node, uint64_t* byte_count) {
  return run_call(
      [&] { require_pointer(byte_count, "byte_count") = unwrap(node).get_disk_size(); });
}
