// The checks of an application's arguments. A session runs them before it submits an operation, and
// the engine runs them again.
#pragma once

#include <fmt/core.h>

#include <interlock/types.hpp>

#include "base/text.hpp"
#include "protocol/lockspace_table.hpp"

namespace interlock {

template <typename... Arguments>
[[gnu::cold, gnu::noinline]] Status make_argument_error(fmt::format_string<Arguments...> format,
                                                        Arguments&&... arguments) {
  return {StatusCode::invalid_argument, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

inline Status make_unknown_lock_error(LockId lock) {
  return make_argument_error("lock ID {} names no lock of this node",
                             static_cast<std::uint64_t>(lock));
}

inline Status validate_name(std::string_view name) {
  return name.empty() || name.size() > kMaxNameSize
             ? make_argument_error("a resource name has 1 to {} bytes, not {}", kMaxNameSize,
                                   name.size())
             : Status();
}

inline constexpr std::size_t kMaxLockspaceNameSize = 32;

inline Status validate_lockspace_name(std::string_view name) {
  constexpr std::string_view kAlphabet = "abcdefghijklmnopqrstuvwxyz0123456789_-";
  if (name == "0") {
    return make_argument_error("the lockspace name 0 is reserved, since SELECT 0 selects default");
  }
  return name.empty() || name.size() > kMaxLockspaceNameSize ||
                 name.find_first_not_of(kAlphabet) != std::string_view::npos
             ? make_argument_error(
                   "a lockspace name has 1 to {} characters of a-z, 0-9, _ and -, not {}",
                   kMaxLockspaceNameSize, quote_text(escape_bytes(name.substr(0, kMaxNameSize))))
             : Status();
}

// For a log line. Returns the quoted name, and then its lockspace unless that is the default one.
inline std::string format_qualified_name(const LockspaceTable& table, std::string_view name) {
  const LockspaceId lockspace = table.get_lockspace(name);
  return quote_text(escape_bytes(table.remove_tag(name))) +
         (lockspace != kDefaultLockspace ? " lockspace=" + table.get_definition(lockspace).name
                                         : "");
}

inline Status make_limit_error(std::string_view lockspace_name, std::string_view limit_name,
                               std::uint32_t limit) {
  return {RetryCause::limit, lockspace_name == kDefaultLockspaceName
                                 ? fmt::format("this node has reached {}={}", limit_name, limit)
                                 : fmt::format("lockspace {} has reached {}={} on this node",
                                               lockspace_name, limit_name, limit)};
}

inline Status make_lock_error(LockId lock, std::string_view predicate) {
  return make_argument_error("lock {} {}", static_cast<std::uint64_t>(lock), predicate);
}

inline Status make_pending_request_error(LockId lock) {
  return make_lock_error(lock, "already has a pending request");
}

inline Status make_persistence_error(LockId lock) {
  return make_lock_error(lock, "must become persistent in its held mode before it converts down");
}

inline Status make_adoption_error() {
  return make_argument_error("only a new lock can adopt an orphan");
}

inline Status validate_mode_and_options(Mode mode, const RequestOptions& options) {
  if (mode > Mode::EX) {
    return make_argument_error("mode {} is unknown", static_cast<int>(mode));
  }
  if (options.timeout && options.timeout->count() < 0) {
    return make_argument_error("timeout {} ns is negative", options.timeout->count());
  }
  return {};
}

inline Status validate_page_size(std::size_t size) {
  return size == 0 || size > kMaxPageSize
             ? make_argument_error("a page has 1 to {} bytes, not {}", kMaxPageSize, size)
             : Status();
}

inline Status validate_label(std::string_view label) {
  return label.size() > kMaxLabelSize ? make_argument_error("a label has at most {} bytes, not {}",
                                                            kMaxLabelSize, label.size())
                                      : Status();
}

inline constexpr std::uint32_t kMaxPreparedLockCount = 65536;

inline Status validate_global_id(std::string_view global_id) {
  return global_id.empty() || global_id.size() > kMaxGlobalIdSize
             ? make_argument_error("a global ID has 1 to {} bytes, not {}", kMaxGlobalIdSize,
                                   global_id.size())
             : Status();
}

inline Status validate_value(std::string_view bytes) {
  return bytes.size() > kMaxValueSize
             ? make_argument_error("a value block has at most {} bytes, not {}", kMaxValueSize,
                                   bytes.size())
             : Status();
}

// A transaction's origin is the MemberId that began it, which this node need not know yet.
inline Status validate_joined_id(std::optional<TransactionId> id) {
  return id && (id->sequence == 0 || id->origin < kMaxNodeCount || id->origin > UINT32_MAX)
             ? make_argument_error("{} is not the ID of a transaction", format_transaction_id(*id))
             : Status();
}

// The only `invalid_argument` of a disk operation that the node has accepted.
inline Status make_owned_disk_error() {
  return {StatusCode::invalid_argument,
          "nothing was written: the shared disk belongs to the SQLite extension"};
}

inline Status validate_disk_range(std::uint64_t offset, std::size_t size, std::uint64_t disk_size) {
  return offset > disk_size || size > disk_size - offset
             ? make_argument_error("{} bytes at offset {} are outside the disk, which has {} bytes",
                                   size, offset, disk_size)
             : Status();
}

}  // namespace interlock
