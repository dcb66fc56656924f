// The conformance suites of Arbiter, DataDevice and DataFence, which every back end must pass.
#pragma once

#include <span>
#include <string_view>

#include "shared_storage/storage_backend.hpp"

namespace interlock::shared_storage {

// A new, empty instance of the storage.
class Deployment {
 public:
  virtual ~Deployment() = default;

  // Returns the back end of a further node.
  virtual std::unique_ptr<StorageBackend> connect_node() = 0;
  // Kills and starts every server. It may lose whatever is not durable.
  virtual void restart_servers() = 0;
  virtual std::uint64_t get_data_size() const = 0;
};

struct ConformanceCheck {
  std::string_view name;  // Starts with the name of its interface.
  // Reports violations as GoogleTest failures.
  void (*run_check)(Deployment& deployment);
};

std::span<const ConformanceCheck> get_conformance_checks();

}  // namespace interlock::shared_storage
