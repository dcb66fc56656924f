// Real voters and quorum clients, with simulated messages, stores and clocks.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "arbiter/quorum_client.hpp"
#include "arbiter/voter.hpp"
#include "simulator/checks/arbiter_checker.hpp"
#include "simulator/cluster/random.hpp"

namespace interlock::simulator {

using VoterId = std::uint32_t;

struct VoterOptions {
  // Of each message.
  Duration min_delay = 50us;
  Duration max_delay = 300us;
  std::uint32_t loss_percent = 0;
  std::uint32_t duplicate_percent = 0;
  std::uint32_t late_percent = 0;  // These take up to max_late_delay.
  Duration max_late_delay{};

  Duration max_store_duration = 1ms;
  Duration read_timeout = 500ms;
  std::int64_t max_clock_drift_ppm = 0;
};

enum class VoterDisk : std::uint8_t {
  current,
  old,  // Any state that this voter has ever stored.
  empty,
};

// The three voters start with an empty record. An ArbiterChecker sees every reply, so the scheduler
// may throw Violation. It must not run after this object is destroyed. Not thread-safe.
class SimulatedVoters {
 public:
  using ClientId = arbiter::ClientId;
  using ReplyHandler = std::function<void(ControlReply)>;

  SimulatedVoters(Scheduler& scheduler, std::uint64_t seed, const VoterOptions& options);

  // The first request starts the client. `handle_reply` runs once, unless the client is stopped.
  void submit_request(ClientId client, const ControlRequest& request, ReplyHandler handle_reply);
  // The same for QuorumClient::exchange_stamps(), whose replies the caller checks.
  void exchange_stamps(ClientId client, MemberId issuer, arbiter::StampExchange exchange,
                       ReplyHandler handle_reply);
  void stop_client(ClientId client) { clients_.erase(client); }
  void send_operator_request(VoterId id, const arbiter::Request& request);

  // An unfinished store may or may not have taken effect.
  void kill_voter(VoterId id);
  // Kills the voter first, if it runs.
  void start_voter(VoterId id, VoterDisk disk);
  // The same, but the previous process gets a random share of the requests for `duration`. It gets
  // those that tell it of its successor only with `is_previous_notified`.
  void clone_voter(VoterId id, VoterDisk disk, Duration duration, bool is_previous_notified);
  // The input of a paused voter waits.
  void set_paused(VoterId id, bool is_paused);

  // Each adds `change` to a count. A link loses every message while its count is positive.
  void cut_client_link(ClientId client, VoterId id, int change) {
    client_cut_counts_[{client, id}] += change;
  }
  void cut_peer_link(VoterId first, VoterId second, int change) {
    peer_cut_counts_[first][second] += change;
    peer_cut_counts_[second][first] += change;
  }
  void add_reply_loss(int percent) { reply_loss_percent_ += percent; }
  VoterOptions& get_options() { return options_; }

  // Of the newest process.
  bool is_voting(VoterId id) const;
  bool are_all_voting() const { return is_voting(0) && is_voting(1) && is_voting(2); }

 private:
  struct StoredFiles {
    std::optional<arbiter::VoterState> state;
    arbiter::Stamps stamps;
  };

  struct Process {
    VoterId id = 0;
    std::optional<arbiter::Voter> voter;  // Empty once it is killed.
    StoredFiles files;
    Duration clock_offset{};
    std::int64_t clock_drift_ppm = 0;
    bool is_notified = true;
    bool is_paused = false;
    std::vector<std::function<void(arbiter::Voter&)>> paused_inputs;
    bool has_timer = false;
  };
  using ProcessPointer = std::shared_ptr<Process>;

  struct Host {
    ProcessPointer process;
    ProcessPointer previous_process;
    std::vector<StoredFiles> old_files{{arbiter::VoterState()}};
  };

  struct Client {
    arbiter::QuorumClient protocol;
    std::map<std::uint64_t, ReplyHandler> reply_handlers;
    std::uint64_t request_count = 0;
    TrueTime timer_time = kEndOfTime;
  };

  Client& get_client(ClientId id);
  void start_process(VoterId id, VoterDisk disk);
  void send_message(const std::function<void()>& deliver);
  void deliver_request(VoterId id, ClientId sender, const arbiter::Request& request);
  void deliver_input(const ProcessPointer& process, std::function<void(arbiter::Voter&)> input);
  void collect_voter_output(const ProcessPointer& process);
  void store_state(const ProcessPointer& process, const arbiter::VoterState& state);
  void run_store(const ProcessPointer& process, const std::function<void(StoredFiles&)>& write_file,
                 const std::function<void(arbiter::Voter&)>& finish_store);
  void send_reply(VoterId id, ClientId receiver, const arbiter::Reply& reply);
  void collect_client_output(ClientId id);
  MonotonicTime read_clock(const Process& process) const;
  MonotonicTime read_client_clock() const { return MonotonicTime(scheduler_.get_time()); }

  Scheduler& scheduler_;
  Random random_;
  VoterOptions options_;
  ArbiterChecker checker_;
  std::array<Host, arbiter::kVoterCount> hosts_;
  std::vector<ProcessPointer> processes_;  // All that were started.
  std::map<ClientId, std::shared_ptr<Client>> clients_;
  std::map<std::pair<ClientId, VoterId>, int> client_cut_counts_;
  std::array<std::array<int, arbiter::kVoterCount>, arbiter::kVoterCount> peer_cut_counts_{};
  int reply_loss_percent_ = 0;
};

}  // namespace interlock::simulator
