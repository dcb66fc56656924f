// One node's connection to the shared storage.
#pragma once

#include <memory>

#include "shared_storage/arbiter.hpp"
#include "shared_storage/data_device.hpp"
#include "shared_storage/data_fence.hpp"

namespace interlock::shared_storage {

// Every back end passes the suites of tests/disk/conformance_checks.cpp. Thread-safe. It outlives
// its devices, and destroys its arbiter before its data fence.
class StorageBackend {
 public:
  virtual ~StorageBackend() = default;

  virtual Arbiter& get_arbiter() = 0;
  virtual DataFence& get_data_fence() = 0;
  // Throws std::system_error.
  virtual std::unique_ptr<DataDevice> open_device(Area area, MemberId member) = 0;
};

// As Arbiter::submit_request(), but a fence is ok only once the data fence has followed it. A
// fenced issuer thus cannot exclude a survivor from the data.
void submit_control_request(StorageBackend& backend, ControlRequest request,
                            Arbiter::ReplyCallback callback);

}  // namespace interlock::shared_storage
