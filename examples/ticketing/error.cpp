#include "ticketing/error.hpp"

#include <cstdlib>
#include <iostream>

namespace ticketing {

void require_ok(const interlock::Status& status) {
  if (!status.is_ok()) {
    throw StatusError(status);
  }
}

void exit_with_error(std::string_view message) {
  std::cerr << "ticketing: exiting: " << message << std::endl;
  std::_Exit(EXIT_FAILURE);
}

void exit_on_error(const interlock::Status& status) {
  if (!status.is_ok() && status.get_code() != interlock::StatusCode::fenced) {
    exit_with_error(status.get_message());
  }
}

}  // namespace ticketing
