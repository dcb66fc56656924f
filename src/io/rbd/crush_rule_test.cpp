#include "rbd/crush_rule.hpp"

#include <gtest/gtest.h>

namespace interlock::rbd {
namespace {

using nlohmann::json;

constexpr int kRoot = -1;
constexpr int kEastSite = -2;
constexpr int kWestSite = -3;
constexpr int kSsdRoot = -8;

json make_take(int bucket_id) { return {{"op", "take"}, {"item", bucket_id}}; }
json make_choice(const char* operation, int count, const char* type) {
  return {{"op", operation}, {"num", count}, {"type", type}};
}
json make_host_choice(int count) { return make_choice("chooseleaf_firstn", count, "host"); }
json make_emit() { return {{"op", "emit"}}; }

bool is_accepted(const std::vector<json>& steps) {
  json crush_map = json::parse(R"({"buckets": [
      {"id": -1, "name": "default", "items": [{"id": -2}, {"id": -3}]},
      {"id": -2, "name": "east", "items": [{"id": -4}, {"id": -5}]},
      {"id": -3, "name": "west", "items": [{"id": -6}, {"id": -7}]},
      {"id": -4, "name": "a", "items": [{"id": 0}, {"id": 4}]},
      {"id": -5, "name": "b", "items": [{"id": 1}]},
      {"id": -6, "name": "c", "items": [{"id": 2}]},
      {"id": -7, "name": "d", "items": [{"id": 3}]},
      {"id": -8, "name": "default~ssd", "items": [{"id": -9}]},
      {"id": -9, "name": "a~ssd", "items": [{"id": 4}]}]})");
  crush_map["rules"].push_back({{"rule_id", 1}, {"steps", steps}});
  return separates_hosts(crush_map, 1, 3);
}

TEST(CrushRuleTest, AcceptsRulesWithDistinctHosts) {
  EXPECT_TRUE(is_accepted({make_take(kRoot), make_host_choice(0), make_emit()}));
  EXPECT_TRUE(is_accepted({make_take(kRoot), make_choice("choose_firstn", 0, "host"),
                           make_choice("choose_firstn", 1, "osd"), make_emit()}));
  EXPECT_TRUE(is_accepted({make_take(kEastSite), make_host_choice(2), make_emit(),
                           make_take(kWestSite), make_host_choice(2), make_emit()}));
  EXPECT_TRUE(is_accepted({make_take(kSsdRoot), make_host_choice(1), make_emit(),
                           make_take(kWestSite), make_host_choice(-1), make_emit()}));
}

TEST(CrushRuleTest, RefusesSharedHostsAndTooFewReplicas) {
  EXPECT_FALSE(
      is_accepted({make_take(kRoot), make_choice("choose_firstn", 0, "osd"), make_emit()}));
  EXPECT_FALSE(is_accepted({make_take(kRoot), make_choice("choose_firstn", 0, "host"),
                            make_choice("choose_firstn", 2, "osd"), make_emit()}));
  EXPECT_FALSE(is_accepted({make_take(kSsdRoot), make_host_choice(1), make_emit(), make_take(kRoot),
                            make_host_choice(0), make_emit()}));
  EXPECT_FALSE(is_accepted({make_take(kRoot), make_host_choice(2), make_emit()}));
}

}  // namespace
}  // namespace interlock::rbd
