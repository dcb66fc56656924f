// Text forms of the public value types.
#include <fmt/core.h>

#include <charconv>
#include <interlock/types.hpp>

#include "base/text.hpp"

namespace interlock {
namespace {

constexpr std::array<std::string_view, 6> kModeNames{"NL", "CR", "CW", "PR", "PW", "EX"};
constexpr std::array<std::string_view, 6> kAlternativeModeNames{"N", "SS", "SX", "S", "SSX", "X"};
constexpr std::size_t kDigitsPerWord = 16;

bool parse_hexadecimal(std::string_view text, std::uint64_t& value) {
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value, 16);
  return result.ec == std::errc{} && result.ptr == end;
}

}  // namespace

std::string_view get_mode_name(Mode mode) { return kModeNames.at(static_cast<std::size_t>(mode)); }

std::optional<Mode> parse_mode(std::string_view text) {
  for (std::size_t index = 0; index < kModeNames.size(); ++index) {
    if (matches_keyword(text, kModeNames[index]) ||
        matches_keyword(text, kAlternativeModeNames[index])) {
      return static_cast<Mode>(index);
    }
  }
  return std::nullopt;
}

std::string_view get_status_code_name(StatusCode code) {
  constexpr std::array<std::string_view, 12> kNames{
      "ok",       "conflict",       "timeout",     "cancelled",
      "deadlock", "retryable",      "fenced",      "invalid_argument",
      "io_error", "unacknowledged", "unsupported", "permission_denied"};
  return kNames.at(static_cast<std::size_t>(code));
}

std::string_view get_retry_cause_name(RetryCause cause) {
  constexpr std::array<std::string_view, 8> kNames{
      "none",      "limit",    "queue_overload", "master_overload",
      "thrashing", "recovery", "disk_outage",    "not_member"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string format_transaction_id(TransactionId id) {
  return fmt::format("{:016x}{:016x}", id.origin, id.sequence);
}

std::optional<TransactionId> parse_transaction_id(std::string_view text) {
  TransactionId id;
  if (text.size() != 2 * kDigitsPerWord ||
      !parse_hexadecimal(text.substr(0, kDigitsPerWord), id.origin) ||
      !parse_hexadecimal(text.substr(kDigitsPerWord), id.sequence)) {
    return std::nullopt;
  }
  return id;
}

}  // namespace interlock
