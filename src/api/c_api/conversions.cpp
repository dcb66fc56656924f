#include "c_api/conversions.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

namespace interlock::c_api {
namespace {

// Catches a size field that was never set.
constexpr std::size_t kMaxStructSize = std::size_t{64} << 10;

template <typename Enum>
constexpr bool has_value(Enum enumerator, int value) {
  return static_cast<int>(enumerator) == value;
}

// The enumerations are converted by casts. A new enumerator goes at the end, in both APIs.
static_assert(has_value(Mode::EX, INTERLOCK_EX));
static_assert(has_value(StatusCode::io_error, INTERLOCK_IO_ERROR));
static_assert(has_value(StatusCode::unacknowledged, INTERLOCK_UNACKNOWLEDGED));
static_assert(has_value(StatusCode::unsupported, INTERLOCK_UNSUPPORTED));
static_assert(has_value(StatusCode::permission_denied, INTERLOCK_PERMISSION_DENIED));
static_assert(has_value(EventType::admitted, INTERLOCK_EVENT_ADMITTED));
static_assert(has_value(EventType::prepared, INTERLOCK_EVENT_PREPARED));
static_assert(has_value(RetryCause::not_member, INTERLOCK_RETRY_NOT_MEMBER));
static_assert(has_value(NodeState::failed, INTERLOCK_NODE_FAILED));
static_assert(kMaxNodeCount == INTERLOCK_MAX_NODE_COUNT);
static_assert(kMaxKeySize == INTERLOCK_MAX_KEY_SIZE);
static_assert(kMaxNameSize == INTERLOCK_MAX_NAME_SIZE);
static_assert(kMaxValueSize == INTERLOCK_MAX_VALUE_SIZE);
static_assert(kMaxLabelSize == INTERLOCK_MAX_LABEL_SIZE);

}  // namespace

void throw_null_argument(const char* name) {
  throw std::invalid_argument(fmt::format("{} is NULL", name));
}

void check_struct_size(std::size_t size) {
  if (size <= sizeof(std::size_t) || size > kMaxStructSize) [[unlikely]] {
    throw std::invalid_argument(
        fmt::format("a struct has size={}; set it to the sizeof of the struct", size));
  }
}

void read_struct_bytes(const void* source, std::size_t source_size, void* target,
                       std::size_t target_size) {
  check_struct_size(source_size);
  const std::string_view bytes(static_cast<const char*>(source), source_size);
  if (bytes.find_first_not_of('\0', target_size) != std::string_view::npos) [[unlikely]] {
    throw std::invalid_argument(fmt::format(
        "a struct with size={} sets a field beyond the {} bytes that this library knows",
        source_size, target_size));
  }
  std::memcpy(target, source, std::min(source_size, target_size));
}

void write_struct_bytes(const void* source, std::size_t source_size, void* target,
                        std::size_t target_size) {
  const std::size_t common_size = std::min(source_size, target_size);
  std::memcpy(target, source, common_size);
  std::memset(static_cast<char*>(target) + common_size, 0, target_size - common_size);
}

Mode convert_mode(interlock_mode mode) {
  if (mode < INTERLOCK_NL || mode > INTERLOCK_EX) [[unlikely]] {
    throw std::invalid_argument(fmt::format("mode {} is unknown", mode));
  }
  return static_cast<Mode>(mode);
}

RequestOptions convert_options(const interlock_request_options* options, ReleaseData&& storage) {
  const interlock_request_options source = read_struct(options);
  RequestOptions target{.no_wait = source.no_wait,
                        .notify_blockers = source.notify_blockers,
                        .acknowledge = source.acknowledge,
                        .persistent = source.persistent,
                        .fail_if_retained = source.fail_if_retained,
                        .adopt_orphan = source.adopt_orphan};
  target.grant_data = convert_grant_data(source.grant_data);
  target.release_data = convert_release_data(source.release_data, storage);
  if (source.has_timeout) {
    target.timeout = std::chrono::nanoseconds(source.timeout_ns);
  } else if (source.timeout_ns != 0) {
    throw std::invalid_argument(
        fmt::format("timeout_ns={} is set without has_timeout", source.timeout_ns));
  }
  return target;
}

RequestOptions convert_conversion_options(const interlock_request_options* options,
                                          ReleaseData&& storage) {
  if (read_struct(options).ranges != nullptr) {
    throw std::invalid_argument("a conversion cannot have ranges: the lock keeps its range");
  }
  // NOLINTNEXTLINE(performance-move-const-arg): the result must refer to the caller's `storage`.
  return convert_options(options, std::move(storage));
}

KeyRange convert_range(const interlock_key_range* range) {
  KeyRange target;
  if (range != nullptr) {
    target.begin = make_text(range->begin, range->begin_size, "begin");
    if (range->end != nullptr || range->end_size != 0) {
      target.end = make_text(range->end, range->end_size, "end");
    }
  }
  return target;
}

interlock_key_range convert_range(const KeyRange& range) {
  return {range.begin.data(), range.begin.size(), range.end ? range.end->data() : nullptr,
          range.end ? range.end->size() : 0};
}

ReleaseOptions convert_options(const interlock_release_options* options, ReleaseData&& storage) {
  const interlock_release_options source = read_struct(options);
  return {.acknowledge = source.acknowledge,
          .invalidate_value = source.invalidate_value,
          .orphan = source.orphan,
          .release_data = convert_release_data(source.release_data, storage)};
}

TransactionOptions convert_options(const interlock_transaction_options* options) {
  const interlock_transaction_options source = read_struct(options);
  return {.label = make_text(source.label, source.label_size, "label"),
          .victim_cost = source.victim_cost,
          .notice_queue = unwrap_optional(source.notice_queue),
          .notice_context = source.notice_context};
}

NodeOptions convert_options(const interlock_node_options* options) {
  const interlock_node_options source = read_struct(options);
  NodeOptions target{.has_recovery_handler = source.has_recovery_handler};
  if (source.join_timeout_ns != 0) {
    target.join_timeout = std::chrono::nanoseconds(source.join_timeout_ns);
  }
  if (source.stop_source != nullptr) {
    target.stop_token = source.stop_source->value.get_token();
  }
  return target;
}

interlock_location convert_location(const ResourceLocation& location) {
  return {static_cast<std::int32_t>(location.directory),
          location.master ? static_cast<std::int32_t>(*location.master) : -1};
}

LockList::LockList(const interlock_lock_specification* specifications, std::size_t count,
                   const interlock_request_options* options, interlock_lock_id* locks)
    : output_(make_span(locks, count, "locks")), locks_(count) {
  for (const auto& specification : make_span(specifications, count, "specifications")) {
    specifications_.push_back({make_text(specification.name, specification.name_size, "name"),
                               convert_mode(specification.mode)});
  }
  if (const interlock_key_range* const ranges = read_struct(options).ranges) {
    ranges_.reserve(count);
    for (std::size_t index = 0; index < count; ++index) {
      specifications_[index].range = &ranges_.emplace_back(convert_range(&ranges[index]));
    }
  }
}

}  // namespace interlock::c_api
