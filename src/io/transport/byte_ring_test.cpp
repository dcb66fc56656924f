#include "transport/byte_ring.hpp"

#include <gtest/gtest.h>

#include <random>
#include <thread>

namespace interlock::transport {
namespace {

TEST(ByteRingTest, HoldsExactlyItsCapacityAcrossTheEnd) {
  ByteRing ring;
  ByteQueue output;
  ring.push_bytes("abc");
  EXPECT_FALSE(ring.has_space(ByteRing::kCapacity - 2));
  EXPECT_TRUE(ring.pop_bytes(output));
  EXPECT_FALSE(ring.pop_bytes(output));

  const std::string bytes = std::string(ByteRing::kCapacity - 4, '.') + "defg";
  ASSERT_TRUE(ring.has_space(bytes.size()));
  ring.push_bytes(bytes);
  EXPECT_FALSE(ring.has_space(1));
  EXPECT_TRUE(ring.pop_bytes(output));
  EXPECT_TRUE(ring.is_empty());
  EXPECT_EQ(output.get_bytes(), "abc" + bytes);
}

TEST(ByteRingTest, PassesEveryByteInOrderBetweenThreads) {
  std::mt19937 random(1);
  std::string bytes(20 * ByteRing::kCapacity, 0);
  std::ranges::generate(bytes, [&] { return static_cast<char>(random()); });
  ByteRing ring;
  const std::jthread producer([&] {
    for (std::string_view remainder = bytes; !remainder.empty();) {
      const std::string_view part = remainder.substr(0, random() % 3000);
      while (!ring.has_space(part.size())) {
        std::this_thread::yield();
      }
      ring.push_bytes(part);
      remainder.remove_prefix(part.size());
    }
  });
  ByteQueue output;
  while (output.get_size() < bytes.size()) {
    if (!ring.pop_bytes(output)) {
      std::this_thread::yield();
    }
  }
  EXPECT_TRUE(output.get_bytes() == bytes);
}

}  // namespace
}  // namespace interlock::transport
