#include "rbd/ceph_address.hpp"

#include <gtest/gtest.h>

namespace interlock::rbd {
namespace {

TEST(CephAddressTest, RemovesSeparatorsOfNonceAndType) {
  for (const char* address :
       {"10.0.0.1:0/3123456789", "10.0.0.1:0/3,123,456,789", "10.0.0.1:0/3.123.456.789",
        "v2:10.0.0.1:0/3\xe2"
        "123 456'789"}) {
    EXPECT_EQ(normalize_address(address), "10.0.0.1:0/3123456789");
  }
  EXPECT_EQ(normalize_address("[fd00::1]:0/12,34,567"), "[fd00::1]:0/1234567");
}

}  // namespace
}  // namespace interlock::rbd
