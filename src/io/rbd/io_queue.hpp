// The outstanding reads and writes of one node on its RBD image.
#pragma once

#include <rbd/librbd.h>

#include <condition_variable>
#include <deque>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "shared_storage/data_device.hpp"

namespace interlock::rbd {

// Holds operations back until the writer is registered, and writes while a snapshot is taken. An
// operation has its own copy of the data, since librbd may use that after the device has closed.
// Thread-safe. Callbacks run under its mutex, and may submit.
class IoQueue {
 public:
  struct Operation;
  using OperationList = std::list<Operation>;

  struct Operation {
    std::uint64_t offset = 0;  // In the image.
    std::string bytes;
    std::span<std::byte> read_buffer;  // Empty for a write.
    bool needs_owner_check = false;
    // It writes `bytes`, which are zeros, only over zeros. That extends the object.
    bool is_allocation = false;
    bool needs_registration = true;
    shared_storage::DataDevice::CompletionCallback callback;  // Empty once it has run.
    MonotonicTime start_time;
    std::uint64_t mismatch_offset = 0;  // librbd sets it for an allocation.
    IoQueue* queue = nullptr;
    OperationList* list = nullptr;
    OperationList::iterator position;
  };

  // The queue must outlive the rbd_close() of `image`, which completes its operations. Throws.
  void attach_image(rbd_image_t image);
  // Precedes that rbd_close().
  void detach_image();
  // Starts the held operations, or ends them and all later ones with `status`.
  void finish_registration(const Status& status);

  // `operations` are those of one device, oldest first.
  Status submit_operation(OperationList& operations, Operation operation);
  // Completes each with `fenced`. Allocates nothing.
  void abandon_operations(OperationList& operations);
  Duration get_oldest_age(const OperationList& operations) const;
  // Returns the status of every further operation, or ok.
  Status get_failure() const;

  // Returns true once no write is in progress. No write then starts before release_writes().
  // Returns false at `deadline`, and then holds nothing.
  bool try_hold_writes(MonotonicTime deadline);
  void release_writes();

 private:
  void start_operation(Operation& operation);
  void send_operation(Operation& operation);
  void receive_completion(Operation& operation, ssize_t result);
  void run_size_checks();
  void handle_completion(Operation& operation, ssize_t result);
  void complete_operation(Operation& operation, const Status& status);
  void start_held_operations();
  void start_owner_check();
  void finish_owner_check(const Status& status);
  void set_quiesced(bool is_quiesced);
  void report_quiescence();

  mutable std::recursive_mutex mutex_;
  rbd_image_t image_ = nullptr;
  std::uint64_t quiesce_handle_ = 0;
  std::optional<Status> registration_;
  bool is_quiesced_ = false;
  bool is_quiescence_awaited_ = false;
  bool are_writes_held_ = false;
  std::size_t sent_write_count_ = 0;
  std::condition_variable_any writes_finished_;
  // librbd has reported these as successful, which it also does for a write that it has clipped.
  std::vector<Operation*> stored_writes_;
  std::condition_variable_any write_stored_;
  bool is_detached_ = false;
  std::thread size_check_thread_;
  OperationList internal_operations_;  // The abandoned ones, and the read of an owner check.
  std::deque<Operation*> held_operations_;
  // One read of the signature serves every write that was submitted before it.
  std::deque<Operation*> unchecked_writes_;
  std::size_t checked_write_count_ = 0;  // At the front of unchecked_writes_, while it is read.
  std::array<char, shared_storage::kOwnerSignature.size()> signature_{};
};

}  // namespace interlock::rbd
