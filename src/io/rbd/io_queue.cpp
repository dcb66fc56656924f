#include "rbd/io_queue.hpp"

#include <fmt/core.h>

#include <cstring>
#include <system_error>

#include "base/retry_cause.hpp"
#include "posix/signals.hpp"
#include "protocol/validation.hpp"
#include "rbd/rbd_image.hpp"

namespace interlock::rbd {
namespace {

// Its message is short enough to need no allocation.
Status make_fenced_status() { return {StatusCode::fenced, "fenced"}; }

// `result` is the number of bytes transferred, or a negative error number.
Status make_status(const IoQueue::Operation& operation, ssize_t result) {
  if (result == -kBlocklistedError) {
    return make_fenced_status();
  }
  if (result < 0) {
    return {StatusCode::io_error,
            "Ceph reports: " + std::generic_category().message(static_cast<int>(-result))};
  }
  return std::cmp_less(result, operation.bytes.size())
             ? Status(StatusCode::io_error, "the RBD image has shrunk")
             : Status();
}

}  // namespace

void IoQueue::attach_image(rbd_image_t image) {
  const std::lock_guard lock(mutex_);
  image_ = image;
  require_success(rbd_quiesce_watch(
                      image, [](void* queue) { static_cast<IoQueue*>(queue)->set_quiesced(true); },
                      [](void* queue) { static_cast<IoQueue*>(queue)->set_quiesced(false); }, this,
                      &quiesce_handle_),
                  "watch for snapshots");
  size_check_thread_ = posix::start_thread_without_signals([this] {
    pthread_setname_np(pthread_self(), "interlock-disk");
    run_size_checks();
  });
}

void IoQueue::detach_image() {
  finish_registration(make_fenced_status());
  {
    const std::lock_guard lock(mutex_);
    is_detached_ = true;
  }
  write_stored_.notify_one();
  size_check_thread_.join();
  rbd_quiesce_unwatch(image_, quiesce_handle_);
}

void IoQueue::finish_registration(const Status& status) {
  const std::lock_guard lock(mutex_);
  registration_ = status;
  start_held_operations();
}

Status IoQueue::get_failure() const {
  const std::lock_guard lock(mutex_);
  return registration_.value_or(Status());
}

bool IoQueue::try_hold_writes(MonotonicTime deadline) {
  std::unique_lock lock(mutex_);
  are_writes_held_ = true;
  if (!writes_finished_.wait_until(lock, deadline, [this] { return sent_write_count_ == 0; })) {
    release_writes();
  }
  return are_writes_held_;
}

void IoQueue::release_writes() {
  const std::lock_guard lock(mutex_);
  are_writes_held_ = false;
  start_held_operations();
}

Status IoQueue::submit_operation(OperationList& operations, Operation operation) {
  constexpr std::size_t kMaxCount = shared_storage::DataDevice::kMaxOperationCount;
  operation.start_time = std::chrono::steady_clock::now();
  operation.queue = this;
  operation.list = &operations;
  const std::lock_guard lock(mutex_);
  if (operations.size() >= kMaxCount) {
    return {RetryCause::limit, fmt::format("{} disk operations are outstanding", kMaxCount)};
  }
  const auto position = operations.insert(operations.end(), std::move(operation));
  position->position = position;
  start_operation(*position);
  return {};
}

void IoQueue::abandon_operations(OperationList& operations) {
  const std::lock_guard lock(mutex_);
  while (!operations.empty()) {
    Operation& operation = operations.front();
    operation.list = &internal_operations_;
    internal_operations_.splice(internal_operations_.end(), operations, operations.begin());
    std::exchange(operation.callback, nullptr)(make_fenced_status());
  }
}

Duration IoQueue::get_oldest_age(const OperationList& operations) const {
  const std::lock_guard lock(mutex_);
  return operations.empty() ? Duration::zero()
                            : std::chrono::steady_clock::now() - operations.front().start_time;
}

void IoQueue::start_operation(Operation& operation) {
  const bool is_write = operation.read_buffer.empty();
  if (!operation.callback || (registration_ && !registration_->is_ok())) {
    complete_operation(operation, registration_.value_or(Status()));
  } else if ((!registration_ && operation.needs_registration) ||
             (is_write && (is_quiesced_ || are_writes_held_))) {
    held_operations_.push_back(&operation);
  } else if (operation.needs_owner_check) {
    unchecked_writes_.push_back(&operation);
    start_owner_check();
  } else {
    send_operation(operation);
  }
}

void IoQueue::send_operation(Operation& operation) {
  const auto finish = [](rbd_completion_t completion, void* context) {
    const ssize_t result = rbd_aio_get_return_value(completion);
    rbd_aio_release(completion);
    auto& finished = *static_cast<Operation*>(context);
    finished.queue->receive_completion(finished, result);
  };
  rbd_completion_t completion = nullptr;
  rbd_aio_create_completion(&operation, finish, &completion);
  // These calls report every error through the completion.
  if (operation.is_allocation) {
    ++sent_write_count_;
    rbd_aio_compare_and_write(image_, operation.offset, operation.bytes.size(),
                              operation.bytes.data(), operation.bytes.data(), completion,
                              &operation.mismatch_offset, 0);
  } else if (operation.read_buffer.empty()) {
    ++sent_write_count_;
    rbd_aio_write(image_, operation.offset, operation.bytes.size(), operation.bytes.data(),
                  completion);
  } else {
    operation.bytes.resize(operation.read_buffer.size());
    rbd_aio_read(image_, operation.offset, operation.bytes.size(), operation.bytes.data(),
                 completion);
  }
}

void IoQueue::receive_completion(Operation& operation, ssize_t result) {
  const std::lock_guard lock(mutex_);
  const bool was_allocated = operation.is_allocation && result == -EILSEQ;
  if (!operation.read_buffer.empty() || (result < 0 && !was_allocated)) {
    handle_completion(operation, result);
  } else if (is_detached_) {
    handle_completion(operation, -kBlocklistedError);
  } else {
    stored_writes_.push_back(&operation);
    write_stored_.notify_one();
  }
}

// rbd_get_size() may wait for a refresh of the image, so no thread of librbd can call it.
void IoQueue::run_size_checks() {
  std::unique_lock lock(mutex_);
  while (!is_detached_ || !stored_writes_.empty()) {
    write_stored_.wait(lock, [this] { return is_detached_ || !stored_writes_.empty(); });
    const std::vector<Operation*> writes = std::exchange(stored_writes_, {});
    lock.unlock();
    std::uint64_t image_size = 0;
    const int error = writes.empty() ? 0 : rbd_get_size(image_, &image_size);
    for (Operation* write : writes) {
      const std::uint64_t stored_size =
          std::min(write->bytes.size(), std::max(image_size, write->offset) - write->offset);
      handle_completion(*write, error != 0 ? error : static_cast<ssize_t>(stored_size));
    }
    lock.lock();
  }
}

void IoQueue::handle_completion(Operation& operation, ssize_t result) {
  const std::lock_guard lock(mutex_);
  const Status status = make_status(operation, result);
  if (status.get_code() == StatusCode::fenced) {
    registration_ = status;
  }
  if (operation.read_buffer.empty()) {
    if (--sent_write_count_ == 0) {
      writes_finished_.notify_one();
    }
    report_quiescence();
  } else if (operation.callback && status.is_ok()) {
    std::memcpy(operation.read_buffer.data(), operation.bytes.data(), operation.bytes.size());
  }
  complete_operation(operation, status);
}

void IoQueue::complete_operation(Operation& operation, const Status& status) {
  const auto callback = std::move(operation.callback);
  operation.list->erase(operation.position);
  if (callback) {
    callback(status);
  }
}

void IoQueue::start_held_operations() {
  for (Operation* operation : std::exchange(held_operations_, {})) {
    start_operation(*operation);
  }
}

void IoQueue::start_owner_check() {
  if (checked_write_count_ != 0 || unchecked_writes_.empty()) {
    return;
  }
  checked_write_count_ = unchecked_writes_.size();
  const auto position = internal_operations_.insert(
      internal_operations_.end(), {.offset = get_area_offset(shared_storage::Area::data),
                                   .read_buffer = std::as_writable_bytes(std::span(signature_)),
                                   .callback = std::bind_front(&IoQueue::finish_owner_check, this),
                                   .queue = this,
                                   .list = &internal_operations_});
  position->position = position;
  start_operation(*position);
}

void IoQueue::finish_owner_check(const Status& status) {
  const bool is_owned = status.is_ok() && signature_ == shared_storage::kOwnerSignature;
  // The count stays above 0 meanwhile, so that a callback's write starts no second check.
  for (std::size_t count = checked_write_count_; count != 0; --count) {
    Operation& operation = *unchecked_writes_.front();
    unchecked_writes_.pop_front();
    operation.needs_owner_check = false;
    if (status.is_ok() && !is_owned) {
      start_operation(operation);
    } else {
      complete_operation(operation, is_owned ? make_owned_disk_error() : status);
    }
  }
  checked_write_count_ = 0;
  start_owner_check();
}

// librbd asks for this around the snapshots of other programs. It may resume the writes before it
// knows the snapshot, so `backup` uses snapshot_protocol.hpp instead.
void IoQueue::set_quiesced(bool is_quiesced) {
  const std::lock_guard lock(mutex_);
  is_quiesced_ = is_quiescence_awaited_ = is_quiesced;
  is_quiesced ? report_quiescence() : start_held_operations();
}

void IoQueue::report_quiescence() {
  if (sent_write_count_ == 0 && std::exchange(is_quiescence_awaited_, false)) {
    rbd_quiesce_complete(image_, quiesce_handle_, 0);
  }
}

}  // namespace interlock::rbd
