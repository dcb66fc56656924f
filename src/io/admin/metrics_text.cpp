#include "admin/metrics_text.hpp"

#include <fmt/format.h>

#include <array>

#include "membership/event_text.hpp"
#include "metrics/metrics_writer.hpp"

namespace interlock::admin {
namespace {

using metrics::count_seconds;
using metrics::MetricsWriter;

struct StatisticMetric {
  std::string_view statistic;
  std::string_view name;  // A counter's name ends with _total.
  std::string_view help;
};

constexpr auto kStatisticMetrics = std::to_array<StatisticMetric>({
    {"request_count", "requests_total", "New locks and conversions."},
    {"grant_count", "grants_total", "Granted requests."},
    {"local_grant_count", "local_grants_total", "Grants that needed no answer from a master."},
    {"queued_count", "queued_requests_total", "Requests that had to wait."},
    {"sent_message_count", "sent_messages_total", "Protocol operations sent to other nodes."},
    {"sent_packet_count", "sent_packets_total", "Batches of messages sent to other nodes."},
    {"demotion_count", "demotions_total", "Demotions of any member as unresponsive or slow."},
    {"recall_count", "recalls_total", "Recalls of delegations and upgrade rights."},
    {"remastered_resource_count", "remastered_resources_total", "Masterships handed over."},
    {"rebuilt_resource_count", "rebuilt_resources_total", "Resources taken over."},
    {"rebuild_count", "rebuilds_total", "Completed rebuilds."},
    {"lock_count", "locks", "Locks of this node, held or pending."},
    {"pending_request_count", "pending_requests", "Requests without an outcome."},
    {"transaction_count", "transactions", "Open transactions."},
    {"delegation_count", "delegations", "Shared modes that this node may grant locally."},
    {"live_resource_count", "live_resources", "Resources mastered here that have a lock."},
    {"idle_resource_count", "idle_resources", "Resources mastered here that have no lock."},
    {"mastered_lock_count", "mastered_locks", "Locks on the resources mastered here."},
    {"directory_entry_count", "directory_entries", "Names of local shards mastered elsewhere."},
    {"orphan_count", "orphans", "Orphan locks that this node keeps."},
});

void write_peer_metric(MetricsWriter& writer, const NodeReport& report, std::string_view name,
                       std::string_view help, Duration MemberHealth::*field) {
  writer.begin_family(name, help);
  for (const MemberHealth& health : report.member_health) {
    if (health.member != report.self) {
      writer.add_sample(fmt::format("{{peer=\"{}\"}}", get_node(health.member)),
                        count_seconds(health.*field));
    }
  }
}

void write_membership(MetricsWriter& writer, const NodeReport& report) {
  const MembershipRecord& record = report.record;
  writer.add_metric("member", "Whether this node is a member.", report.is_member());
  writer.add_metric("incarnation", "The epoch in which this node joined.",
                    get_incarnation_number(report.self));
  writer.add_metric("epoch", "Rises with each change of the members or their roles.", record.epoch);
  writer.add_metric("members", "Members of the cluster.", record.members.size());
  writer.begin_family("demoted", "Whether this node is demoted for each cause.");
  for (const DemotionCause cause :
       {DemotionCause::unresponsive, DemotionCause::slow, DemotionCause::recent_failure,
        DemotionCause::drained, DemotionCause::pending_takeover}) {
    const NodeMask nodes = report.is_member() ? record.get_demoted_nodes(cause) : 0;
    writer.add_sample(fmt::format("{{cause=\"{}\"}}", get_demotion_cause_name(cause)),
                      (nodes & get_node_bit(get_node(report.self))) != 0);
  }
  writer.add_metric("demoted_members", "Members that master no resource.",
                    record.members.size() - std::popcount(record.get_serving_nodes()));
  writer.add_metric("lease_valid", "Whether this node may deliver grants.", report.has_lease());
  writer.add_metric("unreachable_voters", "Voters from which this node gets no replies.",
                    std::popcount(report.unreachable_voters.value));
  writer.add_metric("unrecovered_departures", "Former members whose locks are still in force.",
                    record.departures.size());
  writer.add_metric("rebuild_age_seconds", "Age of the rebuild in progress, or 0.",
                    count_seconds(report.rebuild_age));
  write_peer_metric(writer, report, "peer_silence_seconds",
                    "Time since the last message from each member.", &MemberHealth::peer_silence);
  write_peer_metric(writer, report, "peer_response_seconds",
                    "Time that each member took to answer its latest ping.",
                    &MemberHealth::response_time);
  write_peer_metric(writer, report, "peer_demotion_threshold_seconds",
                    "Time after which the answer of each member is overdue.",
                    &MemberHealth::demotion_threshold);
}

void write_locking(MetricsWriter& writer, const NodeReport& report) {
  for (const StatisticMetric& metric : kStatisticMetrics) {
    writer.add_metric(metric.name, metric.help, report.get_statistic(metric.statistic));
  }
  writer.begin_family("failed_requests_total", "Requests that ended without a grant.");
  for (const char* outcome : {"conflict", "timeout", "cancelled", "deadlock", "retryable"}) {
    writer.add_sample(fmt::format("{{outcome=\"{}\"}}", outcome),
                      report.get_statistic(fmt::format("{}_count", outcome)));
  }
  writer.begin_family("refusals_total", "Requests and transactions that got the retryable error.");
  for (const RetryCause cause :
       {RetryCause::limit, RetryCause::queue_overload, RetryCause::master_overload,
        RetryCause::thrashing, RetryCause::recovery, RetryCause::disk_outage,
        RetryCause::not_member}) {
    const std::string_view name = get_retry_cause_name(cause);
    writer.add_sample(fmt::format("{{cause=\"{}\"}}", name),
                      report.get_statistic(fmt::format("{}_refusal_count", name)));
  }
  writer.add_metric("thrashing", "Whether this node is in a thrashing period.",
                    !report.thrashing_deadlock.empty());
  writer.add_metric("thrashing_periods_total", "Thrashing periods that this node has begun.",
                    report.get_statistic("thrashing_period_count"));
  writer.add_metric("max_locks", "The limit max_lock_count.", report.max_lock_count);
  writer.add_metric("max_transactions", "The limit max_transaction_count.",
                    report.max_transaction_count);
  writer.add_metric("waiting_requests", "Requests in a queue.", report.waiting_count);
  writer.add_metric("oldest_wait_seconds", "Age of the oldest request in a queue, or 0.",
                    report.oldest_wait ? count_seconds(report.oldest_wait->wait_age) : 0.0);
}

struct LockspaceMetric {
  std::string_view name;
  std::string_view help;
  std::uint64_t LockspaceReport::*field;
};

constexpr auto kLockspaceMetrics = std::to_array<LockspaceMetric>({
    {"lockspace_locks", "Locks of each lockspace, held or pending.", &LockspaceReport::lock_count},
    {"lockspace_max_locks", "Its quota of locks.", &LockspaceReport::max_lock_count},
    {"lockspace_transactions", "Its open transactions.", &LockspaceReport::transaction_count},
    {"lockspace_max_transactions", "Its quota of transactions.",
     &LockspaceReport::max_transaction_count},
    {"lockspace_pending_requests", "Its requests without an outcome.",
     &LockspaceReport::pending_request_count},
    {"lockspace_max_pending_requests", "Its quota of pending requests.",
     &LockspaceReport::max_pending_request_count},
    {"lockspace_orphans", "Its orphan locks that this node keeps.", &LockspaceReport::orphan_count},
    {"lockspace_requests_total", "Its new locks and conversions.", &LockspaceReport::request_count},
    {"lockspace_deadlocks_total", "Its deadlock victims.", &LockspaceReport::deadlock_count},
    {"lockspace_timeouts_total", "Its requests that timed out.", &LockspaceReport::timeout_count},
    {"lockspace_refusals_total", "Its retryable errors.", &LockspaceReport::retryable_count},
    {"lockspace_limit_refusals_total", "Those of them at a quota or a limit.",
     &LockspaceReport::limit_refusal_count},
});

void write_lockspaces(MetricsWriter& writer, const NodeReport& report) {
  const auto write_family = [&](std::string_view name, std::string_view help, auto&& get_value) {
    writer.begin_family(name, help);
    // validate_lockspace_name() admits no character that a label would have to escape.
    for (const LockspaceReport& lockspace : report.lockspaces.value) {
      writer.add_sample(fmt::format("{{lockspace=\"{}\"}}", lockspace.name),
                        std::invoke(get_value, lockspace));
    }
  };
  for (const LockspaceMetric& metric : kLockspaceMetrics) {
    write_family(metric.name, metric.help, metric.field);
  }
  write_family("lockspace_thrashing", "Whether it is in a thrashing period.",
               &LockspaceReport::is_thrashing);
  write_family(
      "lockspace_dispatch_seconds_total",
      "Time in which the engine ran its operations, while the cluster had several lockspaces.",
      [](const LockspaceReport& lockspace) { return count_seconds(lockspace.dispatch_time); });
}

}  // namespace

std::string format_metrics(const NodeReport& report, std::string_view cluster_id, NodeId node) {
  MetricsWriter writer;
  writer.begin_family("node_info", "The identity of this node.");
  // load_config() admits only letters, digits, '.', '-' and '_' in a cluster ID.
  writer.add_sample(fmt::format(R"({{cluster_id="{}",node="{}",version="{}"}})", cluster_id, node,
                                report.version),
                    1);
  write_membership(writer, report);
  write_locking(writer, report);
  write_lockspaces(writer, report);
  writer.begin_family("grant_latency_seconds", "Time from a request to its grant.", "histogram");
  writer.add_histogram(report.latency_counts, report.latency_sum);
  return writer.take_text();
}

}  // namespace interlock::admin
