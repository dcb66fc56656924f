// The C API's error message and text forms.
#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"
#include "c_api/conversions.hpp"

namespace interlock::c_api {
namespace {

// Fixed in size, so that reporting an allocation failure allocates nothing.
thread_local std::array<char, 1024> last_error{};
thread_local RetryCause last_retry_cause = RetryCause::none;

}  // namespace

interlock_status record_error(StatusCode code, std::string_view message,
                              RetryCause cause) noexcept {
  last_retry_cause = cause;
  last_error[message.copy(last_error.data(), last_error.size() - 1)] = '\0';
  return static_cast<interlock_status>(code);
}

}  // namespace interlock::c_api

using namespace interlock;
using namespace interlock::c_api;

const char* interlock_get_last_error() { return last_error.data(); }

interlock_retry_cause interlock_get_last_retry_cause() {
  return static_cast<interlock_retry_cause>(last_retry_cause);
}

// All names are views of string literals, and so are zero-terminated.
const char* interlock_get_status_name(interlock_status status) {
  const bool is_known = status >= INTERLOCK_OK && status <= INTERLOCK_PERMISSION_DENIED;
  return is_known ? get_status_code_name(static_cast<StatusCode>(status)).data() : nullptr;
}

const char* interlock_get_retry_cause_name(interlock_retry_cause cause) {
  const bool is_known = cause >= INTERLOCK_RETRY_NONE && cause <= INTERLOCK_RETRY_NOT_MEMBER;
  return is_known ? get_retry_cause_name(static_cast<RetryCause>(cause)).data() : nullptr;
}

const char* interlock_get_mode_name(interlock_mode mode) {
  const bool is_known = mode >= INTERLOCK_NL && mode <= INTERLOCK_EX;
  return is_known ? get_mode_name(static_cast<Mode>(mode)).data() : nullptr;
}

interlock_status interlock_make_integer_key(int64_t value, char key[INTERLOCK_INTEGER_KEY_SIZE]) {
  return run_call([&] {
    make_integer_key(value).copy(&require_pointer(key, "key"), INTERLOCK_INTEGER_KEY_SIZE);
  });
}

interlock_status interlock_parse_mode(const char* text, interlock_mode* mode) {
  return run_call([&] {
    const std::optional<Mode> value = parse_mode(&require_pointer(text, "text"));
    if (!value) {
      throw std::invalid_argument(fmt::format("mode \"{}\" is unknown", escape_bytes(text)));
    }
    require_pointer(mode, "mode") = static_cast<interlock_mode>(*value);
  });
}

interlock_status interlock_format_transaction_id(interlock_transaction_id id,
                                                 char text[INTERLOCK_TRANSACTION_ID_TEXT_SIZE]) {
  return run_call([&] {
    const std::string digits = format_transaction_id({id.origin, id.sequence});
    std::copy_n(digits.c_str(), INTERLOCK_TRANSACTION_ID_TEXT_SIZE, &require_pointer(text, "text"));
  });
}

interlock_status interlock_parse_transaction_id(const char* text, interlock_transaction_id* id) {
  return run_call([&] {
    const std::optional<TransactionId> value = parse_transaction_id(&require_pointer(text, "text"));
    if (!value) {
      throw std::invalid_argument(
          fmt::format("transaction ID \"{}\" is not 32 hexadecimal digits", escape_bytes(text)));
    }
    require_pointer(id, "id") = {value->origin, value->sequence};
  });
}
