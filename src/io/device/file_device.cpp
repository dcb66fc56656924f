#include "device/file_device.hpp"

#include <fmt/core.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/retry_cause.hpp"
#include "base/status_macros.hpp"
#include "posix/file_allocation.hpp"
#include "posix/files.hpp"
#include "posix/signals.hpp"
#include "protocol/validation.hpp"

namespace interlock::device {
namespace {

// Its message is short enough to need no allocation.
Status make_fenced_status() { return {StatusCode::fenced, "fenced"}; }

// A LUN may drop its cached writes when a flush fails, and tells only the host that sent the flush.
// So each write bypasses the cache (FUA). For a LUN that cannot do that, the kernel sends a write
// and then a flush, and another flush may fail between them. So the write is also read back.
// `buffer` is aligned, and is overwritten. Returns 0 or an error number.
int write_through_cache(int descriptor, std::uint64_t offset, std::span<char> buffer,
                        std::string_view bytes) {
  std::ranges::copy(bytes, buffer.begin());
  const iovec range{buffer.data(), buffer.size()};
  const ssize_t size = ::pwritev2(descriptor, &range, 1, static_cast<off_t>(offset), RWF_DSYNC);
  if (std::cmp_not_equal(size, bytes.size())) {
    return size < 0 ? errno : ENOSPC;
  }
  const int error = posix::read_range(descriptor, offset, buffer);
  return error == 0 && bytes != std::string_view(buffer.data(), buffer.size()) ? EIO : error;
}

}  // namespace

FileDevice::FileDevice(const ClusterConfig& config, DescriptorGetter get_descriptor,
                       const LocalFence* fence, shared_storage::Area area, MemberId member)
    : path_(config.disk.device_file),
      get_descriptor_(std::move(get_descriptor)),
      fence_(fence),
      member_(member),
      area_(area),
      area_size_(shared_storage::get_area_size(area, config.disk.size)) {
  const auto start_thread = [this](void (FileDevice::*run_stage)()) {
    return posix::start_thread_without_signals([this, run_stage] {
      pthread_setname_np(pthread_self(), "interlock-disk");
      (this->*run_stage)();
    });
  };
  try {
    transfers_.thread = start_thread(&FileDevice::run_transfers);
    flushes_.thread = start_thread(&FileDevice::run_flushes);
  } catch (...) {
    stop_threads();
    throw;
  }
}

FileDevice::~FileDevice() {
  stop_threads();
  for (const Stage* stage : {&flushes_, &transfers_}) {
    for (const Operation& operation : stage->operations) {
      operation.callback(make_fenced_status());
    }
  }
}

void FileDevice::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Stage* stage : {&transfers_, &flushes_}) {
    stage->operation_arrived.notify_one();
    if (stage->thread.joinable()) {
      stage->thread.join();
    }
  }
}

Status FileDevice::read(std::uint64_t offset, std::span<std::byte> buffer,
                        CompletionCallback callback) {
  return submit_operation(
      {.offset = offset, .read_buffer = buffer, .callback = std::move(callback)},
      /*changes_area=*/false);
}

Status FileDevice::write(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
                         CompletionCallback callback) {
  const bool is_data = area_ == shared_storage::Area::data;
  return submit_operation({.offset = is_data ? offset & ~kDiskOwnerFlag : offset,
                           .written_bytes = bytes,
                           .needs_flush = is_durable,
                           .is_from_owner = !is_data || (offset & kDiskOwnerFlag) != 0,
                           .callback = std::move(callback)},
                          /*changes_area=*/true);
}

Status FileDevice::flush(CompletionCallback callback) {
  return submit_operation({.needs_flush = true, .callback = std::move(callback)},
                          /*changes_area=*/true);
}

Duration FileDevice::get_oldest_operation_age() const {
  const std::lock_guard lock(mutex_);
  const Stage& stage = flushes_.operations.empty() ? transfers_ : flushes_;
  return stage.operations.empty()
             ? Duration::zero()
             : std::chrono::steady_clock::now() - stage.operations.front().start_time;
}

Status FileDevice::submit_operation(Operation operation, bool changes_area) {
  const std::uint64_t size = operation.read_buffer.size() + operation.written_bytes.size();
  INTERLOCK_RETURN_IF_ERROR(shared_storage::validate_operation(
      operation.offset, size, area_size_, changes_area && get_incarnation_number(member_) == 0));
  if (fence_ == nullptr && (operation.offset | size) % kLogBlockSize != 0) {
    return {StatusCode::invalid_argument,
            fmt::format("offset = {} and size = {} must be multiples of {}", operation.offset, size,
                        kLogBlockSize)};
  }
  const std::lock_guard lock(mutex_);
  if (is_stopping_) {  // Only a callback can submit during the destructor.
    return make_fenced_status();
  }
  if (transfers_.operations.size() + flushes_.operations.size() >= kMaxOperationCount) {
    return {RetryCause::limit,
            fmt::format("{} disk operations are outstanding", kMaxOperationCount)};
  }
  operation.start_time = std::chrono::steady_clock::now();
  transfers_.operations.push_back(std::move(operation));
  transfers_.operation_arrived.notify_one();
  return {};
}

