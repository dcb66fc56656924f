// The boundary between the C and the C++ API. A conversion throws std::invalid_argument for bad
// input, and run_call() turns every exception into a status.
#pragma once

#include <interlock/interlock.h>

#include <boost/container/small_vector.hpp>
#include <interlock/interlock.hpp>
#include <new>
#include <stdexcept>

#include "posix/cancellation_guard.hpp"
#include "posix/fork.hpp"

// NOLINTBEGIN(readability-identifier-naming): the C API declares these names.
struct interlock_node {
  interlock::Node value;
  interlock::posix::ProcessIdentity process;
  std::shared_ptr<void> lifetime = std::make_shared<char>();
};
struct interlock_queue {
  interlock::CompletionQueue value;
  interlock::posix::ProcessIdentity process;
  std::weak_ptr<void> node_lifetime;
};
struct interlock_transaction {
  interlock::Transaction value;
  interlock::posix::ProcessIdentity process;
  std::weak_ptr<void> node_lifetime;
};
struct interlock_lock {
  interlock::Lock value;
};
struct interlock_stop_source {
  std::stop_source value;
};
// NOLINTEND(readability-identifier-naming)

namespace interlock::c_api {

// Stores this thread's last error, and returns `code`.
interlock_status record_error(StatusCode code, std::string_view message,
                              RetryCause cause = RetryCause::none) noexcept;

// Runs `call`, which returns a Status or nothing.
template <typename Call>
interlock_status run_call(Call call) noexcept {
  const posix::CancellationGuard cancellation_guard;  // For the application's visitors.
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Call>>) {
      call();
    } else if (const Status status = call(); !status.is_ok()) {
      return record_error(status.get_code(), status.get_message(), status.get_retry_cause());
    }
    return INTERLOCK_OK;
  } catch (const std::invalid_argument& error) {
    return record_error(StatusCode::invalid_argument, error.what());
  } catch (const std::bad_alloc&) {
    return record_error(StatusCode::retryable, "out of memory", RetryCause::limit);
  } catch (const std::exception& error) {
    return record_error(StatusCode::io_error, error.what());
  }
}

[[noreturn]] void throw_null_argument(const char* name);

template <typename Value>
Value& require_pointer(Value* pointer, const char* name) {
  if (pointer == nullptr) [[unlikely]] {
    throw_null_argument(name);
  }
  return *pointer;
}

// Also refuses those calls of a forked child whose C++ form returns no Status.
template <typename Handle>
auto& unwrap_own(Handle* handle, const char* name) {
  if (require_pointer(handle, name).process.is_forked_child()) [[unlikely]] {
    throw std::invalid_argument(posix::kForkedChildMessage);
  }
  return handle->value;
}

inline Node& unwrap(interlock_node* node) { return unwrap_own(node, "node"); }
inline const Node& unwrap(const interlock_node* node) { return unwrap_own(node, "node"); }
inline CompletionQueue& unwrap(interlock_queue* queue) { return unwrap_own(queue, "queue"); }
inline Transaction& unwrap(interlock_transaction* transaction) {
  return require_pointer(transaction, "transaction").value;
}
// Ends those calls on a queue or a transaction whose C++ form returns no Status.
template <typename Handle>
Status check_node_exists(const Handle& handle) {
  return handle.node_lifetime.expired()
             ? Status(StatusCode::fenced, "the handle's node has been destroyed")
             : Status();
}
template <typename Handle>
auto* unwrap_optional(Handle* handle) {
  return handle == nullptr ? nullptr : &handle->value;
}

// `data` may be null if `count` is 0.
template <typename Element>
std::span<Element> make_span(Element* data, std::size_t count, const char* name) {
  return {count == 0 ? data : &require_pointer(data, name), count};
}
inline std::string_view make_text(const void* data, std::size_t size, const char* name) {
  return {make_span(static_cast<const char*>(data), size, name).data(), size};
}
inline std::span<std::byte> make_buffer(void* data, std::size_t size) {
  return make_span(static_cast<std::byte*>(data), size, "buffer");
}
inline std::span<const std::byte> make_bytes(const void* data, std::size_t size) {
  return make_span(static_cast<const std::byte*>(data), size, "bytes");
}

// Size-versioned structs.

// Throws unless `size` covers the size field and at least one other byte.
void check_struct_size(std::size_t size);
// Copies the caller's struct of `source_size` bytes. Throws if an unknown field is set.
void read_struct_bytes(const void* source, std::size_t source_size, void* target,
                       std::size_t target_size);
// Fills the caller's struct of `target_size` bytes, with zeros in unknown fields.
void write_struct_bytes(const void* source, std::size_t source_size, void* target,
                        std::size_t target_size);

