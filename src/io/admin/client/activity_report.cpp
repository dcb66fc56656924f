#include "admin/client/activity_report.hpp"

#include <cmath>
#include <numeric>

#include "base/text.hpp"

namespace interlock::admin {
namespace {

// The key of a rate, and its statistic.
constexpr auto kRates = std::to_array<std::pair<const char*, const char*>>({
    {"requests_per_s", "request_count"},
    {"queued_per_s", "queued_count"},
    {"messages_per_s", "sent_message_count"},
    {"deadlocks_per_s", "deadlock_count"},
    {"timeouts_per_s", "timeout_count"},
    {"retryable_per_s", "retryable_count"},
});

double round_rate(double rate) { return std::round(rate * 10) / 10; }

// The activity of one node, or the sum over several.
class ActivitySum {
 public:
  void add_node(const NodeReport* earlier, const NodeReport& later) {
    lock_count_ += later.get_statistic("lock_count");
    waiting_count_ += later.waiting_count;
    if (later.oldest_wait) {
      max_wait_age_ = std::max(max_wait_age_, later.oldest_wait->wait_age);
    }
    if (earlier == nullptr || earlier->self != later.self || later.time <= earlier->time) {
      return;
    }
    has_rates_ = true;
    const double seconds = std::chrono::duration<double>(later.time - earlier->time).count();
    for (const auto& [key, statistic] : kRates) {
      rates_[key] += (later.get_statistic(statistic) - earlier->get_statistic(statistic)) / seconds;
    }
    latency_counts_.resize(std::max(latency_counts_.size(), later.latency_counts.size()));
    for (std::size_t bucket = 0; bucket < later.latency_counts.size(); ++bucket) {
      latency_counts_[bucket] += later.latency_counts[bucket] - earlier->latency_counts.at(bucket);
    }
  }

  Json make_json() {
    Json object{
        {"lock_count", lock_count_},
        {"waiting_count", waiting_count_},
        {"max_wait_age_ms", waiting_count_ != 0 ? make_duration_json(max_wait_age_) : Json()},
        {"latency_counts", latency_counts_}};
    for (const auto& [key, statistic] : kRates) {
      object[key] = has_rates_ ? Json(round_rate(rates_[key])) : Json();
    }
    for (const auto& [key, fraction] :
         {std::pair("latency_p50_ms", 0.5), {"latency_p99_ms", 0.99}, {"latency_p999_ms", 0.999}}) {
      const std::optional<Duration> latency = estimate_quantile(latency_counts_, fraction);
      object[key] = latency ? make_duration_json(*latency) : Json();
    }
    return object;
  }

 private:
  bool has_rates_ = false;
  std::map<std::string, double> rates_;
  std::vector<std::uint64_t> latency_counts_;
  std::uint64_t lock_count_ = 0;
  std::uint64_t waiting_count_ = 0;
  Duration max_wait_age_{};
};

Json make_resources_json(const std::map<NodeId, ActivityQuery::Report>& activity,
                         std::size_t limit) {
  std::map<std::string, ResourceActivity> sums;
  for (const auto& [node, report] : activity) {
    for (const ResourceActivity& resource : report) {
      ResourceActivity& sum = sums[resource.name];
      sum = {resource.name, sum.requests_per_s + resource.requests_per_s,
             sum.waiting_count + resource.waiting_count,
             std::max(sum.max_wait_age, resource.max_wait_age),
             (resource.max_wait_age > sum.max_wait_age ? resource : sum).oldest_wait_range};
    }
  }
  std::vector<ResourceActivity> resources;
  resources.reserve(sums.size());
  for (auto& [name, sum] : sums) {
    resources.push_back(std::move(sum));
  }
  keep_hottest_resources(resources, limit);
  Json list = Json::array();
  for (const ResourceActivity& resource : resources) {
    const bool has_waiter = resource.waiting_count != 0;
    list.push_back(
        {{"name", escape_bytes(resource.name)},
         {"requests_per_s", round_rate(resource.requests_per_s)},
         {"waiting_count", resource.waiting_count},
         {"max_wait_age_ms", has_waiter ? make_duration_json(resource.max_wait_age) : Json()}});
    list.back() = add_range_json(list.back(), resource.oldest_wait_range.value.get_view());
  }
  return list;
}

}  // namespace

std::optional<Duration> estimate_quantile(std::span<const std::uint64_t> counts, double fraction) {
  double rank = fraction * std::accumulate(counts.begin(), counts.end(), 0.0);
  for (std::size_t bucket = 0; bucket < counts.size(); ++bucket) {
    if (counts[bucket] != 0 && rank <= counts[bucket]) {
      const double upper_bound_ns = 1000 * std::exp2(bucket);
      const double lower_bound_ns = bucket == 0 ? 0 : upper_bound_ns / 2;
      return Duration(
          std::llround(std::lerp(lower_bound_ns, upper_bound_ns, rank / counts[bucket])));
    }
    rank -= counts[bucket];
  }
  return std::nullopt;
}

Json make_activity_json(const Survey& earlier, const Survey& later,
                        const std::map<NodeId, ActivityQuery::Report>& activity,
                        std::size_t limit) {
  const auto find_earlier_report = [&earlier](NodeId id) -> const NodeReport* {
    const auto node = earlier.nodes.find(id);
    const std::optional<NodeReport>* report =
        node != earlier.nodes.end() ? &node->second.report : nullptr;
    return report != nullptr && *report ? &**report : nullptr;
  };
  ActivitySum total;
  Json nodes = Json::array();
  for (const auto& [id, node] : later.nodes) {
    if (node.report) {
      ActivitySum sum;
      sum.add_node(find_earlier_report(id), *node.report);
      total.add_node(find_earlier_report(id), *node.report);
      nodes.push_back(sum.make_json());
      nodes.back()["node"] = id;
    }
  }
  return {{"nodes", nodes},
          {"total", total.make_json()},
          {"resources", make_resources_json(activity, limit)}};
}

}  // namespace interlock::admin
