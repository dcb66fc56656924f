#include "server/resp_writer.hpp"

#include <algorithm>
#include <array>
#include <charconv>

#include "base/retry_cause.hpp"

namespace interlock::server {
namespace {

// Returns the text of an error reply: its code, a space, and a sentence.
std::string_view get_error_text(StatusCode code) {
  switch (code) {
    case StatusCode::conflict:
      return "CONFLICT the lock cannot be granted without waiting";
    case StatusCode::timeout:
      return "TIMEOUT the request was not granted within its timeout";
    case StatusCode::cancelled:
      return "CANCELLED the request was cancelled";
    case StatusCode::deadlock:
      return "DEADLOCK the request was cancelled to break a deadlock cycle";
    case StatusCode::retryable:
      return "TRYAGAIN";  // The sentence depends on the cause.
    case StatusCode::fenced:
      return "FENCED the node lost its membership and this connection lost its locks; reconnect";
    case StatusCode::io_error:
      return "ERR the disk reported an I/O error";
    case StatusCode::unacknowledged:
      return "UNACKNOWLEDGED the lock has the lower mode, but other nodes may not see that yet";
    case StatusCode::unsupported:
      return "UNSUPPORTED the cluster's active version is too low; run `interlock upgrade "
             "finalize`";
    case StatusCode::permission_denied:
      return "NOPERM the lockspace does not permit this user or this disk operation";
    case StatusCode::ok:
    case StatusCode::invalid_argument:
      break;
  }
  return "ERR the request is invalid";
}

}  // namespace

std::string_view get_error_code(StatusCode code) {
  const std::string_view text = get_error_text(code);
  return text.substr(0, text.find(' '));
}

void RespWriter::write_error(std::string_view code, std::string_view sentence) {
  std::string text = std::string(code).append(" ").append(sentence);
  std::replace_if(
      text.begin(), text.end(), [](char byte) { return byte == '\r' || byte == '\n'; }, ' ');
  write_line("-", text);
}

void RespWriter::write_error(const Status& status) {
  std::string code(get_error_code(status.get_code()));
  if (status.get_code() == StatusCode::retryable) {
    code.append(" ").append(get_retry_cause_name(status.get_retry_cause())).append(":");
  }
  write_error(code, status.get_message());
}

void RespWriter::write_error(StatusCode code, RetryCause cause) {
  code == StatusCode::retryable ? write_error(make_retryable_error(cause))
                                : write_line("-", get_error_text(code));
}

void RespWriter::write_string(std::string_view bytes) {
  write_number('$', static_cast<std::int64_t>(bytes.size()));
  write_line("", bytes);
}

void RespWriter::begin_map(std::int64_t entry_count) {
  if (is_resp3_) {
    write_number('%', entry_count);
  } else {
    begin_array(2 * entry_count);
  }
}

void RespWriter::begin_push(std::string_view name, std::int64_t argument_count) {
  write_number('>', 1 + argument_count);
  write_string(name);
}

void RespWriter::write_line(std::string_view prefix, std::string_view text) {
  buffer_.append(prefix);
  buffer_.append(text);
  buffer_.append("\r\n");
}

void RespWriter::write_number(char type, std::int64_t value) {
  constexpr std::size_t kMaxNumberSize = 20;
  std::array<char, 1 + kMaxNumberSize + 2> line{type};
  char* end = std::to_chars(&line[1], &line[1 + kMaxNumberSize], value).ptr;
  *end++ = '\r';
  *end++ = '\n';
  buffer_.append({line.data(), end});
}

}  // namespace interlock::server
