// Parsing of text that does not depend on the host application's global locale.
#pragma once

#include <locale>
#include <sstream>
#include <string>

namespace interlock {

// A plain stream takes the global locale, in which a space or a period may group digits.
inline std::istringstream make_classic_stream(const std::string& text) {
  std::istringstream stream(text);
  stream.imbue(std::locale::classic());
  return stream;
}

}  // namespace interlock
