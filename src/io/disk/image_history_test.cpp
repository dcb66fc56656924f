#include "disk/image_history.hpp"

#include <gtest/gtest.h>

#include "disk/image_metadata.hpp"
#include "protocol/disk_control.hpp"

namespace interlock::disk {
namespace {

struct Image {
  void restart_service() {
    history.start_run(position, 0);
    position.run_id = history.run_id;
    ++position.sequence;
  }
  bool contains_position(const ImagePosition& seen) const {
    return history.contains_position(position, seen);
  }

  ImageHistory history;
  ImagePosition position{.image_id = 7};
};

TEST(ImageHistoryTest, CopyLacksLaterPositionEvenAfterItsCountersPassIt) {
  Image original;
  original.restart_service();
  Image copy = original;
  const ImagePosition common_position = original.position;
  ++original.position.flush_count;
  const ImagePosition flushed_position = original.position;
  original.restart_service();
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(copy.contains_position(common_position));
    EXPECT_FALSE(copy.contains_position(flushed_position));
    EXPECT_FALSE(copy.contains_position(original.position));
    copy.restart_service();
    copy.position.flush_count += 100;
  }
  EXPECT_TRUE(original.contains_position(flushed_position));
}

TEST(ImageHistoryTest, ContainsPositionOfRunThatItNoLongerLists) {
  Image image;
  image.restart_service();
  const ImagePosition first_position = image.position;
  for (std::size_t count = 0; count < 2 * kMaxFinishedRunCount; ++count) {
    image.restart_service();
    ASSERT_TRUE(image.contains_position(first_position));
  }
  ImageMetadata largest;
  largest.cluster_id.assign(300, 'c');
  largest.record.bytes.assign(kMaxRecordSize, 'r');
  largest.history = image.history;
  EXPECT_LE(encode_metadata(largest).size(), kMaxMetadataSize);
}

}  // namespace
}  // namespace interlock::disk
