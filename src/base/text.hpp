// Safe printing of user-supplied bytes.
#pragma once

#include <string>
#include <string_view>

namespace interlock {

// Keeps printable ASCII, doubles backslashes, and writes every other byte as \xNN.
std::string escape_bytes(std::string_view bytes);

}  // namespace interlock
