// DiskDataClient: splits operations into NBD commands, and repeats those whose connection failed.
//
// An operation completes only with a reply from the service. The service answers a transfer only
// after it has drained and excluded the incarnation's earlier connections, so no earlier attempt of
// a completed write can still change the disk.
//
// A durable write is a plain write followed by a flush. One flush covers every write that waits for
// it, so any number of durable writes share one fdatasync and occupy no worker of the service.
// Unless transfers are backlogged, that flush is sent together with the writes, which saves a round
// trip. Small writes that wait together share one command.
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>
#include <system_error>

#include "disk/client_thread.hpp"
#include "disk/disk_client.hpp"
#include "protocol/codec.hpp"
#include "protocol/validation.hpp"

namespace interlock {
namespace {

using disk::NbdChannel;
using disk::NbdCommand;

constexpr std::size_t kMaxCommandSize = 1 << 20;
constexpr std::size_t kMaxBatchedWriteSize = 32 << 10;
constexpr std::size_t kMaxBatchLength = 16;
constexpr std::size_t kMaxConcurrentFlushCount = 4;
constexpr int kFailedBatchError = ECANCELED;  // NBD has no such error number.
constexpr Duration kSilenceTimeout = std::chrono::seconds(2);
// While an operation is stalled. A large reply that the path drops has this time to precede it.
constexpr Duration kStallProbeDelay = std::chrono::milliseconds(100);

enum class OperationType : std::uint8_t { read, write, flush };

struct Flush;

struct Operation {
  OperationType type = OperationType::read;
  std::uint64_t offset = 0;
  std::span<std::byte> buffer;
  bool is_durable = false;
  DiskDataClient::CompletionCallback callback;
  // A transfer restarts when its connection changes, since the service may have lost its cache.
  std::size_t transferred_size = 0;
  std::uint64_t connection_number = 0;
  std::shared_ptr<Flush>
      flush;  // Sent behind the last command of a durable write, until its reply.
  MonotonicTime start_time;
  bool has_failed_in_batch = false;  // It is repeated alone, which gives its own status.
  bool is_stalled = false;           // See DiskDataClient::is_stalled().
};

using OperationHandle = std::list<Operation>::iterator;

struct Flush {
  std::vector<OperationHandle> waiters;
  // It covers this many of the writes that completed without durability.
  std::uint64_t write_count = 0;
  std::size_t missing_reply_count = 0;  // Its own, and those of the writes that it was sent behind.
  int error = 0;
  std::string reply = encode(disk::FlushReply{});
  std::uint64_t store_number = 0;  // Of the reply's position.
};

// The host may fail right after a confirmation, so the state file is written first.
struct FlushedOperation {
  OperationHandle operation;
  std::uint64_t store_number = 0;
};

Status make_status(int error) {
  if (error == 0) {
    return {};
  }
  if (error == disk::kFencedError) {
    return {StatusCode::fenced, "this incarnation is fenced from the disk"};
  }
  return {StatusCode::io_error,
          "the disk service reports: " + std::generic_category().message(error)};
}

bool can_join_batch(OperationHandle operation) {
  return operation->type == OperationType::write && !operation->has_failed_in_batch &&
         operation->buffer.size() <= kMaxBatchedWriteSize;
}

bool must_retry(int error) {
  return error == disk::kDisconnectedError || error == disk::kRefusedError;
}

}  // namespace

// Every member except the public methods is used on thread_ only.
class DiskDataClient::Implementation {
 public:
  Implementation(const ClusterConfig& config, MemberId member, shared_storage::Area area,
                 std::shared_ptr<disk::PositionTracker> positions)
      : configured_size_(config.disk.size),
        is_log_(area == shared_storage::Area::log),
        is_read_only_(disk::is_observer(member)),
        positions_(std::move(positions)),
        channel_(config, is_log_ ? disk::ExportKind::log : disk::ExportKind::data, member,
                 kSilenceTimeout, *positions_),
        thread_([this] { return fill_channel(); }) {
    positions_->add_store_observer(this, [this] { thread_.wake_thread(); });
  }

