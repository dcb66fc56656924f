#include "disk/image_position.hpp"

#include <fmt/core.h>

#include "base/classic_stream.hpp"

namespace interlock::disk {

std::string format_position(const ImagePosition& position) {
  return fmt::format("{:016x}.{:016x}.{:016x}.{:016x}", position.image_id, position.run_id,
                     position.sequence, position.flush_count);
}

std::optional<ImagePosition> parse_position(const std::string& text) {
  ImagePosition position;
  char separator = 0;
  make_classic_stream(text) >> std::hex >> position.image_id >> separator >> position.run_id >>
      separator >> position.sequence >> separator >> position.flush_count;
  return format_position(position) == text ? std::optional(position) : std::nullopt;
}

}  // namespace interlock::disk
