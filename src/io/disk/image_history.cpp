#include "disk/image_history.hpp"

#include <algorithm>
#include <chrono>
#include <random>

namespace interlock::disk {

bool is_copy(const ImageLocation& stored, const ImageLocation& actual) {
  // Inode numbers are reused, and some file systems change them at each mount.
  const bool is_other_file = stored.birth_time_ns != 0 && actual.birth_time_ns != 0
                                 ? stored.birth_time_ns != actual.birth_time_ns
                                 : stored.inode != actual.inode;
  // A clone of the volume has the same file. A change of only the address, or of only the path or
  // host, may be a reconfiguration, and makes the nodes wait for each other instead.
  return is_other_file ||
         (stored.path_hash != actual.path_hash && stored.address_hash != actual.address_hash);
}

void ImageHistory::start_run(const ImagePosition& position, std::uint64_t minimum_run_id) {
  if (finished_runs.size() >= kMaxFinishedRunCount) {
    finished_runs.erase(finished_runs.begin());
  }
  finished_runs.push_back(position);
  // The random part separates the runs of two copies on a host whose clock is behind.
  constexpr std::uint64_t kMaxRandomPart = 1 << 20;
  const std::uint64_t wall_time_ns =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
  run_id =
      std::max({run_id, minimum_run_id, wall_time_ns}) + 1 + generate_random_id() % kMaxRandomPart;
}

bool ImageHistory::contains_position(const ImagePosition& position,
                                     const ImagePosition& seen) const {
  if (seen.image_id != position.image_id) {
    return seen.image_id == 0 || seen.run_id < acceptance_run_id;
  }
  const auto covers_changes = [&seen](const ImagePosition& end) {
    return seen.sequence <= end.sequence && seen.flush_count <= end.flush_count;
  };
  if (finished_runs.size() == kMaxFinishedRunCount && seen.run_id < finished_runs.front().run_id) {
    return covers_changes(finished_runs.front());
  }
  const auto covers_run = [&](const ImagePosition& end) {
    return end.run_id == seen.run_id && covers_changes(end);
  };
  return covers_run(position) ||
         std::any_of(finished_runs.begin(), finished_runs.end(), covers_run);
}

std::uint64_t generate_random_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>(1)(random);
}

}  // namespace interlock::disk