  Status submit(Operation operation) {
    const std::uint64_t disk_size = get_area_size();
    const std::uint64_t offset = operation.type == OperationType::write && !is_log_
                                     ? operation.offset & ~kDiskOwnerFlag
                                     : operation.offset;
    if (offset > disk_size || operation.buffer.size() > disk_size - offset) {
      return {StatusCode::invalid_argument,
              fmt::format("{} bytes at offset {} are outside the disk, which has {} bytes",
                          operation.buffer.size(), offset, disk_size)};
    }
    if (is_read_only_ && operation.type != OperationType::read) {
      return {StatusCode::invalid_argument, "an observer can only read the disk"};
    }
    if (is_stopping_) {  // Only a callback can submit during the destructor.
      return make_status(disk::kFencedError);
    }
    std::list<Operation> entry;
    entry.push_back(std::move(operation));
    if (operation_count_.fetch_add(1) >= kMaxOperationCount) {
      --operation_count_;
      return {RetryCause::limit,
              fmt::format("{} disk operations are outstanding", kMaxOperationCount)};
    }
    std::unique_lock lock(submission_mutex_);
    const bool was_empty = submitted_operations_.empty();
    submitted_operations_.splice(submitted_operations_.end(), entry);
    lock.unlock();
    if (was_empty) {
      thread_.wake_thread();
    }
    return {};
  }

  bool is_stalled() const { return stalled_operation_count_ != 0 && !is_probe_answered_; }

  Duration get_oldest_operation_age() const {
    const MonotonicTime start_time = oldest_start_time_;
    return start_time == kNever ? Duration::zero() : std::chrono::steady_clock::now() - start_time;
  }

  void stop() {
    is_stopping_ = true;
    positions_->remove_store_observer(this);
    thread_.stop();
    operations_.splice(operations_.end(), submitted_operations_);
    while (!operations_.empty()) {
      // A std::string stores a message of this size without an allocation.
      complete_operation(operations_.begin(), {StatusCode::fenced, "node stopped"});
    }
  }

 private:
  std::uint64_t get_area_size() const {
    if (is_log_) {
      return shared_storage::kLogAreaSize;
    }
    const std::uint64_t stated_size = positions_->get_data_size();  // It rises if the disk grows.
    return stated_size != 0 ? stated_size : configured_size_;
  }

  void take_submitted_operations() {
    std::unique_lock lock(submission_mutex_);
    auto operation =
        submitted_operations_.empty() ? operations_.end() : submitted_operations_.begin();
    operations_.splice(operations_.end(), submitted_operations_);
    lock.unlock();
    while (operation != operations_.end()) {
      enqueue_operation(operation++);
    }
  }

  void enqueue_operation(OperationHandle operation) {
    operation->start_time = std::chrono::steady_clock::now();
    if (operation->type == OperationType::flush) {
      flush_waiters_.push_back(operation);
    } else if (operation->buffer.empty()) {
      complete_operation(operation, {});
    } else {
      transfer_queue_.push_back(operation);
    }
  }

  // The channel gets only what it can send, so a failed connection attempt costs O(1).
  std::vector<NbdChannel*> fill_channel() {
    channel_.set_probe_delay(stalled_operation_count_ != 0 ? kStallProbeDelay
                                                           : kSilenceTimeout / 2);
    is_probe_answered_ = channel_.is_probe_answered();
    confirm_flushed_operations();
    take_submitted_operations();
    oldest_start_time_ = operations_.empty() ? kNever : operations_.front().start_time;
    if (!flush_waiters_.empty() && flush_count_ < kMaxConcurrentFlushCount) {
      start_flush({});
    }
    std::vector<OperationHandle> durable_writes;
    while (!transfer_queue_.empty() && can_start_transfer(*transfer_queue_.front())) {
      const std::vector<OperationHandle> operations = take_transfers();
      if (operations.size() == 1) {
        start_transfer(operations.front());
      } else {
        start_batch(operations);
      }
      std::ranges::copy_if(
          operations, std::back_inserter(durable_writes), [](OperationHandle operation) {
            return operation->is_durable &&
                   operation->buffer.size() - operation->transferred_size <= kMaxCommandSize;
          });
    }
    if (!durable_writes.empty() && transfer_queue_.empty() &&
        flush_count_ < kMaxConcurrentFlushCount) {
      start_flush(durable_writes);
      are_writes_held_ = true;
    }
    return {&channel_};
  }

  // Returns the next operation, and the writes that share its command.
  std::vector<OperationHandle> take_transfers() {
    std::vector<OperationHandle> operations;
    do {
      operations.push_back(transfer_queue_.front());
      transfer_queue_.pop_front();
    } while (!transfer_queue_.empty() && operations.size() < kMaxBatchLength &&
             can_join_batch(operations.front()) && can_join_batch(transfer_queue_.front()));
    return operations;
  }

  bool can_start_transfer(const Operation& operation) const {
    return channel_.get_command_count() < NbdChannel::kMaxInFlightCount &&
           !(operation.type == OperationType::write && are_writes_held_);
  }

