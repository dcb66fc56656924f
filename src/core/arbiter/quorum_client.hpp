// Runs the control operations on a majority of the voters. Deterministic and free of I/O.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <random>
#include <utility>

#include "arbiter/messages.hpp"
#include "base/time.hpp"

namespace interlock::arbiter {

struct ClientOutput {
  std::vector<Request> requests;  // Each is for every voter, and may be lost.
  std::vector<ControlReply> replies;
};

struct StampExchange {
  Stamps stamps;
  std::vector<MemberId> fences;  // Of committed departures.
};

// An operation is a sequence of rounds. A round ends at its first quorum: two replies of which
// neither names a later run of the other's voter. So no operation waits for the third voter.
//
// The record is one CASPaxos register. A swap first reads it, so only those that can succeed
// compete for a ballot. An incarnation uses one client, which numbers its heartbeats.
class QuorumClient {
 public:
  static constexpr Duration kResendInterval = std::chrono::milliseconds(50);
  // The limit of an operation that has to wait for the voters' disks.
  static constexpr Duration kStoreTimeout = std::chrono::seconds(10);
  // Of heartbeat operations, and of the others.
  static constexpr std::size_t kMaxOperationCount = 256;

  // An operation is `unavailable` once a round that needs no store has lasted `read_timeout`.
  // `random_seed` differs for each client.
  QuorumClient(Duration read_timeout, std::uint64_t random_seed);

  // Each request gets one reply.
  void submit_request(MonotonicTime now, ControlRequest request);
  // Stores `exchange` durably. The reply's bytes encode the quorum's Stamps, which include each one
  // that was confirmed before. Only the ID and the issuer of `request` count.
  void exchange_stamps(MonotonicTime now, ControlRequest request, StampExchange exchange);
  void receive_reply(MonotonicTime now, std::uint32_t voter_id, Reply reply);
  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const;
  // Rises when two voters have restarted between two quorums, so that both may have been reverted.
  // Each pending operation then ends as `unavailable`.
  std::uint64_t get_restart_count() const { return restart_count_; }
  ClientOutput take_output() { return std::exchange(output_, {}); }

 private:
  struct PendingOperation {
    ControlRequest request;
    bool has_proposed = false;  // A voter may have accepted its new record.
    std::uint64_t swap_token = 0;
    std::uint32_t conflict_count = 0;
    MonotonicTime deadline;
    MonotonicTime round_start_time;
    MonotonicTime round_deadline;
    MonotonicTime send_time;  // Of the next copy of `round`.
    Request round;
    std::array<std::optional<Reply>, kVoterCount> replies;
  };
  using Operations = std::map<std::uint64_t, PendingOperation>;  // By the ID of the round.

  struct Quorum {
    const Acceptor& newer;
    // Both have voted for one ballot, so its record is committed.
    bool is_unanimous;
    Duration renewal_age;  // The lower of the two.
    const Stamps& stamps;
  };

  void start_round(MonotonicTime now, PendingOperation operation, Request round,
                   Duration delay = {});
  void start_prepare(MonotonicTime now, PendingOperation operation);
  void retry_after_conflict(MonotonicTime now, PendingOperation operation);
  // Returns false if it has ended the operations.
  bool observe_runs(const VoterState& first, const VoterState& second);
  void finish_round(MonotonicTime now, PendingOperation operation, const Quorum& quorum);
  void finish_heartbeat_read(const PendingOperation& operation, const Quorum& quorum);
  void use_committed_record(MonotonicTime now, PendingOperation operation, const Record& record);
  void complete_operation(const PendingOperation& operation, ControlReply reply);

  const Duration read_timeout_;
  std::mt19937_64 random_;
  Operations operations_;
  std::uint64_t last_round_id_ = 0;
  std::uint64_t highest_ballot_counter_ = 0;
  MonotonicTime backoff_end_time_;         // No operation prepares a ballot before it.
  std::array<Slot, kMaxNodeCount> slots_;  // The newest that any voter has returned.
  std::optional<std::array<Ballot, kVoterCount>> runs_;  // Of the latest quorum.
  std::uint64_t restart_count_ = 0;
  ClientOutput output_;
};

}  // namespace interlock::arbiter
