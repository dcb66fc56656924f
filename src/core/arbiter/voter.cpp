#include "arbiter/voter.hpp"

#include <algorithm>

namespace interlock::arbiter {

Voter::Voter(std::uint32_t id, std::optional<VoterState> stored_state, std::uint64_t token,
             Stamps stored_stamps)
    : id_(id),
      run_{0, token},
      stored_state_(std::move(stored_state)),
      state_(stored_state_.value_or(VoterState())),
      stamps_(std::move(stored_stamps)),
      is_founded_(stored_state_.has_value()) {
  discard_stamps_before_reset();
  begin_run(state_.runs[id_].counter);
}

void Voter::begin_run(std::uint64_t used_counter) {
  run_.counter = used_counter + 1;
  voting_versions_ = {kNoVersion};
  peer_states_ = {};
  first_answer_time_ = kNever;
  next_peer_request_time_ = {};
}

void Voter::run_timers(MonotonicTime now) {
  if (now < next_peer_request_time_) {
    return;
  }
  next_peer_request_time_ = now + kPeerRequestInterval;
  for (std::uint32_t peer = 0; peer < kVoterCount; ++peer) {
    if (peer == id_) {
      continue;
    }
    output_.peer_requests.emplace_back(
        peer, Request{.operation = Operation::announce_run, .ballot = state_.runs[peer]});
    // A peer that has answered is asked again, since its run may have been superseded since.
    if (!has_merged()) {
      output_.peer_requests.emplace_back(
          peer, Request{.operation = Operation::register_run, .voter_id = id_, .ballot = run_});
    }
  }
}

void Voter::receive_peer_reply(std::uint32_t peer_id, const Reply& reply) {
  const Ballot& registered_run = reply.state.runs[id_];
  if (has_merged() || registered_run < run_) {
    return;
  }
  if (registered_run > run_) {
    begin_run(registered_run.counter);
    return;
  }
  peer_states_.at(peer_id) = reply.state;
  add_stamps(reply.stamps);
  // The state of a run that the other peer knows to be superseded may lack committed changes.
  for (std::uint32_t id = 0; id < kVoterCount; ++id) {
    std::optional<VoterState>& state = peer_states_[id];
    if (state && std::ranges::any_of(peer_states_, [&](const std::optional<VoterState>& other) {
          return other && other->runs[id] > state->runs[id];
        })) {
      state.reset();
    }
  }
  merge_peer_states();
}

void Voter::merge_peer_states() {
  const auto peer_count =
      std::ranges::count_if(peer_states_, &std::optional<VoterState>::has_value);
  if (has_merged() || peer_count < (is_confirmed_ ? 1 : 2)) {
    return;
  }
  Acceptor& acceptor = state_.acceptor;
  for (const std::optional<VoterState>& peer : std::exchange(peer_states_, {})) {
    if (!peer) {
      continue;
    }
    for (std::uint32_t id = 0; id < kVoterCount; ++id) {
      state_.runs[id] = std::max(state_.runs[id], peer->runs[id]);
    }
    add_fences(peer->fences);
    acceptor.promise = std::max(acceptor.promise, peer->acceptor.promise);
    if (peer->acceptor.accepted_ballot > acceptor.accepted_ballot) {
      acceptor.accepted_ballot = peer->acceptor.accepted_ballot;
      acceptor.record = peer->acceptor.record;
    }
  }
  acceptor.is_vote_revoked = acceptor.promise > acceptor.accepted_ballot;
  state_.runs[id_] = run_;
  is_founded_ = true;
  is_confirmed_ = false;
  voting_versions_ = {++versions_.state, versions_.stamps};
}

void Voter::add_fences(const std::vector<MemberId>& targets) {
  for (const MemberId target : targets) {
    versions_.state += add_fence(state_.fences, target) ? 1 : 0;
  }
  discard_stamps_before_reset();
}

void Voter::add_stamps(const Stamps& stamps) {
  versions_.stamps += merge_stamps(stamps_, stamps) ? 1 : 0;
  discard_stamps_before_reset();
}

// A reset accepts an older storage. The stored stamps may stay, since each start discards them.
void Voter::discard_stamps_before_reset() {
  std::erase_if(stamps_, [epoch = find_reset_epoch(state_.fences)](const Stamp& stamp) {
    return get_incarnation_number(stamp.writer) <= epoch;
  });
}

void Voter::found_state(const Request& request) {
  state_.acceptor = {request.ballot, request.ballot, false, request.record};
  add_fences(request.fences);
  if (request.ballot.counter > run_.counter) {
    std::ranges::fill(state_.runs, Ballot{request.ballot.counter});
    begin_run(request.ballot.counter);
  }
  ++versions_.state;
}

void Voter::receive_request(MonotonicTime now, ClientId client, const Request& request) {
  switch (request.operation) {
    case Operation::register_run:
      return register_run(client, request);
    case Operation::announce_run:
      if (request.ballot > run_) {  // A clone has registered, and this run forms no quorum.
        begin_run(request.ballot.counter);
      }
      return;
    case Operation::found:
      if (!std::exchange(is_founded_, true)) {
        found_state(request);
      }
      return;
    case Operation::confirm_state:
      is_confirmed_ = has_state() && !has_merged();
      return merge_peer_states();
    default:
      if (is_voting()) {
        answer_client(now, client, request);
      }
  }
}

void Voter::register_run(ClientId client, const Request& request) {
  if (!is_founded_ || request.voter_id == id_) {
    return;
  }
  if (Ballot& run = state_.runs[request.voter_id]; request.ballot > run) {
    run = request.ballot;
    ++versions_.state;
  }
  Reply reply{.state = state_, .stamps = stamps_};
  reply.state.runs[id_] = run_;  // It may be registering too, as after a restart of all voters.
  reply_after_store(client, std::move(reply), {versions_.state});
}

void Voter::answer_client(MonotonicTime now, ClientId client, const Request& request) {
  first_answer_time_ = std::min(first_answer_time_, now);
  if (is_fenced(state_.fences, request.issuer)) {
    output_.replies.emplace_back(client, Reply{request.id, Outcome::fenced});
    return;
  }
  if (request.stamps) {
    exchange_stamps(client, request, *request.stamps);
    return;
  }
  if (request.operation == Operation::write_slot) {
    renewal_times_[get_node(request.slot.writer)] = now;
  }
  if (request.operation < Operation::prepare) {
    answer_from_stored_state(client, request);
    return;
  }
  const bool is_accepted = request.operation == Operation::fence || apply_proposal(request);
  Reply reply =
      make_reply(request, state_.acceptor, is_accepted && request.operation == Operation::prepare);
  if (request.operation == Operation::fence) {
    add_fences(request.fences);
    MonotonicTime renewal_time = first_answer_time_;
    for (const MemberId target : request.fences) {
      renewal_time = std::max(renewal_time, renewal_times_[get_node(target)]);
    }
    reply.renewal_age = now - renewal_time;
  }
  // A refusal waits too, so that its delay tells the client how long the other proposal needs.
  reply.outcome = is_accepted ? Outcome::ok : Outcome::superseded;
  reply_after_store(client, std::move(reply), {versions_.state});
}

void Voter::exchange_stamps(ClientId client, const Request& request, const Stamps& stamps) {
  add_fences(request.fences);
  add_stamps(stamps);
  Reply reply = make_reply(request, state_.acceptor, /*has_record_bytes=*/false);
  reply.stamps = stamps_;
  reply_after_store(client, std::move(reply),
                    {request.fences.empty() ? 0 : versions_.state, versions_.stamps});
}

void Voter::answer_from_stored_state(ClientId client, const Request& request) {
  Reply reply = make_reply(request, stored_state_.value().acceptor,
                           request.operation == Operation::read_record);
  reply.state.acceptor.promise = state_.acceptor.promise;
  if (Slot& slot = slots_[get_node(request.slot.writer)];
      request.operation == Operation::write_slot && request.slot.is_newer_than(slot)) {
    slot = request.slot;
  } else if (request.operation == Operation::read_slots) {
    std::ranges::copy_if(slots_, std::back_inserter(reply.slots),
                         [](const Slot& entry) { return entry.writer != MemberId::none; });
  }
  output_.replies.emplace_back(client, std::move(reply));
}

// Returns false if the voter has promised a higher ballot.
bool Voter::apply_proposal(const Request& request) {
  Acceptor& acceptor = state_.acceptor;
  if (request.ballot < acceptor.promise) {
    return false;
  }
  if (request.operation == Operation::accept &&
      (acceptor.is_vote_revoked || request.ballot != acceptor.accepted_ballot)) {
    acceptor = {request.ballot, request.ballot, false, request.record};
    ++versions_.state;
  } else if (request.ballot != acceptor.promise) {
    acceptor.promise = request.ballot;
    ++versions_.state;
  }
  return true;
}

Reply Voter::make_reply(const Request& request, const Acceptor& acceptor,
                        bool has_record_bytes) const {
  const Record& record = acceptor.record;
  return {.id = request.id,
          .state = {state_.runs,
                    {acceptor.promise, acceptor.accepted_ballot, acceptor.is_vote_revoked,
                     has_record_bytes ? record : Record{record.revision}}}};
}

void Voter::reply_after_store(ClientId client, Reply reply, Versions versions) {
  if (is_stored(versions)) {
    output_.replies.emplace_back(client, std::move(reply));
  } else if (deferred_replies_.size() < kMaxDeferredReplyCount) {
    deferred_replies_.push_back({versions, client, std::move(reply)});
  }
}

void Voter::send_stored_replies() {
  for (DeferredReply& deferred : std::exchange(deferred_replies_, {})) {
    reply_after_store(deferred.client, std::move(deferred.reply), deferred.versions);
  }
}

const VoterState* Voter::begin_store() {
  if (storing_versions_.state != stored_versions_.state ||
      versions_.state == stored_versions_.state) {
    return nullptr;
  }
  storing_versions_.state = versions_.state;
  storing_state_ = state_;
  return &storing_state_;
}

void Voter::finish_store() {
  stored_versions_.state = storing_versions_.state;
  stored_state_ = std::move(storing_state_);
  send_stored_replies();
}

const Stamps* Voter::begin_stamp_store() {
  if (storing_versions_.stamps != stored_versions_.stamps ||
      versions_.stamps == stored_versions_.stamps) {
    return nullptr;
  }
  storing_versions_.stamps = versions_.stamps;
  storing_stamps_ = stamps_;
  return &storing_stamps_;
}

void Voter::finish_stamp_store() {
  stored_versions_.stamps = storing_versions_.stamps;
  send_stored_replies();
}

}  // namespace interlock::arbiter
