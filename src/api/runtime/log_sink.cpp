#include "runtime/log_sink.hpp"

#include <poll.h>
#include <unistd.h>

#include <condition_variable>
#include <cstdlib>
#include <deque>
#include <stdexcept>
#include <string>

#include "base/text.hpp"
#include "posix/signals.hpp"

namespace interlock::detail {
namespace {

constexpr std::size_t kMaxPendingLineCount = 512;
constexpr std::chrono::milliseconds kLogDrainTimeout(200);

spdlog::level::level_enum read_log_level() {
  const char* variable = std::getenv("INTERLOCK_LOG_LEVEL");
  const std::string name = variable != nullptr && *variable != '\0' ? variable : "info";
  const spdlog::level::level_enum level = spdlog::level::from_str(name);
  if (level == spdlog::level::off && name != "off") {
    throw std::invalid_argument(
        fmt::format("INTERLOCK_LOG_LEVEL=\"{}\" is not debug, info, warning, error or off",
                    escape_bytes(name)));
  }
  return level;
}

void write_line(std::string_view line) {
  while (!line.empty()) {
    pollfd request{STDERR_FILENO, POLLOUT};
    ::poll(&request, 1, -1);  // The host may have made the descriptor non-blocking.
    const ssize_t size = ::write(STDERR_FILENO, line.data(), line.size());
    if (size <= 0) {
      return;
    }
    line.remove_prefix(size);
  }
}

}  // namespace

struct LogSink::Buffer {
  void write_lines() {
    pthread_setname_np(pthread_self(), "interlock-log");
    std::unique_lock lock(mutex);
    while (true) {
      changed.wait(lock, [this] { return is_closed || !lines.empty(); });
      if (lines.empty()) {
        break;
      }
      const std::string line = std::move(lines.front());
      lines.pop_front();
      lock.unlock();
      write_line(line);
      lock.lock();
    }
    is_drained = true;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::string> lines;
  bool is_closed = false;
  bool is_drained = false;
};

LogSink::LogSink()
    : buffer_(std::make_shared<Buffer>()),
      thread_(posix::start_thread_without_signals([buffer = buffer_] { buffer->write_lines(); })) {}

LogSink::~LogSink() {
  std::unique_lock lock(buffer_->mutex);
  buffer_->is_closed = true;
  buffer_->changed.notify_all();
  if (buffer_->changed.wait_for(lock, kLogDrainTimeout, [this] { return buffer_->is_drained; })) {
    thread_.join();
  } else {
    buffer_->lines.clear();
    thread_.detach();
  }
}

void LogSink::sink_it_(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  formatter_->format(message, line);
  const std::lock_guard lock(buffer_->mutex);
  if (buffer_->lines.size() == kMaxPendingLineCount) {
    buffer_->lines.pop_front();
  }
  buffer_->lines.emplace_back(line.data(), line.size());
  buffer_->changed.notify_all();
}

std::shared_ptr<spdlog::logger> create_logger(std::string name) {
  auto logger = std::make_shared<spdlog::logger>(std::move(name), std::make_shared<LogSink>());
  // The default handler prints to standard error, which may block. The line is dropped instead.
  logger->set_error_handler([](const std::string&) {});
  logger->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %n: %v", spdlog::pattern_time_type::utc);
  logger->set_level(read_log_level());
  return logger;
}

}  // namespace interlock::detail
