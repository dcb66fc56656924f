#include "rbd/crush_rule.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <string>

namespace interlock::rbd {
namespace {

using Buckets = std::map<int, const nlohmann::json*>;

// The bucket NAME~CLASS has the OSDs of one device class of the bucket NAME.
void collect_hosts(const Buckets& buckets, int bucket_id, std::set<std::string>& hosts) {
  const nlohmann::json& bucket = *buckets.at(bucket_id);
  const std::string name = bucket.at("name");
  for (const nlohmann::json& item : bucket.at("items")) {
    if (const int id = item.at("id"); id < 0) {
      collect_hosts(buckets, id, hosts);
    } else {
      hosts.insert(name.substr(0, name.find('~')));
    }
  }
}

// The steps between a `take` and its `emit` choose distinct items. Those of two `take` steps are
// independent, so they need disjoint hosts.
bool verify_steps(const Buckets& buckets, const nlohmann::json& steps, int replica_count) {
  std::set<std::string> taken_hosts;
  int chosen_count = 0;
  int emitted_count = 0;
  for (const nlohmann::json& step : steps) {
    const std::string operation = step.at("op");
    if (operation == "take") {
      std::set<std::string> hosts;
      if (!buckets.contains(step.at("item"))) {
        return false;
      }
      collect_hosts(buckets, step.at("item"), hosts);
      taken_hosts.merge(hosts);  // It leaves the duplicates.
      if (!hosts.empty()) {
        return false;
      }
      chosen_count = 1;
    } else if (operation.starts_with("choose")) {
      const int number = step.at("num");
      const int count = std::clamp(number > 0 ? number : replica_count + number, 0, replica_count);
      if (step.at("type") == "osd" && count > 1) {
        return false;
      }
      chosen_count = std::min(chosen_count * count, replica_count);
    } else if (operation == "emit") {
      emitted_count += std::exchange(chosen_count, 0);
    }
  }
  return emitted_count >= replica_count;
}

}  // namespace

bool separates_hosts(const nlohmann::json& crush_map, int rule_id, int replica_count) {
  Buckets buckets;
  for (const nlohmann::json& bucket : crush_map.at("buckets")) {
    buckets[bucket.at("id")] = &bucket;
  }
  return std::ranges::any_of(crush_map.at("rules"), [&](const nlohmann::json& rule) {
    return rule.at("rule_id") == rule_id && verify_steps(buckets, rule.at("steps"), replica_count);
  });
}

}  // namespace interlock::rbd
