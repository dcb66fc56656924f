// The history file of one Node handle, and the state that a recording process shares.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <interlock/interlock.hpp>
#include <tuple>
#include <utility>

#include "history.hpp"

namespace history::recording {

using namespace interlock;
using namespace std::chrono_literals;

constexpr uint32_t kTableCount = 3, kRowCount = 96, kCounterRowCount = 24, kAffineRowsPerNode = 6,
                   kPageCount = 48;
constexpr uint32_t kUpgradeCount = 12, kPreparedCount = 12, kRingSize = 3,
                   kMaxRecordCount = 16'000'000;

struct Options {
  std::string role, path, output_directory;
  int node_id, node_count, handler_ms, ballast_count, contended_session_count, think_us,
      process_number;
};
inline Options options;
constexpr uint32_t kMixedCount = 64, kMixedPersistentCount = 24, kTryLockCount = 48,
                   kGlobalCount = 48;
inline std::atomic<int> received_signal;
inline std::atomic<int64_t> handler_resume_ns;
inline std::atomic<uint32_t> transaction_count, lock_count;
// The library's disk writes of this process. One is counted before its call, and after its outcome.
inline std::atomic<uint64_t> started_write_count, finished_write_count;

inline int64_t get_time_ns() {
  timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * kSecondNs + time.tv_nsec;
}

// `volatile` keeps the order of the stores, since SIGKILL can arrive between any two.
using RecordPointer = volatile Record*;

inline void add_flags(RecordPointer record, uint32_t flags) {
  record->flags = record->flags | flags;
}

// Whether the lock has the requested mode.
inline bool is_granted(const Status& status) {
  return status.is_ok() || status.get_code() == StatusCode::unacknowledged;
}

inline uint64_t decode_version(const ValueBlock& value) {
  uint64_t version = !value.is_valid   ? kInvalidValue
                     : value.size == 0 ? kEmptyValue
                                       : kMalformedValue;
  if (value.is_valid && value.size == sizeof version) {
    memcpy(&version, value.bytes.data(), sizeof version);
  }
  return version;
}

class Recorder {
 public:
  explicit Recorder(Node& node) : node(node) {
    const std::string path = options.output_directory + "/" +
                             std::to_string(options.process_number) + "-" +
                             std::to_string(get_time_ns()) + ".history";
    const int file = open(path.c_str(), O_RDWR | O_CREAT | O_EXCL, 0600);
    void* memory = file < 0 || ftruncate(file, kFileSize) != 0
                       ? MAP_FAILED
                       : mmap(nullptr, kFileSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory == MAP_FAILED) {
      perror(path.c_str());
      _exit(2);
    }
    close(file);
    header = static_cast<Header*>(memory);
    header->node = node.get_incarnation().node;
    header->incarnation_key = make_incarnation_key(header->node, node.get_incarnation().number);
    header->process_number = options.process_number;
    header->is_attached = options.role != "node";
    header->uses_socket = options.role == "socket";
    header->has_recovery_handler = options.handler_ms >= 0;
  }
  ~Recorder() { munmap(header, kFileSize); }

  RecordPointer add_record(RecordType type, uint32_t resource, uint32_t transaction = 0,
                           Mode mode = Mode::NL, uint32_t flags = 0, uint32_t lock_number = 0) {
    const uint32_t index = header->record_count++;
    if (index >= kMaxRecordCount) {
      fprintf(stderr, "record_count exceeds kMaxRecordCount=%u\n", kMaxRecordCount);
      _exit(2);
    }
    RecordPointer record = reinterpret_cast<Record*>(header + 1) + index;
    record->resource = resource;
    record->transaction = transaction;
    record->mode = uint8_t(mode);
    record->flags = flags;
    record->lock_number = lock_number ? lock_number : ++lock_count;
    record->call_ns = get_time_ns();
    record->type = type;
    return record;
  }

  void record_lease() {
    const int64_t time_ns = get_time_ns(), remaining_ns = node.get_remaining_lease().count();
    for (int64_t end_ns = header->lease_end_ns;
         remaining_ns > 0 && end_ns < time_ns + remaining_ns;) {
      header->lease_end_ns.compare_exchange_weak(end_ns, time_ns + remaining_ns);
    }
  }

  void record_model_check(ModelCheck check, bool is_correct, uint32_t resource,
                          uint32_t transaction, uint64_t expected = 0, uint64_t actual = 0) {
    ++header->model_check_counts[check];
    if (is_correct || is_fenced || node.get_status().state != NodeState::member) {
      return;
    }
    RecordPointer record = add_record(kModelError, resource, transaction);
    record->token = check;
    record->written_version = expected;
    record->read_version = actual;
    record->outcome_ns = get_time_ns();
  }

  // Records each change of the epoch (in `token`), of is_rebuilding (in `mode`) and of the
  // unrecovered count (in `flags`).
  void record_membership() {
    const Membership membership = node.get_membership();
    const std::tuple state(membership.epoch, membership.is_rebuilding,
                           membership.unrecovered.size());
    if (membership.epoch == 0) {
      return;
    }
    if (state != std::exchange(membership_state_, state)) {
      if (membership_record_) {
        membership_record_->outcome_ns = get_time_ns();
      }
      membership_record_ = add_record(kMembership, 0, 0, Mode(membership.is_rebuilding),
                                      membership.unrecovered.size());
      membership_record_->token = membership.epoch;
    }
    membership_record_->outcome_ns = get_time_ns();
  }

  void record_outcome(RecordPointer record, const Status& status) {
    record_outcome(record, status.get_code(), status.get_retry_cause());
  }
  void record_outcome(RecordPointer record, StatusCode code,
                      RetryCause retry_cause = RetryCause::none) {
    if (code == StatusCode::unacknowledged) {
      add_flags(record, kUnacknowledged);
      code = StatusCode::ok;
    }
    record->retry_cause = uint8_t(retry_cause);
    record->outcome = uint8_t(code);
    record->outcome_ns = get_time_ns();
    record_lease();
    if (code == StatusCode::fenced) {
      is_fenced = true;
    }
  }

  uint64_t create_version() {
    static std::atomic<uint32_t> version_count;
    return uint64_t(options.process_number) << 32 | ++version_count;
  }
  bool is_running() const { return !is_fenced && received_signal != SIGINT; }

  Node& node;
  Header* header;
  std::atomic<bool> is_fenced = false;

 private:
  std::tuple<uint32_t, bool, size_t> membership_state_;
  RecordPointer membership_record_ = nullptr;
  static constexpr size_t kFileSize =
      sizeof(Header) + sizeof(Record) * size_t{kMaxRecordCount + 1024};
};

}  // namespace history::recording
