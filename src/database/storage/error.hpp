// The exception of the storage layer.
#pragma once

#include <interlock/types.hpp>
#include <stdexcept>

namespace interlock::storage {

enum class ErrorKind : std::uint8_t {
  busy,          // A lock was not granted in time. The same call may succeed later.
  conflict,      // The transaction cannot be serialized, and must run again.
  full,          // The shared disk or the temporary directory has no space.
  disconnected,  // The node has stopped or was fenced, or this process has forked.
  corrupt,       // Stored data fails its checksum.
  unsupported,   // The request or the disk's content is not acceptable. No retry cures it.
  io,
};

class Error : public std::runtime_error {
 public:
  Error(ErrorKind kind, const std::string& message) : std::runtime_error(message), kind_(kind) {}

  ErrorKind get_kind() const { return kind_; }

 private:
  ErrorKind kind_;
};

// A node has reached max_lock_count.
class LockLimitError : public Error {
 public:
  LockLimitError() : Error(ErrorKind::busy, "a node has reached its limit of locks") {}
};

inline void throw_if_error(const Status& status) {
  switch (status.get_code()) {
    case StatusCode::ok:
      return;
    case StatusCode::conflict:
    case StatusCode::timeout:
    case StatusCode::retryable:
      throw Error(ErrorKind::busy, status.get_message());
    case StatusCode::cancelled:
    case StatusCode::deadlock:
      throw Error(ErrorKind::conflict, status.get_message());
    case StatusCode::fenced:
    case StatusCode::invalid_argument:  // The status of a handle that fork() has copied.
      throw Error(ErrorKind::disconnected, status.get_message());
    default:
      throw Error(ErrorKind::io, status.get_message());
  }
}

// `operation` completes the sentence "... ended with CODE".
inline void throw_if_error(StatusCode code, std::string_view operation) {
  if (code != StatusCode::ok) {
    throw_if_error(
        {code, std::string(operation) + " ended with " + std::string(get_status_code_name(code))});
  }
}

template <typename Value>
Value get_or_throw(Result<Value> result) {
  throw_if_error(result.get_status());
  return *std::move(result);
}

}  // namespace interlock::storage
