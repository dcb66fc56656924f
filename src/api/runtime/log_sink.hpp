// A log destination that never blocks its callers.
#pragma once

#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include <memory>
#include <mutex>
#include <thread>

namespace interlock::detail {

// Writes to standard error on a thread of its own, and drops the oldest lines while that thread is
// blocked. It takes no lock of the C library's streams. Thread-safe.
class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  // Throws std::system_error.
  LogSink();
  // Waits briefly for the pending lines. A thread that stays blocked exits after its current line.
  ~LogSink() override;

 private:
  struct Buffer;

  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}

  std::shared_ptr<Buffer> buffer_;
  std::thread thread_;
};

// The result has a LogSink, and the level of INTERLOCK_LOG_LEVEL. Throws std::invalid_argument for
// an unknown level.
std::shared_ptr<spdlog::logger> create_logger(std::string name);

}  // namespace interlock::detail
