// The part of an image's metadata that tells it from its older and its parallel copies.
#pragma once

#include <vector>

#include "disk/image_position.hpp"

namespace interlock::disk {

inline constexpr std::size_t kMaxFinishedRunCount = 64;

// The file in which, and the address at which, an image was last served.
struct ImageLocation {
  std::uint64_t inode = 0;
  std::uint64_t birth_time_ns = 0;  // 0 if the file system has none.
  std::uint64_t path_hash = 0;      // Of the host name and the canonical path.
  std::uint64_t address_hash = 0;

  bool operator==(const ImageLocation&) const = default;
};

// Returns whether an image that stores `stored`, and is found at `actual`, is a copy.
bool is_copy(const ImageLocation& stored, const ImageLocation& actual);

struct ImageHistory {
  std::uint64_t run_id = 0;  // 0 until the first run.
  // The run in which an operator last accepted the image, or 0.
  std::uint64_t acceptance_run_id = 0;
  // The final positions of the latest runs since then, oldest first. If the acceptance replaced an
  // image at its location, the runs of that image precede them.
  std::vector<ImagePosition> finished_runs;
  ImageLocation location;

  // Ends the current run at `position`, and starts one whose ID also exceeds `minimum_run_id`.
  void start_run(const ImagePosition& position, std::uint64_t minimum_run_id);
  // Returns whether the image, which is at `position`, has every change up to `seen`, or was
  // accepted later.
  bool contains_position(const ImagePosition& position, const ImagePosition& seen) const;
};

// Returns a random number other than 0.
std::uint64_t generate_random_id();

}  // namespace interlock::disk
