// The text form of network addresses.
#include <fmt/core.h>

#include "base/text.hpp"
#include "config/cluster_config.hpp"
#include "config/identifier.hpp"

namespace interlock {

Result<Address> parse_address(std::string_view text) {
  const Status error(StatusCode::invalid_argument,
                     fmt::format("address \"{}\" is not HOST:PORT with a port from 1 to 65535",
                                 escape_bytes(text)));
  const std::size_t separator_index = text.rfind(':');
  if (separator_index == std::string_view::npos) {
    return error;
  }
  std::string_view host = text.substr(0, separator_index);
  const bool is_bracketed = host.starts_with('[') && host.ends_with(']');
  if (is_bracketed) {
    host = host.substr(1, host.size() - 2);
  }
  constexpr std::size_t kMaxHostSize = 253;
  const std::uint16_t port =
      parse_number<std::uint16_t>(text.substr(separator_index + 1), UINT16_MAX).value_or(0);
  if (port == 0 || !is_identifier(host, kMaxHostSize, is_bracketed ? ":%" : "")) {
    return error;
  }
  return Address{std::string(host), port};
}

std::string format_address(const Address& address) {
  return address.host.find(':') == std::string::npos
             ? fmt::format("{}:{}", address.host, address.port)
             : fmt::format("[{}]:{}", address.host, address.port);
}

}  // namespace interlock
