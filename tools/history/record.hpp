// The records of a client history. docs/reference/history-checker.md specifies their encoding.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <string_view>

#include "base/time.hpp"

namespace interlock::history {

inline constexpr std::string_view kFileExtension = ".history";

// The keys of a range lock, as a set of the integers from 0 to 63. If a name has range locks, its
// plain locks are recorded with all keys. The locks of every other name have none.
using KeySet = std::uint64_t;

// Needs begin < end <= 64.
constexpr KeySet make_key_set(unsigned begin, unsigned end) {
  return ~KeySet{0} >> (64 - (end - begin)) << begin;
}

enum class RecordType : std::uint8_t {
  request,     // lock, mode, transaction, name, keys
  conversion,  // lock, mode
  queued,      // lock
  granted,     // lock, mode
  failed,      // lock, status, is_thrashing_refusal
  release,     // lock
  drained,     // poll_start_time
  fence,       // incarnation
  fault,       // action, incarnation.node
  close,       // ending
  rebuild,
  recovery,  // incarnation
};

enum class FaultAction : std::uint8_t {
  kill,
  restart,
  pause,
  resume,
  isolate,
  heal,
  stop_disk,
  start_disk,
};

// What a client asserts when it closes its history.
enum class Ending : std::uint8_t {
  abandoned,          // Requests may still be pending.
  outcomes_received,  // The client waited for every outcome, so a missing one is a violation.
};

// A decoded record. Only the fields that RecordType lists for `type` are meaningful.
struct Record {
  RecordType type = RecordType::close;
  Mode mode = Mode::NL;
  StatusCode status = StatusCode::ok;
  bool is_thrashing_refusal = false;
  FaultAction action = FaultAction::kill;
  Ending ending = Ending::abandoned;
  MonotonicTime time;
  MonotonicTime poll_start_time;
  LockId lock = LockId::none;
  TransactionId transaction;  // All zero for a lock outside any transaction.
  Incarnation incarnation;
  std::string_view name;
  KeySet keys = 0;
};

// The first byte of a record holds the type, and above it one small enumerator.
inline constexpr unsigned kTypeBitCount = 4;
// In a `failed` record, that enumerator is a StatusCode, or this for RetryCause::thrashing.
inline constexpr unsigned kThrashingRefusalDetail = 15;
// In a `request` record, this bit of that enumerator says that its keys follow.
inline constexpr unsigned kHasKeysDetail = 8;
// The first byte, five integers of up to 10 bytes, and a name with its size.
inline constexpr std::size_t kMaxRecordSize = 1 + 5 * 10 + 1 + kMaxNameSize;

// The start of a file. The ring buffer follows at kRingOffset, and the log follows the ring.
struct FileHeader {
  static constexpr std::array<char, 8> kMagic = {'I', 'L', 'H', 'I', 'S', 'T', '0', '1'};
  static constexpr std::uint64_t kRingOffset = 4096;

  std::array<char, 8> magic = kMagic;
  std::uint64_t ring_size = 0;
  double sampled_fraction = 1;
  Incarnation incarnation;
  std::uint64_t is_client = 0;      // 0 for a file of faults.
  std::uint64_t appended_size = 0;  // Bytes of whole records.
  std::uint64_t logged_size = 0;    // How many of them are in the log; the rest are in the ring.
  std::uint64_t has_blocking_calls = 0;  // As in WriterOptions.
  std::uint64_t has_ordered_calls = 0;   // As in WriterOptions.
};

}  // namespace interlock::history
