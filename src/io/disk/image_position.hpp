// A point in the history of a disk image. An older copy of the image lacks the later points.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>

namespace interlock::disk {

struct ImagePosition {
  // Changes when an operator accepts the image. 0 in the empty position, which every image
  // contains.
  std::uint64_t image_id = 0;
  // One start of the service: its wall time in nanoseconds, plus a random part. Always increases.
  std::uint64_t run_id = 0;
  // These count the completed updates of the metadata, and the completed flushes, of all runs. A
  // run in which no client changes the image advances neither.
  std::uint64_t sequence = 0;
  std::uint64_t flush_count = 0;

  bool operator==(const ImagePosition&) const = default;
};

// The text form has a fixed size: the four fields in hexadecimal, separated by dots.
std::string format_position(const ImagePosition& position);
std::optional<ImagePosition> parse_position(const std::string& text);

}  // namespace interlock::disk
