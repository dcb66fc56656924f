#include "server/command_arguments.hpp"

#include <fmt/core.h>

#include "base/key_range.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"

namespace interlock::server {
namespace {

constexpr std::size_t kMaxQuotedSize = 64;
// A longer timeout never expires, and would overflow a deadline in nanoseconds.
constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::years(100);

Status parse_timeout(std::string_view text, RequestOptions& options) {
  const Result<std::int64_t> timeout_ms = parse_integer("TIMEOUT", text);
  if (timeout_ms.is_ok()) {
    options.timeout = std::min(std::chrono::milliseconds(*timeout_ms), kMaxTimeout);
  }
  return timeout_ms.get_status();
}

Status parse_owner(std::string_view text, RequestArguments& request) {
  const Result<std::int64_t> owner = parse_integer("OWNER", text);
  if (owner.is_ok()) {
    request.owner = *owner;
    request.is_transactional = false;
  }
  return owner.get_status();
}

// Returns nothing for `open_end`.
Result<std::optional<std::int64_t>> parse_range_bound(std::string_view text,
                                                      std::string_view open_end) {
  std::int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end()) {
    return std::optional(value);
  }
  if (matches_keyword(text, open_end)) {
    return std::optional<std::int64_t>();
  }
  return Status(StatusCode::invalid_argument,
                fmt::format("INTRANGE expects a signed 64-bit integer or {}, got {}", open_end,
                            quote_argument(text)));
}

// `arguments` start with RANGE or INTRANGE.
Status parse_range(Arguments arguments, KeyRange& range) {
  if (arguments.size() < 3 || !range.is_whole()) {
    return {StatusCode::invalid_argument,
            "a request takes one RANGE or INTRANGE, with the arguments begin and end"};
  }
  if (matches_keyword(arguments[0], "RANGE")) {
    range = {std::string(arguments[1]),
             arguments[2].empty() ? std::nullopt : std::optional(std::string(arguments[2]))};
    return {};
  }
  const auto begin = parse_range_bound(arguments[1], "-inf");
  INTERLOCK_RETURN_IF_ERROR(begin.get_status());
  const auto end = parse_range_bound(arguments[2], "+inf");
  INTERLOCK_RETURN_IF_ERROR(end.get_status());
  range = make_integer_range(*begin, *end);
  return {};
}

Status parse_flag(std::string_view text, RequestSyntax syntax, RequestArguments& request) {
  if (matches_keyword(text, "NOWAIT")) {
    request.options.no_wait = true;
  } else if (matches_keyword(text, "NOTIFY")) {
    request.options.notify_blockers = true;
  } else if (matches_keyword(text, "PERSISTENT")) {
    request.options.persistent = true;
  } else if (matches_keyword(text, "FAILRETAINED")) {
    request.options.fail_if_retained = true;
  } else if (syntax.is_new_lock && matches_keyword(text, "NOTXN")) {
    request.is_transactional = false;
  } else if (syntax.is_new_lock && matches_keyword(text, "ADOPT")) {
    request.options.adopt_orphan = request.options.persistent = true;
  } else if (syntax.is_conversion && matches_keyword(text, "KEEP")) {
    request.keeps_prior_mode = true;
  } else if (matches_keyword(text, "ASYNC")) {
    request.is_async = true;
  } else {
    return {StatusCode::invalid_argument,
            fmt::format("unknown option {}: expected {}ASYNC, FAILRETAINED, {}{}NOWAIT, NOTIFY, "
                        "{}PERSISTENT{} or TIMEOUT ms",
                        quote_argument(text), syntax.is_new_lock ? "ADOPT, " : "",
                        syntax.is_conversion ? "KEEP, " : "", syntax.is_new_lock ? "NOTXN, " : "",
                        syntax.is_new_lock ? "OWNER owner, " : "",
                        syntax.is_conversion ? "" : ", RANGE begin end, INTRANGE begin end")};
  }
  return {};
}

}  // namespace

std::string quote_argument(std::string_view text) {
  return fmt::format("'{}{}'", escape_bytes(text.substr(0, kMaxQuotedSize)),
                     text.size() > kMaxQuotedSize ? "..." : "");
}

Result<std::int64_t> parse_integer(std::string_view argument_name, std::string_view text,
                                   std::int64_t maximum) {
  const std::optional<std::int64_t> value = parse_number(text, maximum);
  if (!value) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("{} must be an integer from 0 to {}, got {}", argument_name, maximum,
                              quote_argument(text)));
  }
  return *value;
}

Result<TransactionId> parse_transaction_argument(std::string_view text) {
  if (const std::optional<TransactionId> id = parse_transaction_id(text)) {
    return *id;
  }
  return Status(StatusCode::invalid_argument,
                "a transaction ID has 32 hexadecimal digits, got " + quote_argument(text));
}

Result<RequestArguments> parse_request_arguments(Arguments arguments, RequestSyntax syntax) {
  const std::optional<Mode> mode = parse_mode(arguments.front());
  if (!mode) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("unknown mode {}: expected NL, CR, CW, PR, PW or EX",
                              quote_argument(arguments.front())));
  }
  RequestArguments request{.mode = *mode};
  for (std::size_t index = 1; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const auto take_value = [&] { return ++index < arguments.size() ? arguments[index] : ""; };
    Status status;
    if (matches_keyword(option, "TIMEOUT")) {
      status = parse_timeout(take_value(), request.options);
    } else if (syntax.is_new_lock && matches_keyword(option, "OWNER")) {
      status = parse_owner(take_value(), request);
    } else if (!syntax.is_conversion &&
               (matches_keyword(option, "RANGE") || matches_keyword(option, "INTRANGE"))) {
      status = parse_range(arguments.subspan(index), request.range);
      index += 2;
    } else {
      status = parse_flag(option, syntax, request);
    }
    if (!status.is_ok()) {
      return status;
    }
  }
  if (request.keeps_prior_mode && !request.is_async) {
    return Status(StatusCode::invalid_argument, "KEEP needs ASYNC");
  }
  if (!request.range.is_whole()) {
    INTERLOCK_RETURN_IF_ERROR(encode_range(request.range).get_status());
  }
  return request;
}

Result<ReleaseOptions> parse_release_options(Arguments arguments) {
  ReleaseOptions options{.acknowledge = true};
  for (const std::string_view argument : arguments) {
    if (matches_keyword(argument, "INVALIDATE") && !options.invalidate_value) {
      options.invalidate_value = true;
    } else if (matches_keyword(argument, "ORPHAN") && !options.orphan) {
      options.orphan = true;
    } else {
      return Status(
          StatusCode::invalid_argument,
          fmt::format(
              "wrong number of arguments, or unknown option {}: expected INVALIDATE or ORPHAN",
              quote_argument(argument)));
    }
  }
  return options;
}

}  // namespace interlock::server
