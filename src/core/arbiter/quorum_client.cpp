#include "arbiter/quorum_client.hpp"

#include <algorithm>

#include "protocol/codec.hpp"

namespace interlock::arbiter {
namespace {

constexpr Duration kMinBackoffRange = std::chrono::milliseconds(4);
constexpr std::uint32_t kMaxBackoffShift = 8;
constexpr Duration kMaxStoreEstimate = std::chrono::seconds(1);
constexpr Duration kProposalPollInterval = std::chrono::milliseconds(10);
// A reader completes another's proposal this often before it supersedes that.
constexpr std::uint32_t kMaxWriteBackCount = 2;

bool is_heartbeat_operation(const ControlRequest& request) {
  return request.operation == ControlOperation::write_heartbeat ||
         request.operation == ControlOperation::read_heartbeats;
}

ControlReply make_unavailable_reply(const char* cause) {
  return {.outcome = ControlOutcome::unavailable, .bytes = cause};
}

}  // namespace

QuorumClient::QuorumClient(Duration read_timeout, std::uint64_t random_seed)
    : read_timeout_(read_timeout), random_(random_seed), last_round_id_(random_() >> 1) {}

void QuorumClient::submit_request(MonotonicTime now, ControlRequest request) {
  const std::size_t operation_count = std::ranges::count_if(operations_, [&](const auto& entry) {
    return is_heartbeat_operation(entry.second.request) == is_heartbeat_operation(request);
  });
  PendingOperation operation{.request = std::move(request),
                             .swap_token = random_(),
                             .deadline = now + std::max(kStoreTimeout, read_timeout_)};
  if (operation_count >= kMaxOperationCount) {
    complete_operation(operation, make_unavailable_reply("too many requests are outstanding"));
    return;
  }
  Request round{.operation = Operation::read_record};
  if (operation.request.operation == ControlOperation::write_heartbeat) {
    round = {.operation = Operation::write_slot,
             .slot = {operation.request.issuer, last_round_id_, operation.request.bytes}};
  } else if (operation.request.operation == ControlOperation::read_heartbeats) {
    round.operation = Operation::read_slots;
  } else if (operation.request.operation == ControlOperation::fence) {
    // A fenced issuer must not reach the one voter that has missed its fence.
    round.operation = Operation::check_issuer;
  }
  start_round(now, std::move(operation), std::move(round));
}

void QuorumClient::exchange_stamps(MonotonicTime now, ControlRequest request,
                                   StampExchange exchange) {
  start_round(
      now,
      {.request = std::move(request), .deadline = now + std::max(kStoreTimeout, read_timeout_)},
      {.fences = std::move(exchange.fences), .stamps = std::move(exchange.stamps)});
}

void QuorumClient::start_round(MonotonicTime now, PendingOperation operation, Request round,
                               Duration delay) {
  round.id = ++last_round_id_;
  round.issuer = operation.request.issuer;
  operation.round_start_time = now;
  operation.round_deadline = round.operation < Operation::prepare && !round.stamps
                                 ? std::min(operation.deadline, now + delay + read_timeout_)
                                 : operation.deadline;
  operation.send_time = now + (delay == Duration::zero() ? kResendInterval : delay);
  if (delay == Duration::zero()) {
    output_.requests.push_back(round);
  }
  operation.round = std::move(round);
  operation.replies = {};
  operations_.emplace(last_round_id_, std::move(operation));
}

// Membership repeats a slow swap as a new request, which must not supersede the first.
void QuorumClient::start_prepare(MonotonicTime now, PendingOperation operation) {
  const bool has_proposal = std::ranges::any_of(operations_, [](const auto& entry) {
    const Operation type = entry.second.round.operation;
    return type == Operation::prepare || type == Operation::accept;
  });
  if (has_proposal || now < backoff_end_time_) {
    start_round(now, std::move(operation), {.operation = Operation::read_record},
                std::max(backoff_end_time_ - now, kProposalPollInterval));
    return;
  }
  start_round(now, std::move(operation),
              {.operation = Operation::prepare, .ballot = {++highest_ballot_counter_, random_()}});
}

void QuorumClient::retry_after_conflict(MonotonicTime now, PendingOperation operation) {
  const Duration range =
      kMinBackoffRange * (1 << std::min(operation.conflict_count++, kMaxBackoffShift));
  const Duration delay = range / 2 + Duration(random_() % range.count());
  // The other proposal needs up to two more stores, each of which takes as long as this round.
  const Duration store_time = std::min(now - operation.round_start_time, kMaxStoreEstimate);
  backoff_end_time_ = std::max(backoff_end_time_, now + delay + 2 * store_time);
  start_round(now, std::move(operation), {.operation = Operation::read_record}, delay);
}

void QuorumClient::receive_reply(MonotonicTime now, std::uint32_t voter_id, Reply reply) {
  const auto entry = operations_.find(reply.id);
  if (entry == operations_.end()) {
    return;
  }
  const auto take_operation = [&] { return std::move(operations_.extract(entry).mapped()); };
  // Only a committed departure is fenced, so one voter's refusal is final.
  if (reply.outcome == Outcome::fenced) {
    complete_operation(take_operation(), {.outcome = ControlOutcome::fenced});
    return;
  }
  const VoterState& state = reply.state;
  highest_ballot_counter_ = std::max(highest_ballot_counter_, state.acceptor.promise.counter);
  for (Slot& slot : reply.slots) {
    if (Slot& newest = slots_[get_node(slot.writer)]; slot.is_newer_than(newest)) {
      newest = std::move(slot);
    }
  }
  if (reply.outcome == Outcome::superseded) {
    retry_after_conflict(now, take_operation());
    return;
  }
  for (std::uint32_t other_id = 0; other_id < kVoterCount; ++other_id) {
    std::optional<Reply>& other_reply = entry->second.replies[other_id];
    if (other_id == voter_id || !other_reply ||
        other_reply->state.runs[voter_id] > state.runs[voter_id] ||
        state.runs[other_id] > other_reply->state.runs[other_id]) {
      continue;
    }
    const VoterState other = std::move(other_reply->state);
    if (!observe_runs(state, other)) {
      return;
    }
    const Acceptor& first = state.acceptor;
    const Acceptor& second = other.acceptor;
    const Duration renewal_age = std::min(reply.renewal_age, other_reply->renewal_age);
    merge_stamps(reply.stamps, other_reply->stamps);
    finish_round(now, take_operation(),
                 {first.accepted_ballot > second.accepted_ballot ? first : second,
                  first.accepted_ballot == second.accepted_ballot && !first.is_vote_revoked &&
                      !second.is_vote_revoked,
                  renewal_age, reply.stamps});
    return;
  }
  entry->second.replies[voter_id] = std::move(reply);
}

// A single new run has caught up with two voters that have kept their memory.
bool QuorumClient::observe_runs(const VoterState& first, const VoterState& second) {
  std::array<Ballot, kVoterCount> runs;
  int changed_count = 0;
  for (std::uint32_t id = 0; id < kVoterCount; ++id) {
    runs[id] = std::max(first.runs[id], second.runs[id]);
    changed_count += runs_ && runs[id] != (*runs_)[id] ? 1 : 0;
  }
  runs_ = runs;
  if (changed_count < 2) {
    return true;
  }
  ++restart_count_;
  for (const auto& [id, operation] : std::exchange(operations_, {})) {
    complete_operation(operation, make_unavailable_reply("a majority of the voters has restarted"));
  }
  return false;
}

void QuorumClient::finish_round(MonotonicTime now, PendingOperation operation,
                                const Quorum& quorum) {
  const ControlRequest& request = operation.request;
  Request next{.operation = Operation::accept,
               .ballot = quorum.newer.accepted_ballot,
               .record = quorum.newer.record};
  switch (operation.round.operation) {
    case Operation::read_slots:
      return finish_heartbeat_read(operation, quorum);
    case Operation::check_issuer:
      if (operation.round.stamps) {
        return complete_operation(operation, {.bytes = encode(quorum.stamps)});
      }
      next = {.operation = Operation::fence, .fences = {request.target}};
      break;
    case Operation::read_record:
      if (quorum.is_unanimous) {
        return use_committed_record(now, std::move(operation), quorum.newer.record);
      }
      if (operation.conflict_count >= kMaxWriteBackCount) {
        return start_prepare(now, std::move(operation));
      }
      break;  // Repeats the proposal under its own ballot, which disturbs no other.
    case Operation::prepare:
      next.ballot = operation.round.ballot;
      if (request.operation == ControlOperation::swap_record &&
          request.revision == next.record.revision) {
        next.record = {request.revision + 1, operation.swap_token, request.bytes};
        operation.has_proposed = true;
      }
      break;
    case Operation::accept:
      next.record = std::move(operation.round.record);
      return use_committed_record(now, std::move(operation), next.record);
    case Operation::fence:
      return complete_operation(operation, {.renewal_age = quorum.renewal_age});
    default:
      return complete_operation(operation, {});
  }
  start_round(now, std::move(operation), std::move(next));
}

void QuorumClient::finish_heartbeat_read(const PendingOperation& operation, const Quorum& quorum) {
  ControlReply reply{.revision = quorum.newer.record.revision};
  reply.is_revision_committed = quorum.is_unanimous;
  reply.heartbeats.reserve(slots_.size());
  for (const Slot& slot : slots_) {
    reply.heartbeats.push_back(slot.bytes);
  }
  complete_operation(operation, std::move(reply));
}

void QuorumClient::use_committed_record(MonotonicTime now, PendingOperation operation,
                                        const Record& record) {
  const ControlRequest& request = operation.request;
  ControlReply reply{.revision = record.revision, .bytes = record.bytes};
  if (request.operation == ControlOperation::swap_record) {
    if (record.revision == request.revision) {
      start_prepare(now, std::move(operation));
      return;
    }
    if (operation.has_proposed && record.revision > request.revision + 1) {
      reply = make_unavailable_reply("later swaps have hidden the outcome of this one");
    } else if (!operation.has_proposed || record.swap_token != operation.swap_token) {
      reply.outcome = ControlOutcome::mismatch;
    }
  }
  complete_operation(operation, std::move(reply));
}

void QuorumClient::complete_operation(const PendingOperation& operation, ControlReply reply) {
  reply.id = operation.request.id;
  output_.replies.push_back(std::move(reply));
}

void QuorumClient::run_timers(MonotonicTime now) {
  for (auto entry = operations_.begin(); entry != operations_.end();) {
    PendingOperation& operation = entry->second;
    if (now >= operation.round_deadline) {
      complete_operation(operation, make_unavailable_reply("no majority of the voters answers"));
      entry = operations_.erase(entry);
      continue;
    }
    if (now >= operation.send_time) {
      operation.send_time = now + kResendInterval;
      output_.requests.push_back(operation.round);
    }
    ++entry;
  }
}

MonotonicTime QuorumClient::get_next_deadline() const {
  MonotonicTime deadline = kNever;
  for (const auto& [id, operation] : operations_) {
    deadline = std::min({deadline, operation.round_deadline, operation.send_time});
  }
  return deadline;
}

}  // namespace interlock::arbiter
