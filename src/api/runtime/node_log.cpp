#include "runtime/node_log.hpp"

#include <fmt/format.h>

#include <cstdlib>

#include "base/text.hpp"
#include "membership/event_text.hpp"
#include "runtime/log_sink.hpp"

namespace interlock::detail {
namespace {

// A process that resumes from a pause also finds its lease lapsed, but renews it sooner than this.
constexpr Duration kMinOutageDuration = std::chrono::milliseconds(200);

}  // namespace

NodeLog::NodeLog(NodeId node) : logger_(create_logger(fmt::format("interlock node {}", node))) {}

void NodeLog::log_node_event(const Event& event) {
  const Incarnation& member = event.incarnation;
  if (event.type == EventType::member_fenced) {
    logger_->info("node {} incarnation {} is fenced", member.node, member.number);
  } else if (event.type == EventType::recovery_requested) {
    logger_->info("node {} incarnation {} needs this node's recovery handler", member.node,
                  member.number);
  }
}

void NodeLog::log_record_events(const MembershipAgent& membership) {
  const std::vector<MembershipEvent>& events = membership.get_record().events;
  if (events.empty() || events.back().epoch <= logged_event_epoch_) [[likely]] {
    return;
  }
  const std::uint32_t first_epoch =
      std::max(logged_event_epoch_ + 1, get_incarnation_number(membership.get_self()));
  for (const MembershipEvent& event : events) {
    if (event.epoch >= first_epoch) {
      const bool is_eviction = event.type == MembershipEventType::evicted;
      logger_->log(is_eviction ? spdlog::level::warn : spdlog::level::info, "{}",
                   describe_membership_event(event));
    }
  }
  logged_event_epoch_ = events.back().epoch;
}

void NodeLog::log_disk_outage(MonotonicTime lease_expiry, MonotonicTime now) {
  if (lease_expiry == MonotonicTime()) {
    return;  // The node is provisional, leaving or stopped.
  }
  if (now >= lease_expiry) [[unlikely]] {
    lapse_time_ = std::min(lapse_time_, now);
    if (now - lapse_time_ >= kMinOutageDuration && !std::exchange(has_logged_outage_, true)) {
      outage_log_.log_warning(
          "disk outage: the lease has lapsed, because the disk is unavailable or too slow. Locks "
          "stay held, and no grant is delivered",
          now);
    }
  } else if (lapse_time_ != kNever) [[unlikely]] {
    const Duration duration = now - std::exchange(lapse_time_, kNever);
    if (std::exchange(has_logged_outage_, false)) {
      outage_log_.log_warning(
          fmt::format("disk outage ended: lapse_ms={}", duration / std::chrono::milliseconds(1)),
          now);
    }
  }
}

void NodeLog::log_thrashing_period(const Engine& engine, MonotonicTime now) {
  const std::optional<ThrashingPeriod>& period = engine.get_thrashing_period();
  const MonotonicTime previous_start_time =
      std::exchange(period_start_time_, period ? period->start_time : kNever);
  if (period_start_time_ == previous_start_time) [[likely]] {
    return;
  }
  if (previous_start_time != kNever) {
    logger_->warn("thrashing period ended: duration_ms={} thrashing_refusal_count={}",
                  (now - previous_start_time) / std::chrono::milliseconds(1),
                  engine.get_statistics().thrashing_refusal_count);
  }
  if (period) {
    logger_->warn("thrashing period began, after {}",
                  describe_deadlock(period->notice, engine.get_lockspaces()));
  }
}

void NodeLog::log_progress(const Engine& engine, MonotonicTime now) {
  log_thrashing_period(engine, now);
  log_disk_outage(engine.get_membership().get_lease_expiry(), now);
  log_record_events(engine.get_membership());
  const View& view = engine.get_membership().get_view();
  const RebuildProgress progress = engine.get_rebuild_progress();
  if (view.epoch == logged_epoch_ && progress.phase == logged_phase_) [[likely]] {
    return;
  }
  logged_epoch_ = view.epoch;
  logged_phase_ = progress.phase;
  // The phases after a plain join or leave take milliseconds, and tell an operator nothing.
  const bool is_notable = progress.phase == RebuildPhase::complete ||
                          std::any_of(view.departures.begin(), view.departures.end(),
                                      [](const Departure& entry) { return entry.needs_recovery; });
  logger_->log(is_notable ? spdlog::level::info : spdlog::level::debug,
               "epoch={} members={} rebuild_phase={} elapsed_ms={:.1f} awaited_nodes={}",
               view.epoch, format_node_list(view.nodes), get_rebuild_phase_name(progress.phase),
               std::chrono::duration<double, std::milli>(now - progress.start_time).count(),
               format_node_list(progress.awaited_nodes));
}

void NodeLog::log_disk_error(const Status& status, MonotonicTime now) {
  if (now >= next_disk_error_time_) {
    next_disk_error_time_ = now + std::chrono::seconds(1);
    logger_->error("a disk operation failed: {}", status.get_message());
  }
}

void NodeLog::log_stop(NodeState state, std::string_view reason) {
  logger_->log(state == NodeState::left ? spdlog::level::info : spdlog::level::err,
               "no longer a member: {}", reason);
}

}  // namespace interlock::detail
