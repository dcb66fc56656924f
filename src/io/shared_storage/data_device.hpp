// One incarnation's access to a block range of the shared storage.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <interlock/types.hpp>
#include <span>

#include "base/time.hpp"
#include "protocol/log_storage.hpp"

namespace interlock::shared_storage {

// The areas are disjoint. Until they are written, the log starts with encode_empty_log_headers(),
// and every other byte is zero.
enum class Area : std::uint8_t {
  data,    // The application's. It has disk.size bytes.
  log,     // The persistent locks'. It has kLogAreaSize bytes.
  stamps,  // Only a DataStore has it. It has one slot for each node.
};

// Only the written parts take space.
inline constexpr std::uint64_t kLogAreaSize = LogLayout{}.get_area_size();

inline constexpr std::uint64_t kStampSlotSize = kLogBlockSize;
inline constexpr std::uint64_t kStampAreaSize = kMaxNodeCount * kStampSlotSize;

constexpr std::uint64_t get_area_size(Area area, std::uint64_t data_size) {
  if (area == Area::data) {
    return data_size;
  }
  return area == Area::log ? kLogAreaSize : kStampAreaSize;
}

// While the data area starts with this, a write to it needs kDiskOwnerFlag in its offset.
inline constexpr std::array<char, 12> kOwnerSignature = {"INTERLOCKDB"};

// Thread-safe, and never blocks the caller. Operations wait through an outage of the storage, and
// never behind those of another area. Those that are outstanding together run in any order. An
// incarnation has one device for an area at a time. An observer (incarnation 0) can only read.
//
// Invariants:
//   1. Once a write has completed, with any status, it can no longer change the area.
//   2. A read returns every write of any member that completed with ok before the read started.
//   3. A durable write survives a power loss. So does every write of any member to this area that
//      completed before a successful flush started.
class DataDevice {
 public:
  // Runs on any thread. The status is ok, fenced or io_error, or invalid_argument for a write that
  // lacks a required kDiskOwnerFlag.
  using CompletionCallback = std::function<void(Status)>;

  static constexpr std::size_t kMaxOperationCount = 65536;

  // Completes what is outstanding with `fenced`, on the calling thread, and allocates nothing.
  // Those writes alone may still reach the storage, until the incarnation's fence returns.
  virtual ~DataDevice() = default;

  // A range outside the area returns invalid_argument, and an operation beyond kMaxOperationCount
  // outstanding ones returns retryable. The callback then does not run. Otherwise the memory must
  // stay valid until it does.
  virtual Status read(std::uint64_t offset, std::span<std::byte> buffer,
                      CompletionCallback callback) = 0;
  virtual Status write(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
                       CompletionCallback callback) = 0;
  // Every flush fails once the storage may have lost an unflushed write of this device.
  virtual Status flush(CompletionCallback callback) = 0;

  // Whether an operation waits because this node cannot reach the storage, and not because the
  // storage is slow. The node then renews no lease.
  virtual bool is_stalled() const = 0;
  // Returns zero if no operation is outstanding.
  virtual Duration get_oldest_operation_age() const = 0;
};

// Returns the error of an operation that a device must refuse at once, or ok.
Status validate_operation(std::uint64_t offset, std::uint64_t size, std::uint64_t area_size,
                          bool is_change_by_observer);

// Runs `request` on `device`, which is open on Area::log. `callback` runs once, on any thread.
void submit_log_request(DataDevice& device, LogRequest request,
                        std::function<void(LogReply)> callback);

}  // namespace interlock::shared_storage
