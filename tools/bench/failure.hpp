// The exception that ends a run. run_benchmark() and each worker process turn it into a Status.
#pragma once

#include <filesystem>
#include <interlock/types.hpp>
#include <stdexcept>

namespace interlock::bench {

class Failure : public std::runtime_error {
 public:
  explicit Failure(const std::string& message, StatusCode code = StatusCode::io_error)
      : std::runtime_error(message), code_(code) {}

  StatusCode get_code() const { return code_; }

 private:
  StatusCode code_;
};

inline void require_ok(const Status& status) {
  if (!status.is_ok()) {
    throw Failure(status.get_message(), status.get_code());
  }
}

template <typename Value>
Value take_value(Result<Value> result) {
  require_ok(result.get_status());
  return *std::move(result);
}

// Returns the last lines of a process's log, escaped and indented, for an error message.
std::string read_log_tail(const std::filesystem::path& log_file);

}  // namespace interlock::bench
