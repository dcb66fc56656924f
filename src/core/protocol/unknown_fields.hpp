// Makes an aggregate extensible wherever it is nested. See codec.hpp.
#pragma once

#include <string>

namespace interlock {

// The encoded fields that a later version has appended. They are written back unchanged.
// Declare it last, as `UnknownFields unknown_fields`.
struct UnknownFields {
  std::string bytes;

  bool operator==(const UnknownFields&) const = default;
};

}  // namespace interlock
