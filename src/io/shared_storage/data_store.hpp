// The storage of all areas, for a cluster whose arbiter is elsewhere.
#pragma once

#include <memory>

#include "shared_storage/storage_backend.hpp"

namespace interlock::shared_storage {

// A durable write to Area::stamps is also a flush of the other areas.
//
// Thread-safe. It outlives its devices.
class DataStore : public DataFence {
 public:
  // Throws std::system_error.
  virtual std::unique_ptr<DataDevice> open_device(Area area, MemberId member) = 0;
  // Later reads return no bytes whose write failed before the store was opened. Blocks.
  virtual void discard_failed_writes() {}
};

class CompositeBackend final : public StorageBackend {
 public:
  CompositeBackend(std::unique_ptr<DataStore> store, std::unique_ptr<Arbiter> arbiter)
      : store_(std::move(store)), arbiter_(std::move(arbiter)) {}

  Arbiter& get_arbiter() override { return *arbiter_; }
  DataFence& get_data_fence() override { return *store_; }
  std::unique_ptr<DataDevice> open_device(Area area, MemberId member) override {
    return store_->open_device(area, member);
  }

 private:
  const std::unique_ptr<DataStore> store_;
  const std::unique_ptr<Arbiter> arbiter_;  // Its callbacks use store_.
};

}  // namespace interlock::shared_storage
