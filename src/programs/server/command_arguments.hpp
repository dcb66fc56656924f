// Parsing of command arguments. Every error names the argument and its value.
#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <string>

#include "base/text.hpp"
#include "server/client_lock_table.hpp"
#include "server/resp_parser.hpp"

namespace interlock::server {

// Returns the start of `text`, escaped and in quotes, for an error message.
std::string quote_argument(std::string_view text);

// Accepts a decimal integer from 0 to `maximum`.
Result<std::int64_t> parse_integer(std::string_view argument_name, std::string_view text,
                                   std::int64_t maximum = INT64_MAX);

Result<TransactionId> parse_transaction_argument(std::string_view text);

struct RequestArguments {
  Mode mode = Mode::NL;
  RequestOptions options;
  OwnerId owner = kNoOwner;
  bool is_transactional = true;
  bool is_async = false;
  bool keeps_prior_mode = false;
  KeyRange range;
};

// The options that only some commands accept.
struct RequestSyntax {
  bool is_new_lock = false;    // ADOPT, NOTXN and OWNER.
  bool is_conversion = false;  // KEEP, and neither RANGE nor INTRANGE.
};

// Parses `mode [option]...`.
Result<RequestArguments> parse_request_arguments(Arguments arguments, RequestSyntax syntax);

// Parses `[INVALIDATE] [ORPHAN]`.
Result<ReleaseOptions> parse_release_options(Arguments arguments);

}  // namespace interlock::server
