// What the block-file service and its clients add to NBD. See docs/reference/disk-format.md.
#pragma once

#include <cerrno>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/member_id.hpp"
#include "disk/image_position.hpp"

namespace interlock::disk {

// nbdkit's worker threads per connection. A client has fewer commands in flight, so that a worker
// is always free to answer a liveness probe.
inline constexpr std::size_t kWorkerCount = 16;

// A connection opens at the lowest version. A later one only adds operations, which an earlier
// service refuses with EINVAL. Version 5 adds kVersionOffset.
inline constexpr std::uint32_t kMinDiskProtocolVersion = 4;
inline constexpr std::uint32_t kMaxDiskProtocolVersion = 5;

enum class ExportKind : std::uint8_t { data, control, snapshot, log };

// Whether `kind` gives access to a shared_storage::Area.
constexpr bool is_area(ExportKind kind) {
  return kind == ExportKind::data || kind == ExportKind::log;
}

std::string_view get_export_kind_name(ExportKind kind);

// Binds a connection to a cluster and an incarnation.
struct ExportName {
  ExportKind kind = ExportKind::data;
  std::string cluster_id;
  MemberId member = MemberId::none;
  // A connection to an area supersedes its incarnation's connections of lower generations to it.
  std::uint64_t generation = 0;
  // The service refuses the connection unless its image contains this position.
  ImagePosition seen_position;
};

constexpr bool is_observer(MemberId member) { return get_incarnation_number(member) == 0; }

// The text form is KIND/CLUSTER_ID/NODE/INCARNATION/GENERATION, and then /POSITION unless it is
// empty.
std::string format_export_name(const ExportName& name);
std::optional<ExportName> parse_export_name(std::string_view text);

// The NBD export description of an accepted connection.
struct ServiceIdentity {
  ImagePosition position;  // When the connection opened.
  // Changes when writes that were not flushed may have been lost.
  std::uint64_t cache_id = 0;
  std::uint64_t data_size = 0;
  // The image on which the client saw its position may still be served elsewhere.
  bool is_relocated = false;
};

std::string format_identity(const ServiceIdentity& identity);
std::optional<ServiceIdentity> parse_identity(const std::string& text);
// Every version of the service refuses a name that it cannot parse with this description.
inline constexpr const char* kInvalidExportNameRefusal =
    "the export name is not KIND/CLUSTER_ID/NODE/INCARNATION/GENERATION";
// Returns the cause of a refusal, given a `description` that parse_identity() has rejected.
std::string explain_refusal(const std::string& description);

// An offset of the control export selects an operation. A write carries one encoded value. A read
// returns an encoded std::uint32_t size and then the value, truncated or padded with zeros.
inline constexpr std::uint64_t kMaxControlMessageSize = 64 * 1024;
inline constexpr std::uint64_t kRecordOffset = 0;                              // Record
inline constexpr std::uint64_t kHeartbeatOffset = 1 * kMaxControlMessageSize;  // See below.
inline constexpr std::uint64_t kFenceOffset = 2 * kMaxControlMessageSize;      // MemberId
inline constexpr std::uint64_t kDiscardOffset = 3 * kMaxControlMessageSize;    // Any bytes.
inline constexpr std::uint64_t kVersionOffset = 4 * kMaxControlMessageSize;    // ServiceVersion
// A member's read at kWitnessOffset + N acknowledges the flush count N, waits until the service
// needs it to know a later one, and returns the encoded ImagePosition. See FlushWitnesses.
inline constexpr std::uint64_t kWitnessOffset = std::uint64_t{1} << 59;
inline constexpr std::uint64_t kControlExportSize = 2 * kWitnessOffset;

// On a member's export of an area, a read at this offset flushes, and returns the encoded
// FlushReply. NBD_CMD_FLUSH cannot return a value. The offset is beyond the largest disk. A read
// at kFlushOffset + N first waits until N writes of the connection have ended. The client sends no
// further write until those N are answered, so they are exactly the first N.
inline constexpr std::uint64_t kFlushOffset = std::uint64_t{1} << 60;
inline constexpr std::uint64_t kMemberExportSize = 2 * kFlushOffset;
static_assert(kControlExportSize <= kFlushOffset, "a control read would wait for writes");
// There, a read at this offset plus N waits until the other members know the flush count N. It is
// separate from the flush, so that the writer can store its own state file meanwhile.
inline constexpr std::uint64_t kAcknowledgementOffset = kFlushOffset / 2;

// There, a write at this offset carries an encoded std::vector<BatchedWrite>. They run in order, up
// to the first error. nbdkit wakes a worker for each command, which costs more than a small write.
inline constexpr std::uint64_t kBatchOffset = kFlushOffset;

struct BatchedWrite {
  std::uint64_t offset = 0;
  std::string_view bytes;
};

struct FlushReply {
  ImagePosition position;
  // The flush may be confirmed only after a read at kAcknowledgementOffset.
  bool has_witnesses = false;
};

// In a write, `revision` is the expected revision.
struct Record {
  std::uint64_t revision = 0;
  std::string bytes;
};

// The value of a read at kHeartbeatOffset. The value of a write is the slot's std::string.
struct HeartbeatTable {
  std::uint64_t revision = 0;
  std::vector<std::string> slots;
  ImagePosition position;
};

// A decoder ignores trailing bytes, so that later versions can add fields.
struct ServiceVersion {
  std::string release;
  std::uint32_t min_version = kMinDiskProtocolVersion;
  std::uint32_t max_version = kMaxDiskProtocolVersion;
};

// NBD transmits only a few error numbers.
inline constexpr int kFencedError = EPERM;
inline constexpr int kOwnedDiskError =
    EINVAL;  // A write inside the data area lacks kDiskOwnerFlag.
inline constexpr int kMismatchError = EINVAL;
inline constexpr int kSupersededError = ESHUTDOWN;

}  // namespace interlock::disk
