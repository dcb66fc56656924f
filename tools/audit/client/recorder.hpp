// Writes the history, one record per line, to standard output.
//
// A record has its type, the microseconds on the client's monotonic clock, and these fields:
// - `origin`, `started`: None; the node. `origin` has the Unix time of that clock's zero.
// - `joined`, `left`, `fenced`: Node and incarnation; none; the reason.
// - `lease`, `stall`: None; the time since which the client did not run.
// - `request`: Lock, name, kind, mode, role, submission time, `queued` time, timeout (-1 for a
// try-lock), cancel time, outcome. The name of a seat ends with #BEGIN:END, its range of legs.
// - `release`: Lock, remaining mode.
// - `episode`, `successor`: Episode, kind, size, position, submission time, `queued` time, outcome;
// episode, value read.
// - `counter`, `booking`, `repair`: Index, primary, mirror, value block (-1 if invalid); index,
// confirmed count; index.
// - `value_state`: Index of a counter, epoch, whether the value block is valid. Not in a rebuild.
// - `value_increment`: Name, generation, count read.
// - `token`: Name, generation, count written, fencing token.
// - `value_pair`: Pair, and for each block its generation plus count (0 if invalid).
// - `beacon`, `final_beacon`: Confirmed word, submission time; incarnation, word read, cause.
// - `recovery_mark`: Incarnation, word read, page.
// - `late_answer`, `commits`: Submission time, name; transactions since the last such record.
// - `orphan_listing`, `orphan_probe`, `orphan_end`: Name, and then the listed transaction ID; the
// outcome of a try-lock before the due time; `adoption` or `purge`.
// - `held_value`: Name, word written, word read under PR (0 if invalid), whether in a rebuild.
// - `invalid_value`: Name, whether a value that must be invalid was valid.
// - `notices`: Name, the only blocked mode, epochs begun meanwhile, and the mode of each notice.
// - `transaction`: The ID of one of a client's first transactions.
// - `recovery`, `refused_write`: Recovered incarnation; index of a counter.
// - `thrashing_refusal`: Submission time, name.
// - `statistics`: Requests and longest wait in the last second, resident bytes, live resources.
// - `node_memory`: Process ID and resident bytes of `interlock node`.
// - `error`: What the client saw. Always a violation.
//
// A second thread does the writing, so a slow reader never delays the workload. A crash loses a
// suffix of the history, and never an earlier record. Thread-safe.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <mutex>
#include <string>
#include <thread>

namespace audit {

// Microseconds on the host's monotonic clock, or a duration in microseconds.
using Time = std::int64_t;
inline constexpr Time kMillisecond = 1000;
inline constexpr Time kSecond = 1000 * kMillisecond;

inline Time read_clock() {
  return std::chrono::steady_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

class Recorder {
 public:
  Recorder();

  template <typename... Fields>
  void write_record(std::string_view type, Time time, const Fields&... fields) {
    const std::lock_guard guard(mutex_);
    fmt::format_to(std::back_inserter(buffer_), "{} {}", type, time);
    (fmt::format_to(std::back_inserter(buffer_), " {}", fields), ...);
    buffer_ += '\n';
  }

 private:
  void flush_buffer();

  std::mutex mutex_;
  std::string buffer_;
  std::jthread writer_;
};

}  // namespace audit
