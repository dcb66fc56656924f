#include "rbd/ceph_json.hpp"

#include <gtest/gtest.h>

namespace interlock::rbd {
namespace {

TEST(CephJsonTest, ReadsNonFiniteNumbersAsNullAndKeepsStrings) {
  EXPECT_EQ(parse_ceph_json(R"({"info":[inf, -inf,nan,-nan,-1.5],"name":"\"inf\\","score":nan})"),
            nlohmann::json::parse(
                R"({"info":[null,null,null,null,-1.5],"name":"\"inf\\","score":null})"));
}

TEST(CephJsonTest, RefusesOtherInvalidText) {
  EXPECT_THROW(parse_ceph_json(R"({"score":infinite})"), nlohmann::json::parse_error);
  EXPECT_THROW(parse_ceph_json("\"\\"), nlohmann::json::parse_error);
}

}  // namespace
}  // namespace interlock::rbd
