#include "deadlock/deadlock_detector.hpp"

#include <algorithm>

#include "deadlock/resolver.hpp"
#include "deadlock/wait_reporter.hpp"

namespace interlock {

using namespace deadlock;

DeadlockDetector::DeadlockDetector(const View& view, Outbox& outbox, WaitSource& source,
                                   DetectorConfig config)
    : view_(view),
      outbox_(outbox),
      source_(source),
      config_(std::move(config)),
      election_(std::make_unique<ResolverElection>(view, outbox)),
      confirmations_(std::make_unique<ConfirmationLog>(view)) {}

DeadlockDetector::~DeadlockDetector() = default;

const Term& DeadlockDetector::get_term() const { return election_->get_term(); }

void DeadlockDetector::handle_epoch_change(MonotonicTime now, MemberId self) {
  NodeMask changed_nodes = 0;
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    changed_nodes |= members_[node] != view_.members[node] ? get_node_bit(node) : 0;
  }
  self_ = self;
  members_ = view_.members;
  election_->handle_view_change(now, self, changed_nodes & view_.nodes);
  install_term(now);
  if (reporter_) {
    reporter_->schedule_round_request();
  }
  if (resolver_) {
    resolver_->set_members(now, view_.nodes, changed_nodes);
  }
}

void DeadlockDetector::install_term(MonotonicTime now) {
  const Term& term = get_term();
  if (reporter_ && (reporter_->get_term() != term || !view_.contains(term.resolver))) {
    reporter_.reset();
    resolver_.reset();
    confirmations_->begin_term();
  }
  if (reporter_ || !view_.contains(term.resolver)) {
    return;
  }
  reporter_ = std::make_unique<WaitReporter>(
      ReporterContext{outbox_, source_, config_.describe_owner, config_.is_owner_closed, *election_,
                      *confirmations_, config_.wall_clock_offset, config_.max_unfiltered_wait_count,
                      term, get_node(self_)},
      now);
  if (term.resolver == self_) {
    resolver_ = std::make_unique<Resolver>(
        RoundContext{outbox_, recent_deadlocks_, config_, view_.lockspaces}, term, view_.nodes);
  }
}

template <typename Query>
void DeadlockDetector::receive_query(MonotonicTime now, NodeId sender, std::string_view payload) {
  auto query = decode<Query>(payload);
  if (query.round.term != get_term() || !reporter_) {
    return;
  }
  if (const NodeId resolver = get_node(get_term().resolver); sender != resolver) {
    throw ProtocolError(fmt::format("node {} sent message type {}, but the resolver is node {}",
                                    sender, Query::kType, resolver));
  }
  reporter_->receive_message(now, std::move(query));
}

template <typename Report>
void DeadlockDetector::receive_report(MonotonicTime now, NodeId sender, std::string_view payload) {
  auto report = decode<Report>(payload);
  if (report.round.term != get_term() || !resolver_) {
    return;
  }
  if constexpr (std::is_same_v<Report, RoundRequest>) {
    resolver_->receive_request(now, sender, report);
  } else {
    resolver_->receive_report(now, sender, std::move(report));
  }
}

template <typename Message>
void DeadlockDetector::receive_election_message(MonotonicTime now, NodeId sender,
                                                std::string_view payload) {
  election_->receive_message(now, sender, decode<Message>(payload));
  install_term(now);
}

void DeadlockDetector::receive_message(MonotonicTime now, NodeId sender, MessageType type,
                                       std::string_view payload) {
  switch (type) {
    case ConversionAlert::kType:
      return request_immediate_round(now);
    case ThrashingNotice::kType:
      return source_.handle_thrashing_notice(decode<ThrashingNotice>(payload));
    case RoundRequest::kType:
      return receive_report<RoundRequest>(now, sender, payload);
    case WaitQuery::kType:
      return receive_query<WaitQuery>(now, sender, payload);
    case WaitReport::kType:
      return receive_report<WaitReport>(now, sender, payload);
    case FocusQuery::kType:
      return receive_query<FocusQuery>(now, sender, payload);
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
    case EarlyConfirmation::kType:
      return receive_report<EarlyConfirmation>(now, sender, payload);
    case CancelCommand::kType:
      return receive_query<CancelCommand>(now, sender, payload);
    case CancelReport::kType:
      return receive_report<CancelReport>(now, sender, payload);
    case ReportProbe::kType:
      if (outbox_.get_protocol_version() >= ReportProbeReply::kFirstVersion) {
        outbox_.send(sender, ReportProbeReply{decode<ReportProbe>(payload).term});
      }
      return;
    case ReportProbeReply::kType:
      if (decode<ReportProbeReply>(payload).term == get_term() && reporter_) {
        reporter_->record_probe_reply(now);
      }
      return;
    case TermNotice::kType:
      return receive_election_message<TermNotice>(now, sender, payload);
    case ResolverProbe::kType:
      if (decode<ResolverProbe>(payload).term == get_term() && resolver_) {
        outbox_.send(sender, ResolverProbeReply{get_term(), resolver_->is_idle()});
      }
      return;
    case ResolverProbeReply::kType:
      return receive_election_message<ResolverProbeReply>(now, sender, payload);
    case VoteRequest::kType:
      return receive_election_message<VoteRequest>(now, sender, payload);
    case Vote::kType:
      return receive_election_message<Vote>(now, sender, payload);
    default:
      throw ProtocolError(fmt::format("message type {} is not a deadlock message", type));
  }
}

void DeadlockDetector::run_timers(MonotonicTime now) {
  if (std::exchange(round_request_time_, kNever) != kNever && reporter_) {
    reporter_->request_round(now);
  }
  const auto run_slice = [&] {
    election_->run_timers(now);
    install_term(now);
    if (reporter_) {
      reporter_->run_timers(now);
    }
    if (resolver_) {
      resolver_->run_timers(now);
    }
  };
  pacer_.run_slices(now, run_slice, [&] { return get_next_deadline() <= now; });
}

MonotonicTime DeadlockDetector::get_next_deadline() const {
  return std::min({round_request_time_, election_->get_next_deadline(),
                   reporter_ ? reporter_->get_next_deadline() : kNever,
                   resolver_ ? resolver_->get_next_deadline() : kNever});
}

}  // namespace interlock
