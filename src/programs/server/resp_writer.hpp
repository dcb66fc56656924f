#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <string>
#include <string_view>

#include "base/byte_queue.hpp"

namespace interlock::server {

// JavaScript and Lua parse an integer reply as a double, which rounds any greater one.
inline constexpr std::int64_t kMaxExactInteger = (std::int64_t{1} << 53) - 1;

// Returns the first word of an error reply, such as "DEADLOCK".
std::string_view get_error_code(StatusCode code);

// Encodes RESP2 or RESP3 values into the output buffer that it owns. Not thread-safe.
class RespWriter {
 public:
  // Where the next reply goes.
  ByteQueue& get_buffer() { return buffer_; }
  // What may be sent.
  ByteQueue& get_output() { return is_withholding_ ? earlier_output_ : buffer_; }
  std::size_t get_unsent_size() const { return earlier_output_.get_size() + buffer_.get_size(); }
  // Until release_output(), later replies stay out of get_output().
  void withhold_output() {
    std::swap(buffer_, earlier_output_);
    is_withholding_ = true;
  }
  void release_output() {
    is_withholding_ = false;
    if (!earlier_output_.is_empty()) {
      buffer_.move_bytes_to(earlier_output_);
      std::swap(buffer_, earlier_output_);
    }
  }
  bool is_resp3() const { return is_resp3_; }
  void set_resp3(bool is_resp3) { is_resp3_ = is_resp3; }

  // Writes a simple string. `text` must not contain CR or LF.
  void write_status(std::string_view text) { write_line("+", text); }
  void write_ok() { buffer_.append("+OK\r\n"); }
  // Writes `code` and `sentence`, whose line breaks become spaces.
  void write_error(std::string_view code, std::string_view sentence);
  // Writes the error of `code` with its standard sentence.
  void write_error(StatusCode code, RetryCause cause = RetryCause::none);
  void write_error(const Status& status);
  // Beyond kMaxExactInteger, it writes the decimal digits as a string instead.
  void write_integer(std::int64_t value) {
    if (value >= -kMaxExactInteger && value <= kMaxExactInteger) [[likely]] {
      write_number(':', value);
    } else {
      write_string(std::to_string(value));
    }
  }
  void write_unsigned(std::uint64_t value) {
    value <= kMaxExactInteger ? write_integer(static_cast<std::int64_t>(value))
                              : write_string(std::to_string(value));
  }
  void write_lock_id(LockId lock) { write_integer(static_cast<std::int64_t>(lock)); }
  void write_string(std::string_view bytes);
  void write_null() { buffer_.append(is_resp3_ ? "_\r\n" : "$-1\r\n"); }

  // The caller then writes the elements.
  void begin_array(std::int64_t element_count) { write_number('*', element_count); }
  void begin_map(std::int64_t entry_count);
  // Writes the first element, `name`. Needs RESP3.
  void begin_push(std::string_view name, std::int64_t argument_count);

 private:
  void write_line(std::string_view prefix, std::string_view text);
  void write_number(char type, std::int64_t value);

  ByteQueue buffer_;
  ByteQueue earlier_output_;  // Empty unless is_withholding_.
  bool is_withholding_ = false;
  bool is_resp3_ = false;
};

}  // namespace interlock::server
