// What /proc reports of a process.
#pragma once

#include <fmt/core.h>
#include <sys/types.h>

#include <cstdint>
#include <iterator>
#include <string>
#include <vector>

#include "base/classic_stream.hpp"
#include "posix/files.hpp"

namespace interlock::posix {

inline constexpr std::size_t kMaxProcFileSize = 4096;

struct ProcessState {
  std::uint64_t start_time = 0;  // In clock ticks since the boot. 0 if /proc hides the process.
  bool is_zombie = false;
};

// proc(5) numbers the fields. The second is a name, which may contain spaces and parentheses.
inline ProcessState read_process_state(pid_t process_id) {
  constexpr std::size_t kStateField = 3;
  constexpr std::size_t kThreadCountField = 20;
  constexpr std::size_t kStartTimeField = 22;
  const Result<std::string> text =
      read_file(fmt::format("/proc/{}/stat", process_id), kMaxProcFileSize);
  auto stream = make_classic_stream(text.is_ok() ? text->substr(text->rfind(')') + 1) : "");
  const std::vector<std::string> fields{std::istream_iterator<std::string>(stream), {}};
  if (fields.size() <= kStartTimeField - kStateField) {
    return {};
  }
  return {std::stoull(fields[kStartTimeField - kStateField]),
          fields[0] == "Z" && fields[kThreadCountField - kStateField] == "1"};
}

}  // namespace interlock::posix
