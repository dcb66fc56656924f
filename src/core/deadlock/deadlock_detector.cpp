#include "deadlock/deadlock_detector.hpp"

#include <algorithm>

#include "deadlock/resolver.hpp"
#include "deadlock/wait_reporter.hpp"

namespace interlock {

using namespace deadlock;

DeadlockDetector::DeadlockDetector(const View& view, Outbox& outbox, WaitSource& source,
                                   Duration wall_clock_offset,
                                   std::uint32_t max_unfiltered_wait_count)
    : view_(view),
      outbox_(outbox),
      source_(source),
      wall_clock_offset_(wall_clock_offset),
      max_unfiltered_wait_count_(max_unfiltered_wait_count) {}

DeadlockDetector::~DeadlockDetector() = default;

void DeadlockDetector::handle_epoch_change(MonotonicTime now, MemberId self) {
  const MemberId oldest_member = view_.get_oldest_member(view_.nodes);
  epoch_ = view_.epoch;
  resolver_node_ = get_node(oldest_member);
  reporter_ = std::make_unique<WaitReporter>(
      ReporterContext{outbox_, source_, wall_clock_offset_, max_unfiltered_wait_count_, epoch_,
                      view_.nodes, resolver_node_},
      now);
  resolver_.reset();
  if (oldest_member == self) {
    resolver_ = std::make_unique<Resolver>(
        RoundContext{outbox_, recent_deadlocks_, wall_clock_offset_}, epoch_, view_.nodes);
  }
}

void DeadlockDetector::request_immediate_round(MonotonicTime now) {
  reporter_->schedule_conversion_alert(now);
}

template <typename Query>
void DeadlockDetector::receive_query(MonotonicTime now, NodeId sender, std::string_view payload) {
  auto query = decode<Query>(payload);
  if (query.round.epoch != epoch_) {
    return;
  }
  if (sender != resolver_node_ && !std::is_same_v<Query, ConversionAlert>) {
    throw ProtocolError(fmt::format("node {} sent message type {}, but the resolver is node {}",
                                    sender, Query::kType, resolver_node_));
  }
  reporter_->receive_message(now, std::move(query));
}

template <typename Report>
void DeadlockDetector::receive_report(MonotonicTime now, NodeId sender, std::string_view payload) {
  auto report = decode<Report>(payload);
  if (report.round.epoch != epoch_ || !resolver_) {
    return;
  }
  if constexpr (std::is_same_v<Report, RoundRequest>) {
    resolver_->receive_request(now, sender, report);
  } else {
    resolver_->receive_report(now, sender, std::move(report));
  }
}

void DeadlockDetector::receive_message(MonotonicTime now, NodeId sender, MessageType type,
                                       std::string_view payload) {
  switch (type) {
    case ConversionAlert::kType:
      return receive_query<ConversionAlert>(now, sender, payload);
    case RoundRequest::kType:
      return receive_report<RoundRequest>(now, sender, payload);
    case WaitQuery::kType:
      return receive_query<WaitQuery>(now, sender, payload);
    case WaitReport::kType:
      return receive_report<WaitReport>(now, sender, payload);
    case OmittedWaitQuery::kType:
      return receive_query<OmittedWaitQuery>(now, sender, payload);
    case HoldQuery::kType:
      return receive_query<HoldQuery>(now, sender, payload);
    case HoldReport::kType:
      return receive_report<HoldReport>(now, sender, payload);
    case ConfirmationQuery::kType:
      return receive_query<ConfirmationQuery>(now, sender, payload);
    case ConfirmationReport::kType:
      return receive_report<ConfirmationReport>(now, sender, payload);
    case CancelCommand::kType:
      return receive_query<CancelCommand>(now, sender, payload);
    case CancelReport::kType:
      return receive_report<CancelReport>(now, sender, payload);
    default:
      throw ProtocolError(fmt::format("message type {} is not a deadlock message", type));
  }
}

void DeadlockDetector::advance_time(MonotonicTime now) {
  const auto run_slice = [&] {
    if (reporter_) {
      reporter_->advance_time(now);
    }
    if (resolver_) {
      resolver_->advance_time(now);
    }
  };
  pacer_.run_slices(now, run_slice, [&] { return get_next_deadline() <= now; });
}

MonotonicTime DeadlockDetector::get_next_deadline() const {
  return std::min(reporter_ ? reporter_->get_next_deadline() : kNever,
                  resolver_ ? resolver_->get_next_deadline() : kNever);
}

const std::deque<DeadlockReport>& DeadlockDetector::get_recent_deadlocks() const {
  return recent_deadlocks_;
}

}  // namespace interlock
