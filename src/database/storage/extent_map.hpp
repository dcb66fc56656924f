// The frames of one file.
#pragma once

#include <algorithm>

#include "storage/frame.hpp"

namespace interlock::storage {

struct Extent {
  FrameNumber first = 0;
  std::uint32_t size = 0;

  FrameNumber get_end() const { return first + size; }
};

class ExtentMap {
 public:
  const std::vector<Extent>& get_extents() const { return extents_; }
  std::uint64_t get_frame_count() const { return end_indexes_.empty() ? 0 : end_indexes_.back(); }

  // `index` is below get_frame_count().
  FrameNumber get_frame(std::uint64_t index) const {
    const auto end_index = std::ranges::upper_bound(end_indexes_, index);
    return extents_.at(end_index - end_indexes_.begin()).get_end() - (*end_index - index);
  }

  void append_extent(Extent extent) {
    if (extents_.empty() || extents_.back().get_end() != extent.first) {
      end_indexes_.push_back(get_frame_count());
      extents_.push_back({extent.first, 0});
    }
    extents_.back().size += extent.size;
    end_indexes_.back() += extent.size;
  }

  void truncate_frames(std::uint64_t frame_count) {
    while (get_frame_count() > frame_count) {
      const auto excess =
          std::min<std::uint64_t>(get_frame_count() - frame_count, extents_.back().size);
      extents_.back().size -= excess;
      end_indexes_.back() -= excess;
      if (extents_.back().size == 0) {
        extents_.pop_back();
        end_indexes_.pop_back();
      }
    }
  }

 private:
  std::vector<Extent> extents_;
  std::vector<std::uint64_t> end_indexes_;  // The prefix sums of the extents' sizes.
};

}  // namespace interlock::storage
