// A command's blocking access to the storage of a cluster with voters.
#pragma once

#include "config/cluster_config.hpp"
#include "shared_storage/data_store.hpp"

namespace interlock::backends {

// Opens the storage in its first operation. Each waits for at most `timeout` after that, and every
// failure is io_error. Not thread-safe.
class OperatorStorage {
 public:
  OperatorStorage(ClusterConfig config, Duration timeout)
      : config_(std::move(config)), timeout_(timeout) {}

  Result<std::string> read_stamp_area();
  // Writes the stamp slot of the node of `writer` durably. That node does not run.
  Status write_stamp_slot(MemberId writer, std::string_view slot);
  // As DataFence::fence_writer(). Fails on a SAN, where only a fence agent excludes a writer.
  Status fence_writer(MemberId target);
  // Writes the headers of an empty lock log durably. `writer` is not fenced, and no member runs.
  Status discard_lock_log(MemberId writer);

 private:
  using Callback = std::function<void(Status)>;

  Status write_durably(shared_storage::Area area, MemberId writer, std::uint64_t offset,
                       std::string_view bytes);
  Status run_operation(const std::function<Status(Callback)>& start);

  const ClusterConfig config_;
  const Duration timeout_;
  std::unique_ptr<shared_storage::DataStore> store_;
};

}  // namespace interlock::backends