  void start_transfer(OperationHandle operation) {
    const std::span<std::byte> remainder = operation->buffer.subspan(operation->transferred_size);
    const std::size_t size = std::min(remainder.size(), kMaxCommandSize);
    unanswered_write_count_ += operation->type == OperationType::write ? 1 : 0;
    channel_.submit(
        {operation->type == OperationType::read ? NbdCommand::Type::read : NbdCommand::Type::write,
         operation->offset + operation->transferred_size, remainder.first(size),
         [this, operation, size](int error) { finish_transfer(operation, size, error); }});
  }

  void start_batch(const std::vector<OperationHandle>& operations) {
    std::vector<disk::BatchedWrite> writes;
    writes.reserve(operations.size());
    for (const OperationHandle& operation : operations) {
      writes.push_back(
          {operation->offset,
           {reinterpret_cast<const char*>(operation->buffer.data()), operation->buffer.size()}});
    }
    const auto payload = std::make_shared<std::string>(encode(writes));
    unanswered_write_count_ += operations.size();
    const auto complete = [this, operations, payload](int error) {
      for (const OperationHandle& operation : operations) {
        operation->has_failed_in_batch = error != 0 && !must_retry(error);
        finish_transfer(operation, operation->buffer.size(),
                        operation->has_failed_in_batch ? kFailedBatchError : error);
      }
    };
    channel_.submit({NbdCommand::Type::write, disk::kBatchOffset,
                     std::as_writable_bytes(std::span(*payload)), complete});
  }

  void finish_transfer(OperationHandle operation, std::size_t size, int error) {
    if (operation->type == OperationType::write && --unanswered_write_count_ == 0) {
      are_writes_held_ = false;
    }
    const std::shared_ptr<Flush> flush = std::move(operation->flush);
    advance_transfer(operation, size, error, flush ? flush->waiters : flush_waiters_);
    if (flush) {
      count_reply(*flush);
    }
  }

  void advance_transfer(OperationHandle operation, std::size_t size, int error,
                        std::vector<OperationHandle>& flush_waiters) {
    record_attempt(*operation, error);
    if (must_retry(error) || error == kFailedBatchError ||
        (operation->transferred_size != 0 && has_reconnected(operation))) {
      restart_transfer(operation);
      return;
    }
    operation->connection_number = channel_.get_connection_count();
    operation->transferred_size += size;
    if (error == disk::kOwnedDiskError && operation->type == OperationType::write) {
      complete_operation(operation, make_owned_disk_error());
    } else if (error != 0) {
      complete_operation(operation, make_status(error));
    } else if (operation->transferred_size < operation->buffer.size()) {
      transfer_queue_.push_back(operation);
    } else if (operation->is_durable) {
      flush_waiters.push_back(operation);
    } else {
      if (operation->type == OperationType::write) {
        detect_lost_writes();
        ++cached_write_count_;
      }
      complete_operation(operation, {});
    }
  }

  void record_attempt(Operation& operation, int error) {
    set_stalled(operation,
                must_retry(error) &&
                    std::chrono::steady_clock::now() - operation.start_time >= kSilenceTimeout);
  }

  void set_stalled(Operation& operation, bool is_stalled) {
    if (std::exchange(operation.is_stalled, is_stalled) != is_stalled) {
      stalled_operation_count_ += is_stalled ? 1 : -1;
    }
  }

  bool has_reconnected(OperationHandle operation) const {
    return operation->connection_number != channel_.get_connection_count();
  }

  void restart_transfer(OperationHandle operation) {
    operation->transferred_size = 0;
    transfer_queue_.push_front(operation);
  }

  // Also covers `sent_writes`, whose last commands have no reply yet.
  void start_flush(const std::vector<OperationHandle>& sent_writes) {
    ++flush_count_;
    const auto flush = std::make_shared<Flush>(
        Flush{std::exchange(flush_waiters_, {}), cached_write_count_, 1 + sent_writes.size()});
    for (const OperationHandle& operation : sent_writes) {
      operation->flush = flush;
    }
    channel_.submit({sent_writes.empty() ? NbdCommand::Type::read : NbdCommand::Type::ordered_flush,
                     disk::kFlushOffset, std::as_writable_bytes(std::span(flush->reply)),
                     std::bind_front(&Implementation::receive_flush_reply, this, flush)});
  }

  // This node stores the position while the other members learn it.
  void receive_flush_reply(const std::shared_ptr<Flush>& flush, int error) {
    const auto complete = [this, flush](int final_error) {
      flush->error = final_error;
      count_reply(*flush);
    };
    const auto reply = error == 0 ? decode<disk::FlushReply>(flush->reply) : disk::FlushReply{};
    if (error == 0) {
      positions_->record_position(reply.position);
      flush->store_number = positions_->request_store();
    }
    if (reply.has_witnesses) {
      channel_.submit({NbdCommand::Type::read,
                       disk::kAcknowledgementOffset + reply.position.flush_count,
                       std::as_writable_bytes(std::span(flush->reply)), complete});
    } else {
      complete(error);
    }
  }