void FileDevice::run_transfers() {
  std::list<Operation>& operations = transfers_.operations;
  std::unique_lock lock(mutex_);
  while (true) {
    transfers_.operation_arrived.wait(lock, [&] { return is_stopping_ || !operations.empty(); });
    if (is_stopping_) {
      return;
    }
    const Operation& operation = operations.front();
    lock.unlock();
    const Status status = transfer_with_fence(operation);
    lock.lock();
    if (status.is_ok() && operation.needs_flush) {
      flushes_.operations.splice(flushes_.operations.end(), operations, operations.begin());
      flushes_.operation_arrived.notify_one();
      continue;
    }
    const CompletionCallback callback = std::move(operations.front().callback);
    operations.pop_front();
    lock.unlock();
    callback(status);
    lock.lock();
  }
}

void FileDevice::run_flushes() {
  std::list<Operation>& operations = flushes_.operations;
  Status status;  // Linux reports a lost write once, and then marks its page clean.
  std::unique_lock lock(mutex_);
  while (true) {
    flushes_.operation_arrived.wait(lock, [&] { return is_stopping_ || !operations.empty(); });
    if (is_stopping_) {
      return;
    }
    const auto last = std::prev(operations.end());
    lock.unlock();
    if (status.is_ok() && ::fdatasync(descriptor_) != 0) {
      status = posix::make_file_error("flush", path_);
    }
    std::list<Operation> flushed;
    lock.lock();
    flushed.splice(flushed.end(), operations, operations.begin(), std::next(last));
    lock.unlock();
    for (const Operation& operation : flushed) {
      operation.callback(status);
    }
    if (fence_ == nullptr) {
      status = {};  // Each write of this device was durable when it completed.
    }
    lock.lock();
  }
}

Status FileDevice::transfer_with_fence(const Operation& operation) {
  if (descriptor_ < 0) {
    const Result<int> descriptor = get_descriptor_();
    INTERLOCK_RETURN_IF_ERROR(descriptor.get_status());
    descriptor_ = *descriptor;
  }
  const bool is_write = !operation.written_bytes.empty();
  if (is_write && !operation.is_from_owner && has_owner_signature()) {
    return make_owned_disk_error();
  }
  const bool needs_lock = is_write && fence_ != nullptr;
  int error = needs_lock ? allocate_log_chunks(operation) : 0;
  if (error == 0 && needs_lock) {
    error = LocalFence::set_writer_lock(descriptor_, member_, true);
  }
  const bool is_fenced = fence_ != nullptr && fence_->is_fenced(member_);
  if (error == 0 && !is_fenced) {
    error = transfer_bytes(operation);
  }
  if (needs_lock) {
    LocalFence::set_writer_lock(descriptor_, member_, false);
  }
  // A fence does not wait for a read, which may then have returned a successor's bytes.
  if (is_fenced || (!is_write && fence_ != nullptr && fence_->is_fenced(member_))) {
    return make_fenced_status();
  }
  return error == 0 ? Status() : posix::make_file_error(is_write ? "write" : "read", path_, error);
}

int FileDevice::allocate_log_chunks(const Operation& operation) {
  if (area_ != shared_storage::Area::log) {
    return 0;
  }
  while (const auto chunk =
             log_allocation_.find_missing_chunk(operation.offset, operation.written_bytes.size())) {
    if (const int error =
            posix::allocate_range(descriptor_, kLogAreaOffset + chunk->offset, chunk->size)) {
      return shared_storage::LogAllocation::is_reservation(operation.written_bytes) ? error : 0;
    }
    log_allocation_.add_chunk(*chunk);
  }
  return 0;
}

int FileDevice::transfer_bytes(const Operation& operation) const {
  const std::uint64_t offset = get_area_offset(area_) + operation.offset;
  const std::span buffer(reinterpret_cast<char*>(operation.read_buffer.data()),
                         operation.read_buffer.size());
  const std::string_view bytes(reinterpret_cast<const char*>(operation.written_bytes.data()),
                               operation.written_bytes.size());
  if (fence_ != nullptr) {
    return bytes.empty() ? posix::read_range(descriptor_, offset, buffer)
                         : posix::write_range(descriptor_, offset, bytes);
  }
  std::vector<AlignedBlock> blocks((buffer.size() + bytes.size()) / kLogBlockSize);
  char* aligned = reinterpret_cast<char*>(blocks.data());
  if (!bytes.empty()) {
    return write_through_cache(descriptor_, offset, {aligned, bytes.size()}, bytes);
  }
  const int error = posix::read_range(descriptor_, offset, {aligned, buffer.size()});
  std::copy_n(aligned, buffer.size(), buffer.begin());
  return error;
}

bool FileDevice::has_owner_signature() const {
  auto signature = shared_storage::kOwnerSignature;
  return posix::read_range(descriptor_, kDataAreaOffset, signature) == 0 &&
         signature == shared_storage::kOwnerSignature;
}

}  // namespace interlock::device
