// The lockspaces of a cluster, and the internal form of their names. See
// docs/internals/lockspaces.md. These structs are part of the membership record.
#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <interlock/types.hpp>
#include <optional>
#include <string>
#include <vector>

#include "protocol/unknown_fields.hpp"

namespace interlock {

using LockspaceId = std::uint8_t;
// Bit i stands for the LockspaceId i.
using LockspaceMask = std::uint64_t;

inline constexpr LockspaceId kDefaultLockspace = 0;
inline constexpr std::string_view kDefaultLockspaceName = "default";
inline constexpr std::size_t kMaxLockspaceCount = 64;
inline constexpr std::uint32_t kLockspaceProtocolVersion = 8;
inline constexpr std::uint32_t kDefaultLockspaceShare = 100;

// A tag is the table's marker, and then a LockspaceId.
inline constexpr std::size_t kLockspaceMarkerSize = 11;
inline constexpr std::size_t kLockspaceTagSize = kLockspaceMarkerSize + 1;
// Of a resource name or a global ID in the engine.
inline constexpr std::size_t kMaxQualifiedNameSize = kMaxNameSize + kLockspaceTagSize;
static_assert(kMaxGlobalIdSize == kMaxNameSize);

using QualifiedNameBuffer = std::array<char, kMaxQualifiedNameSize>;

constexpr LockspaceMask get_lockspace_bit(LockspaceId lockspace) {
  return LockspaceMask{1} << lockspace;
}

// Each value includes the earlier ones.
enum class DiskAccess : std::uint8_t { none, read_only, read_write };

inline constexpr std::array<std::string_view, 3> kDiskAccessNames{"none", "read_only",
                                                                  "read_write"};

constexpr std::string_view get_disk_access_name(DiskAccess access) {
  return kDiskAccessNames[static_cast<std::size_t>(access)];
}

struct LockspaceDefinition {
  std::string name;
  // Each quota applies to each node. An absent one is that node's configured limit.
  std::optional<std::uint32_t> max_lock_count;
  std::optional<std::uint32_t> max_transaction_count;
  std::optional<std::uint32_t> max_pending_request_count;
  std::uint32_t share = kDefaultLockspaceShare;  // Its weight in the division of an engine's time.
  DiskAccess disk_access = DiskAccess::read_write;
  std::optional<std::vector<std::uint32_t>> user_ids;  // Absent if every user may open it.
  // A node that runs recovery handlers awaits one in this lockspace.
  bool has_recovery_handler = true;
  UnknownFields unknown_fields;

  bool permits_user(std::uint32_t user_id) const {
    return !user_ids || std::ranges::find(*user_ids, user_id) != user_ids->end();
  }
  bool operator==(const LockspaceDefinition&) const = default;
};

// A *qualified name* is a client's name, and then the tag of its lockspace. The default lockspace
// omits its tag, unless the client's name itself ends with a tag.
//
// Invariants:
//   1. Different pairs of a lockspace and a name have different qualified names.
//   2. Both fields are empty, or definitions[0] is the default lockspace.
//   3. Once set, the marker never changes, and a definition keeps its index and its name.
struct LockspaceTable {
  std::string marker;                            // A zero byte, and then random ones.
  std::vector<LockspaceDefinition> definitions;  // By LockspaceId.
  UnknownFields unknown_fields;

  bool is_empty() const { return marker.empty(); }
  LockspaceId get_lockspace_count() const {
    return static_cast<LockspaceId>(std::max<std::size_t>(definitions.size(), 1));
  }
  // Needs lockspace < get_lockspace_count().
  const LockspaceDefinition& get_definition(LockspaceId lockspace) const {
    // Never destroyed, because a node may outlive static destruction.
    static const auto& initial_definition =
        *new LockspaceDefinition{.name = std::string(kDefaultLockspaceName)};
    return is_empty() ? initial_definition : definitions[lockspace];
  }
  std::optional<LockspaceId> find_lockspace(std::string_view name) const {
    for (LockspaceId lockspace = 0; lockspace < get_lockspace_count(); ++lockspace) {
      if (get_definition(lockspace).name == name) {
        return lockspace;
      }
    }
    return std::nullopt;
  }

  bool has_tag(std::string_view name) const {
    return !is_empty() && name.size() >= kLockspaceTagSize &&
           std::memcmp(&name[name.size() - kLockspaceTagSize], marker.data(),
                       kLockspaceMarkerSize) == 0;
  }
  // `name` has at most kMaxNameSize bytes. The result is `name` itself, or a view of `buffer`.
  std::string_view qualify_name(LockspaceId lockspace, std::string_view name,
                                QualifiedNameBuffer& buffer) const {
    if (lockspace == kDefaultLockspace && !has_tag(name)) [[likely]] {
      return name;
    }
    std::size_t size = name.copy(buffer.data(), kMaxNameSize);
    size += marker.copy(&buffer[size], kLockspaceMarkerSize);
    buffer[size] = static_cast<char>(lockspace);
    return {buffer.data(), size + 1};
  }
  std::string qualify_name(LockspaceId lockspace, std::string_view name) const {
    QualifiedNameBuffer buffer;
    return std::string(qualify_name(lockspace, name, buffer));
  }
  // These two accept any bytes, and invert qualify_name().
  LockspaceId get_lockspace(std::string_view qualified_name) const {
    if (!has_tag(qualified_name)) [[likely]] {
      return kDefaultLockspace;
    }
    const auto lockspace = static_cast<LockspaceId>(qualified_name.back());
    return lockspace < definitions.size() ? lockspace : kDefaultLockspace;
  }
  std::string_view remove_tag(std::string_view qualified_name) const {
    qualified_name.remove_suffix(has_tag(qualified_name) ? kLockspaceTagSize : 0);
    return qualified_name;
  }

  bool operator==(const LockspaceTable&) const = default;
};

// For a name in a peer's message or in the lock log, whose reader may not have the table.
constexpr bool is_valid_qualified_name(std::string_view name) {
  return name.size() <= kMaxNameSize ? !name.empty()
                                     : name.size() <= kMaxQualifiedNameSize &&
                                           name[name.size() - kLockspaceTagSize] == '\0';
}

}  // namespace interlock
