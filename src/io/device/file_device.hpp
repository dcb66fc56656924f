// One incarnation's access to an area of disk.device_file.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "device/device_file.hpp"
#include "device/local_fence.hpp"
#include "shared_storage/log_allocation.hpp"

namespace interlock::device {

// One thread reads and writes. A second one flushes, once for all operations that wait for it. The
// destructor waits for the system calls that are in progress.
class FileDevice final : public shared_storage::DataDevice {
 public:
  // May block. Only the device's thread calls it, until it has succeeded.
  using DescriptorGetter = std::function<Result<int>()>;

  // `fence` is null with DiskBackend::san, whose ranges are multiples of kLogBlockSize. It and the
  // descriptor outlive the device. Throws std::system_error.
  FileDevice(const ClusterConfig& config, DescriptorGetter get_descriptor, const LocalFence* fence,
             shared_storage::Area area, MemberId member);
  ~FileDevice() override;

  Status read(std::uint64_t offset, std::span<std::byte> buffer,
              CompletionCallback callback) override;
  Status write(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
               CompletionCallback callback) override;
  Status flush(CompletionCallback callback) override;
  // The kernel does not tell an unreachable device from a slow one. See StorageMonitor.
  bool is_stalled() const override { return false; }
  Duration get_oldest_operation_age() const override;

 private:
  struct Operation {
    std::uint64_t offset = 0;
    std::span<std::byte> read_buffer;
    std::span<const std::byte> written_bytes;
    bool needs_flush = false;
    bool is_from_owner = false;
    CompletionCallback callback;
    MonotonicTime start_time;
  };

  // Its thread removes the operations that it has completed from the front.
  struct Stage {
    std::list<Operation> operations;
    std::condition_variable operation_arrived;
    std::thread thread;
  };

  Status submit_operation(Operation operation, bool changes_area);
  void stop_threads();
  void run_transfers();
  void run_flushes();
  Status transfer_with_fence(const Operation& operation);
  int allocate_log_chunks(const Operation& operation);
  int transfer_bytes(const Operation& operation) const;
  bool has_owner_signature() const;

  const std::filesystem::path path_;
  const DescriptorGetter get_descriptor_;
  int descriptor_ = -1;  // Set before any operation reaches the flushes.
  const LocalFence* const fence_;
  const MemberId member_;
  const shared_storage::Area area_;
  const std::uint64_t area_size_;
  shared_storage::LogAllocation log_allocation_;
  mutable std::mutex mutex_;
  bool is_stopping_ = false;
  Stage transfers_;
  Stage flushes_;
};

}  // namespace interlock::device
