// Writes the history, one record per line, to standard output. docs/audit.md lists the records.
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
