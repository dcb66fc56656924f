#include "server/resp_parser.hpp"

#include <fmt/core.h>

#include <charconv>

extern "C" {
#include <hiredis/sds.h>
}

#include "base/text.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
// A type byte, the 20 digits of a 64-bit integer, and the line end.
constexpr std::size_t kMaxHeaderSize = 23;

bool is_digit(char byte) { return byte >= '0' && byte <= '9'; }

}  // namespace

ParseResult RespParser::parse_command(std::string_view input) {
  input_ = input;
  position_ = 0;
  arguments_.clear();
  if (input.empty()) {
    return ParseResult::incomplete;
  }
  return input.front() == '*' ? parse_array() : parse_inline_command();
}

ParseResult RespParser::parse_array() {
  std::size_t argument_count = 0;
  ParseResult result = parse_length('*', kMaxArgumentCount, argument_count);
  while (result == ParseResult::complete && arguments_.size() < argument_count) {
    result = parse_bulk_string();
  }
  return result;
}

ParseResult RespParser::parse_bulk_string() {
  std::size_t size = 0;
  if (const ParseResult result = parse_length('$', kMaxArgumentSize, size);
      result != ParseResult::complete) {
    return result;
  }
  const std::size_t end = position_ + size + kLineEnd.size();
  if (end > kMaxCommandSize) {
    return report_error(fmt::format("the command exceeds the limit of {} bytes", kMaxCommandSize));
  }
  if (end > input_.size()) {
    return ParseResult::incomplete;
  }
  if (!input_.substr(position_ + size).starts_with(kLineEnd)) {
    return report_error(fmt::format("expected CRLF after a bulk string of {} bytes", size));
  }
  arguments_.push_back(input_.substr(position_, size));
  position_ = end;
  return ParseResult::complete;
}

ParseResult RespParser::parse_length(char type, std::size_t limit, std::size_t& length) {
  // Almost every length has one or two digits, which no limit excludes.
  static_assert(kMaxArgumentCount > 99 && kMaxArgumentSize > 99);
  const std::string_view header = input_.substr(position_);
  if (header.size() < 5 || header[0] != type || !is_digit(header[1])) [[unlikely]] {
    return parse_long_length(type, limit, length);
  }
  const std::size_t end = is_digit(header[2]) ? 3 : 2;
  if (header[end] != '\r' || header[end + 1] != '\n') [[unlikely]] {
    return parse_long_length(type, limit, length);
  }
  length = end == 2 ? header[1] - '0' : 10 * (header[1] - '0') + header[2] - '0';
  position_ += end + kLineEnd.size();
  return ParseResult::complete;
}

ParseResult RespParser::parse_long_length(char type, std::size_t limit, std::size_t& length) {
  const std::string_view header = input_.substr(position_, kMaxHeaderSize);
  if (header.empty()) {
    return ParseResult::incomplete;
  }
  if (header.front() != type) {
    return report_error(
        fmt::format("expected '{}', got '{}'", type, escape_bytes(header.substr(0, 1))));
  }
  const char* header_end = header.data() + header.size();
  const auto [digits_end, error] = std::from_chars(header.data() + 1, header_end, length);
  const std::string_view suffix(digits_end, header_end);
  if (error == std::errc{} && suffix.starts_with(kLineEnd)) {
    if (length > limit) {
      return report_error(
          fmt::format("declared length {}{} exceeds the limit of {}", type, length, limit));
    }
    position_ += header.size() - suffix.size() + kLineEnd.size();
    return ParseResult::complete;
  }
  if (header.size() < kMaxHeaderSize && header.find('\n') == std::string_view::npos) {
    return ParseResult::incomplete;
  }
  return report_error(fmt::format("invalid length '{}': expected an integer from 0 to {}",
                                  escape_bytes(header.substr(0, header.find('\r'))), limit));
}

ParseResult RespParser::parse_inline_command() {
  const std::size_t line_size = input_.substr(0, kMaxInlineCommandSize).find('\n');
  if (line_size == std::string_view::npos) {
    if (input_.size() < kMaxInlineCommandSize) {
      return ParseResult::incomplete;
    }
    return report_error(
        fmt::format("the inline command exceeds the limit of {} bytes", kMaxInlineCommandSize));
  }
  const std::string line(input_.substr(0, line_size));
  if (line.find('\0') != std::string::npos) {
    return report_error("the inline command contains a zero byte");
  }
  int word_count = 0;
  sds* words = sdssplitargs(line.c_str(), &word_count);
  if (words == nullptr) {
    return report_error("the inline command has unbalanced quotes");
  }
  inline_arguments_.clear();
  for (char* word : std::span(words, word_count)) {
    inline_arguments_.emplace_back(word, sdslen(word));
  }
  sdsfreesplitres(words, word_count);
  arguments_.assign(inline_arguments_.begin(), inline_arguments_.end());
  position_ = line_size + 1;
  return ParseResult::complete;
}

ParseResult RespParser::report_error(std::string message) {
  error_ = std::move(message);
  return ParseResult::malformed;
}

}  // namespace interlock::server
