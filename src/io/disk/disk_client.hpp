// A node's client of the block-file service.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "config/cluster_config.hpp"
#include "disk/position_tracker.hpp"
#include "protocol/disk_control.hpp"

namespace interlock {

// Both clients are thread-safe and never block the caller. Each has its own thread and connections,
// so lease renewals do not queue behind data I/O. They reconnect by themselves, and reread the key
// file when they do. Callbacks run on the client's thread, and never after its destructor returns.
// The clients of one node share `positions`, so neither uses an image that lacks what one has seen.

class DiskControlClient {
 public:
  using ReplyCallback = std::function<void(ControlReply)>;

  DiskControlClient(
      const ClusterConfig& config, ReplyCallback callback,
      std::shared_ptr<disk::PositionTracker> positions = std::make_shared<disk::PositionTracker>());
  ~DiskControlClient();

  // Heartbeat operations do not wait for a slow swap_record or fence. An `unavailable` reply gives
  // its cause in `bytes`; so does a request beyond 256 outstanding ones of its kind.
  void submit(ControlRequest request);
  // Whether a request waits because of a failed TLS handshake. Its reply takes about a second.
  bool has_key_failure() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Operations wait through an outage of the service. When a write completes, with any status, it
// can no longer change the disk. The status is ok, fenced or io_error. Operations that are
// outstanding together run in any order. An incarnation has one client at a time. An observer
// (incarnation 0) can only read.
class DiskDataClient {
 public:
  using CompletionCallback = std::function<void(Status)>;

  // Operations also wait while the service has an image that is older than `positions`.
  DiskDataClient(
      const ClusterConfig& config, MemberId member,
      std::shared_ptr<disk::PositionTracker> positions = std::make_shared<disk::PositionTracker>());
  // Completes what is outstanding with `fenced`, on the calling thread, and allocates nothing.
  // Those writes alone may still reach the disk, until the incarnation's fence returns.
  ~DiskDataClient();

  static constexpr std::size_t kMaxOperationCount = 65536;

  // A range outside the disk returns invalid_argument, and an operation beyond kMaxOperationCount
  // outstanding ones returns retryable. The callback then does not run.
  Status read(std::uint64_t offset, std::span<std::byte> buffer, CompletionCallback callback);
  Status write(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
               CompletionCallback callback);
  // Once the service may have lost a completed write that was not flushed, every flush fails.
  Status flush(CompletionCallback callback);
  // Whether an operation has waited for 2 s, and its latest attempt ended with a failed connection.
  // False while the next connection answers probes, as beside a slow device.
  bool is_stalled() const;
  // Returns zero if no operation is outstanding.
  Duration get_oldest_operation_age() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace interlock
