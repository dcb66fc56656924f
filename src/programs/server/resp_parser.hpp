#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace interlock::server {

// A command's name, followed by its arguments.
using Arguments = std::span<const std::string_view>;

enum class ParseResult : std::uint8_t { complete, incomplete, malformed };

// Parses client commands: RESP arrays of bulk strings, and inline commands.
//
// It keeps no state between calls, so one parser serves every connection. A call costs O(argument
// count) whatever the argument sizes, and allocates only for an inline command. A declared length
// over a limit is malformed as soon as its header is complete. Not thread-safe.
class RespParser {
 public:
  // Parses the command at the start of `input`.
  ParseResult parse_command(std::string_view input);

  // After `complete`. Empty for a blank line or an empty array. Valid until the next parse, and
  // for as long as `input` is.
  Arguments get_arguments() const { return arguments_; }
  // After `complete`: the number of input bytes that the command occupies.
  std::size_t get_command_size() const { return position_; }
  // After `malformed`: the cause.
  const std::string& get_error() const { return error_; }

 private:
  ParseResult parse_array();
  ParseResult parse_bulk_string();
  ParseResult parse_length(char type, std::size_t limit, std::size_t& length);
  ParseResult parse_long_length(char type, std::size_t limit, std::size_t& length);
  ParseResult parse_inline_command();
  ParseResult report_error(std::string message);

  std::string_view input_;
  std::size_t position_ = 0;
  std::vector<std::string_view> arguments_;
  std::vector<std::string> inline_arguments_;
  std::string error_;
};

}  // namespace interlock::server