  void count_reply(Flush& flush) {
    if (--flush.missing_reply_count == 0) {
      finish_flush(flush);
    }
  }

  void finish_flush(const Flush& flush) {
    --flush_count_;
    const int error = flush.error;
    if (error == 0) {
      detect_lost_writes();
      flushed_write_count_ = std::max(flushed_write_count_, flush.write_count);
    }
    for (const OperationHandle& operation : flush.waiters) {
      const bool is_write = operation->type == OperationType::write;
      record_attempt(*operation, error);
      if (is_write && (must_retry(error) || has_reconnected(operation))) {
        restart_transfer(operation);
      } else if (must_retry(error)) {
        flush_waiters_.push_back(operation);
      } else if (!is_write && error == 0 && has_lost_writes_) {
        complete_operation(
            operation,
            {StatusCode::io_error,
             "the disk may have lost unflushed writes in a power loss or a writeback error"});
      } else if (error != 0) {
        complete_operation(operation, make_status(error));
      } else {
        flushed_operations_.push_back({operation, flush.store_number});
      }
    }
  }

  void confirm_flushed_operations() {
    while (!flushed_operations_.empty() &&
           positions_->is_store_finished(flushed_operations_.front().store_number)) {
      const OperationHandle operation = flushed_operations_.front().operation;
      flushed_operations_.pop_front();
      complete_operation(operation, {});
    }
  }

  // The loss is permanent: this client cannot tell whose writes a later flush is meant to cover.
  void detect_lost_writes() {
    const std::uint64_t cache_id = channel_.get_identity().cache_id;
    has_lost_writes_ |= cache_id != cache_id_ && cached_write_count_ > flushed_write_count_;
    cache_id_ = cache_id;
  }

  void complete_operation(OperationHandle operation, Status status) {
    const CompletionCallback callback = std::move(operation->callback);
    operations_.erase(operation);
    --operation_count_;
    callback(std::move(status));
  }

  const std::uint64_t configured_size_;
  const bool is_log_;
  const bool is_read_only_;
  std::atomic<std::size_t> operation_count_ = 0;
  std::atomic<int> stalled_operation_count_ = 0;
  std::atomic<bool> is_probe_answered_ = false;  // The operations wait for the storage.
  std::atomic<MonotonicTime> oldest_start_time_ = kNever;
  std::atomic<bool> is_stopping_ = false;
  std::mutex submission_mutex_;
  std::list<Operation> submitted_operations_;

  std::list<Operation> operations_;
  std::deque<OperationHandle> transfer_queue_;
  std::vector<OperationHandle> flush_waiters_;
  std::deque<FlushedOperation> flushed_operations_;
  std::size_t flush_count_ = 0;
  std::size_t unanswered_write_count_ = 0;
  bool are_writes_held_ = false;  // An ordered flush counts the unanswered writes.

  std::uint64_t cache_id_ = 0;
  std::uint64_t cached_write_count_ = 0;
  std::uint64_t flushed_write_count_ = 0;
  bool has_lost_writes_ = false;

  std::shared_ptr<disk::PositionTracker> positions_;
  NbdChannel channel_;
  disk::ClientThread thread_;
};

DiskDataClient::DiskDataClient(const ClusterConfig& config, MemberId member,
                               shared_storage::Area area,
                               std::shared_ptr<disk::PositionTracker> positions)
    : implementation_(
          std::make_unique<Implementation>(config, member, area, std::move(positions))) {}

DiskDataClient::~DiskDataClient() { implementation_->stop(); }

bool DiskDataClient::is_stalled() const { return implementation_->is_stalled(); }

Duration DiskDataClient::get_oldest_operation_age() const {
  return implementation_->get_oldest_operation_age();
}

Status DiskDataClient::read(std::uint64_t offset, std::span<std::byte> buffer,
                            CompletionCallback callback) {
  return implementation_->submit({OperationType::read, offset, buffer, false, std::move(callback)});
}

Status DiskDataClient::write(std::uint64_t offset, std::span<const std::byte> bytes,
                             bool is_durable, CompletionCallback callback) {
  const std::span buffer(const_cast<std::byte*>(bytes.data()), bytes.size());
  return implementation_->submit(
      {OperationType::write, offset, buffer, is_durable, std::move(callback)});
}

Status DiskDataClient::flush(CompletionCallback callback) {
  return implementation_->submit({OperationType::flush, 0, {}, false, std::move(callback)});
}

}  // namespace interlock
