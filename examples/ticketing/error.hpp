// The example turns a failed Status into an exception. Unwinding then rolls a transaction back,
// because the destructor of interlock::Transaction releases its locks.
#pragma once

#include <functional>
#include <interlock/types.hpp>
#include <stdexcept>

namespace ticketing {

class StatusError : public std::runtime_error {
 public:
  explicit StatusError(const interlock::Status& status)
      : std::runtime_error(status.get_message()), code_(status.get_code()) {}

  interlock::StatusCode get_code() const { return code_; }

 private:
  interlock::StatusCode code_;
};

void require_ok(const interlock::Status& status);

template <typename Value>
Value require_value(interlock::Result<Value> result) {
  require_ok(result.get_status());
  return *std::move(result);
}

// Runs `attempt` again after each `deadlock` or `retryable` error. Returns the number of deadlocks.
unsigned retry_transaction(const std::function<void()>& attempt);

// Runs `section`, during which the data on the disk is inconsistent. Releasing the locks would
// expose that, so any error but `fenced` ends the process, and another server recovers it.
void run_critical_section(const std::function<void()>& section);

}  // namespace ticketing
