// The C API's completion queues.
#include <algorithm>

#include "c_api/conversions.hpp"

using namespace interlock;
using namespace interlock::c_api;

namespace {

// Events that one poll of the C++ queue returns. The array is initialized on each call.
constexpr std::size_t kPollChunkSize = 64;

void write_event(const Event& source, std::span<std::byte> target) {
  const bool has_version = source.type == EventType::page_written;
  const interlock_event event{.type = static_cast<interlock_event_type>(source.type),
                              .status = static_cast<interlock_status>(source.status),
                              .lock = static_cast<interlock_lock_id>(source.lock),
                              .context = source.context,
                              .incarnation = convert_incarnation(source.incarnation),
                              .location = convert_location(source.location),
                              .mode = static_cast<interlock_mode>(source.mode),
                              .fencing_token = has_version ? 0 : source.fencing_token,
                              .retry_cause = static_cast<interlock_retry_cause>(source.retry_cause),
                              .page_version = has_version ? source.page_version : 0};
  write_struct_bytes(&event, sizeof(event), target.data(), target.size());
}

// Fills a prefix of `buffer` with events of event_size bytes, and returns their number.
std::size_t poll_events(CompletionQueue& queue, std::span<std::byte> buffer, std::size_t event_size,
                        std::chrono::nanoseconds timeout) {
  std::array<Event, kPollChunkSize> chunk;
  std::size_t total_count = 0;
  std::size_t count = 0;
  do {
    const std::size_t capacity = std::min(chunk.size(), buffer.size() / event_size - total_count);
    count = queue.poll(std::span(chunk).first(capacity), std::exchange(timeout, {}));
    for (const Event& event : std::span(chunk).first(count)) {
      write_event(event, buffer.subspan(event_size * total_count++, event_size));
    }
  } while (count == chunk.size() && event_size * total_count < buffer.size());
  return total_count;
}

}  // namespace

interlock_status interlock_node_create_queue(interlock_node* node, interlock_queue** queue) {
  return run_node_handle_call(node, queue, [](Node& owner) { return owner.create_queue(); });
}

void interlock_queue_destroy(interlock_queue* queue) { delete queue; }

interlock_status interlock_queue_request_admission(interlock_queue* queue,
                                                   interlock_transaction* transaction,
                                                   void* context, bool* is_admitted) {
  return run_call([&] {
    bool& output = require_pointer(is_admitted, "is_admitted");
    const Result<bool> result = unwrap(queue).request_admission(unwrap(transaction), context);
    output = result.is_ok() && *result;
    return result.get_status();
  });
}

interlock_status interlock_queue_request_lock(interlock_queue* queue,
                                              interlock_transaction* transaction, const char* name,
                                              size_t name_size, interlock_mode mode,
                                              const interlock_request_options* options,
                                              void* context, interlock_lock_id* lock) {
  return run_lock_call(lock, [&] {
    return unwrap(queue).request_range(unwrap_optional(transaction),
                                       make_text(name, name_size, "name"), read_range(options),
                                       convert_mode(mode), convert_options(options), context);
  });
}

interlock_status interlock_queue_request_locks(interlock_queue* queue,
                                               interlock_transaction* transaction,
                                               const interlock_lock_specification* specifications,
                                               size_t count,
                                               const interlock_request_options* options,
                                               void* context, interlock_lock_id* locks) {
  return run_call([&] {
    return LockList(specifications, count, options, locks)
        .run_request([&](auto requests, auto lock_ids) {
          return unwrap(queue).request_locks(unwrap_optional(transaction), requests, lock_ids,
                                             convert_options(options), context);
        });
  });
}

interlock_status interlock_queue_request_ordered_locks(
    interlock_queue* queue, interlock_transaction* transaction,
    const interlock_lock_specification* specifications, size_t count,
    const interlock_request_options* options, void* context, interlock_lock_id* locks) {
  return run_call([&] {
    return LockList(specifications, count, options, locks)
        .run_request([&](auto requests, auto lock_ids) {
          return unwrap(queue).request_ordered_locks(unwrap_optional(transaction), requests,
                                                     lock_ids, convert_options(options), context);
        });
  });
}

interlock_status interlock_queue_request_conversion(interlock_queue* queue, interlock_lock_id lock,
                                                    interlock_mode mode,
                                                    const interlock_request_options* options,
                                                    void* context) {
  return run_call([&] {
    return unwrap(queue).request_conversion(LockId{lock}, convert_mode(mode),
                                            convert_conversion_options(options), context);
  });
}

