#include "deadlock/resolver_election.hpp"

#include <algorithm>
#include <bit>
#include <utility>

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;

// A cycle can wait for two rounds of 6 round trips. So a resolver that is just fast enough to stay
// needs 1.2 s.
constexpr Duration kProbeTimeout = 100ms;
constexpr Duration kProbeInterval = 50ms;
constexpr Duration kVoteTimeout = 50ms;
// Attempts are counted, and not time, so that a member's own pause does not make it the resolver.
constexpr std::uint32_t kMaxOverdueAttemptCount = 1400ms / kVoteTimeout;

// The reports of a very large round can themselves delay the probes, on any resolver. So the
// timeout doubles for a time after each replacement, until one resolver finishes the round.
constexpr Duration kBackoffDuration = 5s;
constexpr int kMaxBackoffCount = 5;

}  // namespace

void ResolverElection::handle_view_change(MonotonicTime now, MemberId self, NodeMask joined_nodes) {
  self_ = self;
  if (term_ != Term()) {
    outbox_.broadcast(joined_nodes, TermNotice{term_});
  }
  check_for_departed_resolver(now);
}

void ResolverElection::check_for_departed_resolver(MonotonicTime now) {
  if (view_.contains(term_.resolver)) {
    return;
  }
  if (view_.get_oldest_member(view_.get_serving_nodes()) == self_) {
    begin_own_term(now);
  } else if (term_ != Term()) {
    // The oldest member may never have heard of this term.
    state_ = {.takeover_time = std::min(state_.takeover_time, now + kProbeTimeout)};
  }
}

void ResolverElection::monitor_resolver(MonotonicTime now) {
  if (has_remote_resolver()) {
    const Duration delay = state_.latest_reply == Reply::none ? Duration() : kProbeInterval;
    state_.next_probe_time = std::min(state_.next_probe_time, now + delay);
    state_.is_next_probe_own = true;
    if (state_.next_attempt_time == kNever) {
      state_.next_attempt_time = state_.probe_deadline;
    }
  }
}

void ResolverElection::receive_message(MonotonicTime now, NodeId /*sender*/,
                                       const TermNotice& notice) {
  if (notice.term.is_later_than(term_)) {
    follow_term(now, notice.term);
    check_for_departed_resolver(now);
  }
}

void ResolverElection::receive_message(MonotonicTime now, NodeId /*sender*/,
                                       const ResolverProbeReply& reply) {
  if (reply.term != term_) {
    return;
  }
  state_.latest_reply = now < state_.probe_deadline ? Reply::prompt : Reply::late;
  state_.probe_deadline = state_.next_attempt_time = kNever;
  ++state_.attempt_number;
  state_.has_timely_reply =
      std::exchange(state_.overdue_attempt_count, 0) <= kMaxOverdueAttemptCount;
  if (!reply.is_idle) {
    monitor_resolver(now);
  }
}

void ResolverElection::receive_message(MonotonicTime now, NodeId sender,
                                       const VoteRequest& request) {
  if (request.term != term_ || !has_remote_resolver()) {
    return;
  }
  if (now >= state_.probe_deadline || state_.latest_reply == Reply::late) {
    outbox_.send(sender, Vote{term_, request.attempt_number});
  }
  state_.next_probe_time = now;
}

void ResolverElection::receive_message(MonotonicTime now, NodeId sender, const Vote& vote) {
  if (vote.term == term_ && vote.attempt_number == state_.attempt_number &&
      now < state_.next_attempt_time) {
    state_.votes |= get_node_bit(sender);
    if (2 * std::popcount(state_.votes & get_voters()) > std::popcount(get_voters())) {
      begin_own_term(now);
    }
  }
}

void ResolverElection::run_timers(MonotonicTime now) {
  if (now >= state_.takeover_time) {
    begin_own_term(now);
  } else if (now >= state_.next_attempt_time) {
    request_votes(now);
  } else if (now >= state_.next_probe_time && state_.probe_deadline == kNever) {
    send_probe(now);
  }
}

MonotonicTime ResolverElection::get_next_deadline() const {
  return std::min(state_.takeover_time, state_.probe_deadline == kNever ? state_.next_probe_time
                                                                        : state_.next_attempt_time);
}

bool ResolverElection::has_remote_resolver() const {
  return term_.resolver != self_ && view_.contains(term_.resolver);
}

NodeMask ResolverElection::get_voters() const {
  return view_.nodes & ~get_node_bit(get_node(term_.resolver));
}

void ResolverElection::send_probe(MonotonicTime now) {
  outbox_.send(get_node(term_.resolver), ResolverProbe{term_});
  state_.next_probe_time = kNever;
  state_.probe_deadline = now + kProbeTimeout * (now < backoff_end_time_ ? 1 << backoff_count_ : 1);
  if (std::exchange(state_.is_next_probe_own, false)) {
    state_.next_attempt_time = state_.probe_deadline;
  }
}

void ResolverElection::request_votes(MonotonicTime now) {
  state_.next_attempt_time = now + kVoteTimeout;
  state_.votes = get_node_bit(get_node(self_));
  outbox_.broadcast(get_voters() & ~state_.votes, VoteRequest{term_, ++state_.attempt_number});
  // Two members cannot tell which of them is slow, and would replace each other for as long as
  // their link is. So the only voter replaces only a resolver that has been prompt until now.
  const bool is_silent = ++state_.overdue_attempt_count > kMaxOverdueAttemptCount;
  if ((get_voters() == state_.votes && state_.latest_reply == Reply::prompt) ||
      (is_silent && state_.has_timely_reply)) {
    begin_own_term(now);
  }
}

void ResolverElection::begin_own_term(MonotonicTime now) {
  follow_term(now, view_.epoch > term_.epoch ? Term{view_.epoch, 0, self_}
                                             : Term{term_.epoch, term_.number + 1, self_});
  outbox_.broadcast(get_voters(), TermNotice{term_});
}

void ResolverElection::follow_term(MonotonicTime now, const Term& term) {
  const bool is_simultaneous = term.epoch == term_.epoch && term.number == term_.number;
  if (view_.contains(term_.resolver) && !is_simultaneous) {
    backoff_count_ = now < backoff_end_time_ ? std::min(backoff_count_ + 1, kMaxBackoffCount) : 1;
    backoff_end_time_ = now + kBackoffDuration;
  }
  term_ = term;
  state_ = {};
}

}  // namespace interlock::deadlock
