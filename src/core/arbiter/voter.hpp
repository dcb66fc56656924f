// One run of one of the three voters. Deterministic and free of I/O.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "arbiter/messages.hpp"
#include "base/time.hpp"

namespace interlock::arbiter {

// The driver's name for the sender of a request.
using ClientId = std::uint64_t;

// Messages may be lost, duplicated and reordered.
struct VoterOutput {
  std::vector<std::pair<ClientId, Reply>> replies;
  std::vector<std::pair<std::uint32_t, Request>> peer_requests;  // By voter ID.
};

// Invariants:
//   1. It answers clients only after both peers have stored its run, and it has stored their
//      states merged into its own. Neither state is of a run that the other peer knows to be
//      superseded. So it may start from an old state or from none.
//   2. Each reply names the runs that it knows, so an earlier run forms no quorum with it.
//   3. No reply has a promise, vote, fence or stamp that a crash could undo, except a refusal.
//   4. A heartbeat never waits for a store, nor a stamp for one of the state.
//   5. Without a state it answers no peer, so the loss of two states stops the cluster.
//   6. Once it has the fences of a reset, it reports no stamp from before that.
class Voter {
 public:
  static constexpr Duration kPeerRequestInterval = std::chrono::milliseconds(50);

  // `token` is random, and differs for each process.
  Voter(std::uint32_t id, std::optional<VoterState> stored_state, std::uint64_t token,
        Stamps stored_stamps = {});

  // `now` is read after the request has arrived.
  void receive_request(MonotonicTime now, ClientId client, const Request& request);
  void receive_peer_reply(std::uint32_t peer_id, const Reply& reply);
  // Call it after the methods above too.
  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const { return next_peer_request_time_; }
  VoterOutput take_output() { return std::exchange(output_, {}); }

  // Returns the state to store durably, or null. It stays valid, and no other is returned, until
  // finish_store(). A voter whose store fails must stop.
  const VoterState* begin_store();
  void finish_store();
  // The same for the stamps. The two stores may overlap.
  const Stamps* begin_stamp_store();
  void finish_stamp_store();

  bool is_voting() const { return is_stored(voting_versions_); }
  // These two are of the stored state.
  bool has_state() const { return stored_state_.has_value(); }
  std::uint64_t get_revision() const {
    return stored_state_ ? stored_state_->acceptor.record.revision : 0;
  }

 private:
  static constexpr std::uint64_t kNoVersion = UINT64_MAX;
  static constexpr std::size_t kMaxDeferredReplyCount = 1024;

  // Each change of state_ or of stamps_ raises its version.
  struct Versions {
    std::uint64_t state = 0;
    std::uint64_t stamps = 0;
  };

  struct DeferredReply {
    Versions versions;
    ClientId client;
    Reply reply;
  };

  void begin_run(std::uint64_t used_counter);
  void merge_peer_states();
  void add_fences(const std::vector<MemberId>& targets);
  void add_stamps(const Stamps& stamps);
  void discard_stamps_before_reset();
  void found_state(const Request& request);
  void answer_client(MonotonicTime now, ClientId client, const Request& request);
  void answer_from_stored_state(ClientId client, const Request& request);
  void exchange_stamps(ClientId client, const Request& request, const Stamps& stamps);
  void register_run(ClientId client, const Request& request);
  bool apply_proposal(const Request& request);
  Reply make_reply(const Request& request, const Acceptor& acceptor, bool has_record_bytes) const;
  bool is_stored(Versions versions) const {
    return versions.state <= stored_versions_.state && versions.stamps <= stored_versions_.stamps;
  }
  bool has_merged() const { return voting_versions_.state != kNoVersion; }
  void reply_after_store(ClientId client, Reply reply, Versions versions);
  void send_stored_replies();

  const std::uint32_t id_;
  Ballot run_;
  std::optional<VoterState> stored_state_;
  VoterState storing_state_;
  VoterState state_;
  Stamps storing_stamps_;
  Stamps stamps_;
  bool is_founded_;
  bool is_confirmed_ = false;
  Versions versions_;
  Versions storing_versions_;
  Versions stored_versions_;
  Versions voting_versions_{kNoVersion};  // Those that have the peers' states.
  std::array<std::optional<VoterState>, kVoterCount> peer_states_;  // Of those that stored run_.
  std::array<Slot, kMaxNodeCount> slots_;
  std::array<MonotonicTime, kMaxNodeCount> renewal_times_{};
  // Of this run's first answer. An earlier run may have accepted heartbeats until then.
  MonotonicTime first_answer_time_ = kNever;
  std::vector<DeferredReply> deferred_replies_;
  MonotonicTime next_peer_request_time_;
  VoterOutput output_;
};

}  // namespace interlock::arbiter
