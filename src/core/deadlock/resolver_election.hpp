// Decides, on one member, who the resolver is. It affects only how soon cycles are broken:
// ConfirmationLog keeps the victims exact for any sequence of terms.
//
// The oldest member begins a term if there is no resolver. While the resolver has work, the others
// probe it. One whose probe is overdue asks for votes, and begins a term if a majority of them also
// find the resolver slow and say so promptly. So a slow member never wins, and nobody wins while
// all links are slow. A majority may be paused, so a resolver that has answered and then stays
// silent for most of the deadlock bound is replaced without votes.
#pragma once

#include "deadlock/messages.hpp"
#include "protocol/outbox.hpp"
#include "protocol/view.hpp"

namespace interlock::deadlock {

class ResolverElection {
 public:
  ResolverElection(const View& view, Outbox& outbox) : view_(view), outbox_(outbox) {}

  // Its resolver may have departed. Any call below can change it.
  const Term& get_term() const { return term_; }

  void handle_view_change(MonotonicTime now, MemberId self, NodeMask joined_nodes);
  // Probes the resolver until it reports that it is idle.
  void monitor_resolver(MonotonicTime now);

  void receive_message(MonotonicTime now, NodeId sender, const TermNotice& notice);
  void receive_message(MonotonicTime now, NodeId sender, const ResolverProbeReply& reply);
  void receive_message(MonotonicTime now, NodeId sender, const VoteRequest& request);
  void receive_message(MonotonicTime now, NodeId sender, const Vote& vote);

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const;

 private:
  enum class Reply : std::uint8_t { none, prompt, late };

  // What this member knows about the resolver of the current term.
  struct ResolverState {
    MonotonicTime takeover_time = kNever;  // Set once the resolver has departed.
    MonotonicTime next_probe_time = kNever;
    bool is_next_probe_own = false;         // Otherwise it only serves to answer a VoteRequest.
    MonotonicTime probe_deadline = kNever;  // kNever unless a probe is unanswered.
    Reply latest_reply = Reply::none;
    MonotonicTime next_attempt_time = kNever;  // Also ends the current attempt.
    std::uint32_t attempt_number = 0;
    std::uint32_t overdue_attempt_count = 0;  // Since the latest reply.
    bool has_timely_reply = false;  // The latest one came before a replacement without votes.
    NodeMask votes = 0;
  };

  bool has_remote_resolver() const;
  // Returns the members other than the resolver.
  NodeMask get_voters() const;
  void check_for_departed_resolver(MonotonicTime now);
  void send_probe(MonotonicTime now);
  void request_votes(MonotonicTime now);
  void begin_own_term(MonotonicTime now);
  void follow_term(MonotonicTime now, const Term& term);

  const View& view_;
  Outbox& outbox_;
  MemberId self_ = MemberId::none;
  Term term_;
  ResolverState state_;
  // Until backoff_end_time_, the probe timeout is doubled this many times.
  int backoff_count_ = 0;
  MonotonicTime backoff_end_time_ = MonotonicTime::min();
};

}  // namespace interlock::deadlock