interlock_status interlock_queue_request_at_least(interlock_queue* queue,
                                                  interlock_transaction* transaction,
                                                  const char* name, size_t name_size,
                                                  interlock_mode mode,
                                                  const interlock_request_options* options,
                                                  void* context, interlock_hold_result* result) {
  return run_hold_call(result, [&] {
    return unwrap(queue).request_range_at_least(
        unwrap(transaction), make_text(name, name_size, "name"), read_range(options),
        convert_mode(mode), convert_options(options), context);
  });
}

interlock_status interlock_queue_release(interlock_queue* queue, interlock_lock_id lock,
                                         const interlock_release_options* options, void* context) {
  return run_call(
      [&] { return unwrap(queue).release(LockId{lock}, convert_options(options), context); });
}

interlock_status interlock_queue_end_transaction(interlock_queue* queue,
                                                 interlock_transaction* transaction,
                                                 const interlock_release_options* options,
                                                 void* context) {
  return run_call([&] {
    return unwrap(queue).end_transaction(unwrap(transaction), convert_options(options), context);
  });
}

interlock_status interlock_queue_adopt_lock(interlock_queue* queue,
                                            interlock_transaction* transaction, const char* name,
                                            size_t name_size, interlock_mode mode, void* context,
                                            interlock_lock_id* lock) {
  return interlock_queue_adopt_range(queue, transaction, name, name_size, nullptr, mode, context,
                                     lock);
}

interlock_status interlock_queue_adopt_range(interlock_queue* queue,
                                             interlock_transaction* transaction, const char* name,
                                             size_t name_size, const interlock_key_range* range,
                                             interlock_mode mode, void* context,
                                             interlock_lock_id* lock) {
  return run_lock_call(lock, [&] {
    return unwrap(queue).adopt_range(unwrap_optional(transaction),
                                     make_text(name, name_size, "name"), convert_range(range),
                                     convert_mode(mode), context);
  });
}

interlock_status interlock_queue_locate(interlock_queue* queue, const char* name, size_t name_size,
                                        void* context) {
  return run_call(
      [&] { return unwrap(queue).locate(make_text(name, name_size, "name"), context); });
}

interlock_status interlock_queue_read_disk(interlock_queue* queue, uint64_t offset, void* buffer,
                                           size_t byte_count, void* context) {
  return run_call(
      [&] { return unwrap(queue).read_disk(offset, make_buffer(buffer, byte_count), context); });
}

interlock_status interlock_queue_write_disk(interlock_queue* queue, uint64_t offset,
                                            const void* bytes, size_t byte_count, bool is_durable,
                                            void* context) {
  return run_call([&] {
    return unwrap(queue).write_disk(offset, make_bytes(bytes, byte_count), is_durable, context);
  });
}

interlock_status interlock_queue_flush_disk(interlock_queue* queue, void* context) {
  return run_call([&] { return unwrap(queue).flush_disk(context); });
}

interlock_status interlock_queue_subscribe_membership(interlock_queue* queue, void* context) {
  return run_call([&] { return unwrap(queue).subscribe_membership(context); });
}

interlock_status interlock_queue_poll(interlock_queue* queue, interlock_event* events,
                                      size_t event_size, size_t capacity, int64_t timeout_ns,
                                      size_t* event_count) {
  return run_call([&] {
    check_struct_size(event_size);
    std::size_t& count = require_pointer(event_count, "event_count") = 0;
    using std::chrono::nanoseconds;
    const nanoseconds timeout = timeout_ns < 0 ? nanoseconds::max() : nanoseconds(timeout_ns);
    CompletionQueue& source = unwrap(queue);
    const Status status = check_node_exists(*queue);
    count = poll_events(source, make_buffer(events, event_size * capacity), event_size,
                        status.is_ok() ? timeout : nanoseconds());
    return count != 0 ? Status() : status;
  });
}

interlock_status interlock_queue_wake(interlock_queue* queue) {
  return run_call([&] {
    unwrap(queue).wake();
    return check_node_exists(*queue);
  });
}

interlock_status interlock_queue_get_file_descriptor(interlock_queue* queue, int* descriptor) {
  return run_call([&] {
    require_pointer(descriptor, "descriptor") = unwrap(queue).get_file_descriptor();
    return check_node_exists(*queue);
  });
}

interlock_status interlock_queue_watch_descriptor(interlock_queue* queue, int descriptor) {
  return run_call([&] { return unwrap(queue).watch_descriptor(descriptor); });
}
