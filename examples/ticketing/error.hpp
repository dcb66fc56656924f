// Error handling outside and inside the event loop.
#pragma once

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

// These throw StatusError, so no coroutine may call them.
void require_ok(const interlock::Status& status);

template <typename Value>
Value require_value(interlock::Result<Value> result) {
  require_ok(result.get_status());
  return *std::move(result);
}

// Ends the process, and releases no lock: the locks hide pages that lack committed changes until
// another server has recovered this one.
[[noreturn]] void exit_with_error(std::string_view message);

// Exits after any error but `fenced`, which ends the event loop by an event of its own.
void exit_on_error(const interlock::Status& status);

}  // namespace ticketing
