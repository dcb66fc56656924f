// The default back end: one disk service, which is the only voter and stores both areas.
#pragma once

#include "disk/disk_client.hpp"
#include "shared_storage/storage_backend.hpp"

namespace interlock::disk {

class ImageBackend final : public shared_storage::StorageBackend,
                           private shared_storage::DataFence {
 public:
  // Throws std::system_error.
  ImageBackend(const ClusterConfig& config, std::shared_ptr<PositionTracker> positions)
      : config_(config), positions_(std::move(positions)), arbiter_(config, positions_) {}

  shared_storage::Arbiter& get_arbiter() override { return arbiter_; }
  shared_storage::DataFence& get_data_fence() override { return *this; }
  std::unique_ptr<shared_storage::DataDevice> open_device(shared_storage::Area area,
                                                          MemberId member) override {
    return std::make_unique<DiskDataClient>(config_, member, area, positions_);
  }

 private:
  // The service has one fence table, and has drained both areas before it confirmed the fence.
  void fence_writer(MemberId /*target*/, CompletionCallback callback) override { callback({}); }

  const ClusterConfig config_;
  const std::shared_ptr<PositionTracker> positions_;
  DiskControlClient arbiter_;
};

}  // namespace interlock::disk