// A null `source` gives the defaults.
template <typename Struct>
Struct read_struct(const Struct* source) {
  Struct value{};
  if (source != nullptr) {
    read_struct_bytes(source, source->size, &value, sizeof(value));
  }
  return value;
}

// An output struct, which is checked before the call has any effect.
template <typename Struct>
class OutputStruct {
 public:
  OutputStruct(Struct* target, const char* name) : target_(require_pointer(target, name)) {
    check_struct_size(target_.size);
  }
  void write(Struct value) {
    value.size = target_.size;
    write_struct_bytes(&value, sizeof(value), &target_, value.size);
  }

 private:
  Struct& target_;
};

// From C to C++.

Mode convert_mode(interlock_mode mode);
// These two pass null through. The first clears the output fields.
GrantData* convert_grant_data(interlock_grant_data* data);
const ReleaseData* convert_release_data(const interlock_release_data* data, ReleaseData& storage);
// The results of these three refer to `storage`, which lasts until the end of the full expression.
RequestOptions convert_options(const interlock_request_options* options,
                               ReleaseData&& storage = {});
// A conversion cannot have ranges.
RequestOptions convert_conversion_options(const interlock_request_options* options,
                                          ReleaseData&& storage = {});
ReleaseOptions convert_options(const interlock_release_options* options,
                               ReleaseData&& storage = {});
TransactionOptions convert_options(const interlock_transaction_options* options);
NodeOptions convert_options(const interlock_node_options* options);

// Null gives the whole range.
KeyRange convert_range(const interlock_key_range* range);
// The range of a call that requests one lock.
inline KeyRange read_range(const interlock_request_options* options) {
  return convert_range(read_struct(options).ranges);
}

// From C++ to C.

// The result refers to `range`.
interlock_key_range convert_range(const KeyRange& range);
interlock_location convert_location(const ResourceLocation& location);
inline interlock_incarnation convert_incarnation(Incarnation incarnation) {
  return {incarnation.node, incarnation.number};
}

// Passes the value of a successful `result` to `store`.
template <typename Value, typename Store>
Status store_result(Result<Value> result, Store store) {
  if (result.is_ok()) {
    store(std::move(*result));
  }
  return result.get_status();
}

// The run_*_call functions check their output argument, run `call`, and store its Result there.

template <typename Handle, typename Call>
interlock_status run_handle_call(Handle** output, Call call) {
  return run_call([&] {
    Handle*& handle = require_pointer(output, "the output handle") = nullptr;
    return store_result(
        call(), [&](auto&& value) { handle = new Handle{std::forward<decltype(value)>(value)}; });
  });
}

// For a handle that may outlive `node`.
template <typename Handle, typename Call>
interlock_status run_node_handle_call(interlock_node* node, Handle** output, Call call) {
  const interlock_status status = run_handle_call(output, [&] { return call(unwrap(node)); });
  if (status == INTERLOCK_OK) {
    (*output)->node_lifetime = node->lifetime;
  }
  return status;
}

template <typename Call>
interlock_status run_lock_call(interlock_lock_id* output, Call call) {
  return run_call([&] {
    interlock_lock_id& lock = require_pointer(output, "lock");
    return store_result(call(), [&](LockId id) { lock = static_cast<interlock_lock_id>(id); });
  });
}

template <typename Call>
interlock_status run_hold_call(interlock_hold_result* output, Call call) {
  return run_call([&] {
    OutputStruct result(output, "result");
    return store_result(call(), [&](const HoldResult& hold) {
      result.write({.lock = static_cast<interlock_lock_id>(hold.lock),
                    .prior_mode = static_cast<interlock_mode>(hold.prior_mode.value_or(Mode::NL)),
                    .has_prior_mode = hold.prior_mode.has_value()});
    });
  });
}

// The arguments of a call that requests several locks.
class LockList {
 public:
  LockList(const interlock_lock_specification* specifications, std::size_t count,
           const interlock_request_options* options, interlock_lock_id* locks);

  // Runs call(specifications, locks), and copies the lock IDs to the caller.
  template <typename Call>
  Status run_request(Call call) {
    Status status = call(std::span(specifications_.data(), locks_.size()),
                         std::span(locks_.data(), locks_.size()));
    for (std::size_t index = 0; index < locks_.size(); ++index) {
      output_[index] = static_cast<interlock_lock_id>(locks_[index]);
    }
    return status;
  }

 private:
  static constexpr std::size_t kInlineCount = 16;

  std::span<interlock_lock_id> output_;
  std::vector<KeyRange> ranges_;
  boost::container::small_vector<LockSpecification, kInlineCount> specifications_;
  boost::container::small_vector<LockId, kInlineCount> locks_;
};

}  // namespace interlock::c_api
