// A node's client of the block-file service.
#pragma once

#include <memory>

#include "config/cluster_config.hpp"
#include "disk/position_tracker.hpp"
#include "shared_storage/arbiter.hpp"
#include "shared_storage/data_device.hpp"

namespace interlock {

// Each client has its own thread and connections, so none queues behind another. They reconnect by
// themselves, and reread the key file when they do. Callbacks run on the client's thread. The
// clients of one node share `positions`, so none uses an image that lacks what another has seen.

class DiskControlClient final : public shared_storage::Arbiter {
 public:
  explicit DiskControlClient(
      const ClusterConfig& config,
      std::shared_ptr<disk::PositionTracker> positions = std::make_shared<disk::PositionTracker>());
  ~DiskControlClient() override;

  // A request beyond 256 outstanding ones of its kind is `unavailable`.
  void submit_request(ControlRequest request, ReplyCallback callback) override;
  // Whether a request waits because of a failed TLS handshake. Its reply takes about a second.
  bool has_key_failure() const;
  std::string describe_delay() const override {
    return has_key_failure() ? "the service refuses this host's key; compare the key files" : "";
  }

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

class DiskDataClient final : public shared_storage::DataDevice {
 public:
  // Operations also wait while the service has an image that is older than `positions`.
  DiskDataClient(
      const ClusterConfig& config, MemberId member,
      shared_storage::Area area = shared_storage::Area::data,
      std::shared_ptr<disk::PositionTracker> positions = std::make_shared<disk::PositionTracker>());
  ~DiskDataClient() override;

  Status read(std::uint64_t offset, std::span<std::byte> buffer,
              CompletionCallback callback) override;
  Status write(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
               CompletionCallback callback) override;
  Status flush(CompletionCallback callback) override;
  // Whether an operation has waited for 2 s, and its latest attempt ended with a failed connection.
  // False while the next connection answers probes, as beside a slow device.
  bool is_stalled() const override;
  Duration get_oldest_operation_age() const override;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace interlock
