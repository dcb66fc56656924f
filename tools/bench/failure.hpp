// The exception that ends a run. run_benchmark() and each worker process turn it into a Status.
#pragma once

#include <filesystem>
#include <interlock/types.hpp>
#include <stdexcept>
#include <system_error>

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

// Returns `result` of the system call `name`, or throws with errno if it is negative.
template <typename Integer>
Integer require_system_call(Integer result, const char* name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), name);
  }
  return result;
}

// Returns the last lines of a process's log, escaped and indented, for an error message.
std::string read_log_tail(const std::filesystem::path& log_file);

}  // namespace interlock::bench
