#include "bench/failure.hpp"

#include <fmt/format.h>

#include <boost/circular_buffer.hpp>
#include <fstream>

#include "base/text.hpp"

namespace interlock::bench {

std::string read_log_tail(const std::filesystem::path& log_file) {
  constexpr std::size_t kLineCount = 40;
  boost::circular_buffer<std::string> lines(kLineCount);
  std::ifstream log(log_file);
  for (std::string line; std::getline(log, line);) {
    lines.push_back("  " + escape_bytes(line));
  }
  return fmt::format("{}", fmt::join(lines, "\n"));
}

}  // namespace interlock::bench
