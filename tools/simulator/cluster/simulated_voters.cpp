#include "simulator/cluster/simulated_voters.hpp"

#include "protocol/codec.hpp"

namespace interlock::simulator {
namespace {

// The sender with this ID plus i is processes_[i].
constexpr arbiter::ClientId kFirstProcessId = 1 << 20;

std::string format_ballot(const arbiter::Ballot& ballot) {
  return fmt::format("{}/{:02x}", ballot.counter, ballot.token >> 56);
}

std::string format_state(const arbiter::VoterState& state) {
  const arbiter::Acceptor& acceptor = state.acceptor;
  return fmt::format("runs=[{} {} {}] promise={} accepted_ballot={} is_vote_revoked={} revision={}",
                     format_ballot(state.runs[0]), format_ballot(state.runs[1]),
                     format_ballot(state.runs[2]), format_ballot(acceptor.promise),
                     format_ballot(acceptor.accepted_ballot), acceptor.is_vote_revoked,
                     acceptor.record.revision);
}

}  // namespace

SimulatedVoters::SimulatedVoters(Scheduler& scheduler, std::uint64_t seed,
                                 const VoterOptions& options)
    : scheduler_(scheduler),
      random_(seed),
      options_(options),
      checker_(options.max_clock_drift_ppm) {
  for (VoterId id = 0; id < arbiter::kVoterCount; ++id) {
    start_process(id, VoterDisk::old);
  }
}

SimulatedVoters::Client& SimulatedVoters::get_client(ClientId id) {
  std::shared_ptr<Client>& client = clients_[id];
  if (!client) {
    client = std::make_shared<Client>(Client{{options_.read_timeout, random_.draw_bits()}});
  }
  return *client;
}

void SimulatedVoters::submit_request(ClientId client_id, const ControlRequest& request,
                                     ReplyHandler handle_reply) {
  Client& client = get_client(client_id);
  ControlRequest numbered_request = request;
  numbered_request.id = ++client.request_count;
  client.reply_handlers[numbered_request.id] =
      [this, submission = checker_.record_request(scheduler_.get_time(), request),
       deliver_reply = std::move(handle_reply)](ControlReply reply) {
        checker_.check_reply(scheduler_.get_time(), submission, reply);
        reply.id = submission.request.id;
        deliver_reply(std::move(reply));
      };
  client.protocol.submit_request(read_client_clock(), std::move(numbered_request));
  collect_client_output(client_id);
}

void SimulatedVoters::exchange_stamps(ClientId client_id, MemberId issuer,
                                      arbiter::StampExchange exchange, ReplyHandler handle_reply) {
  Client& client = get_client(client_id);
  client.reply_handlers[++client.request_count] = std::move(handle_reply);
  client.protocol.exchange_stamps(
      read_client_clock(), {.id = client.request_count, .issuer = issuer}, std::move(exchange));
  collect_client_output(client_id);
}

void SimulatedVoters::send_operator_request(VoterId id, const arbiter::Request& request) {
  deliver_request(id, 0, request);
}

void SimulatedVoters::kill_voter(VoterId id) {
  INTERLOCK_TRACE(scheduler_, "voter {} is killed", id);
  hosts_[id].process->voter.reset();
}

void SimulatedVoters::start_voter(VoterId id, VoterDisk disk) {
  kill_voter(id);
  start_process(id, disk);
}

void SimulatedVoters::clone_voter(VoterId id, VoterDisk disk, Duration duration,
                                  bool is_previous_notified) {
  const ProcessPointer previous = hosts_[id].previous_process = hosts_[id].process;
  previous->is_notified = is_previous_notified;
  scheduler_.schedule_after(duration, [previous] { previous->voter.reset(); });
  start_process(id, disk);
}

void SimulatedVoters::start_process(VoterId id, VoterDisk disk) {
  INTERLOCK_TRACE(scheduler_, "voter {} starts, disk={}", id, static_cast<int>(disk));
  Host& host = hosts_[id];
  const ProcessPointer process = processes_.emplace_back(std::make_shared<Process>());
  process->id = id;
  process->clock_offset = random_.draw_duration(0s, 1000s);
  process->clock_drift_ppm =
      random_.draw_integer(-options_.max_clock_drift_ppm, options_.max_clock_drift_ppm);
  if (disk == VoterDisk::current) {
    process->files = host.process->files;
  } else if (disk == VoterDisk::old) {
    process->files = random_.draw_element(host.old_files);
  }
  process->voter.emplace(id, process->files.state, random_.draw_bits(), process->files.stamps);
  host.process = process;
  collect_voter_output(process);
}

void SimulatedVoters::set_paused(VoterId id, bool is_paused) {
  INTERLOCK_TRACE(scheduler_, "voter {} has is_paused={}", id, is_paused);
  const ProcessPointer process = hosts_[id].process;
  process->is_paused = is_paused;
  for (auto& input : std::exchange(process->paused_inputs, {})) {
    deliver_input(process, std::move(input));
  }
}

bool SimulatedVoters::is_voting(VoterId id) const {
  const Process& process = *hosts_[id].process;
  return process.voter && !process.is_paused && process.voter->is_voting();
}

void SimulatedVoters::send_message(const std::function<void()>& deliver) {
  for (int count = random_.draw_chance(options_.duplicate_percent) ? 2 : 1; count != 0; --count) {
    if (!random_.draw_chance(options_.loss_percent)) {
      const bool is_late = random_.draw_chance(options_.late_percent);
      scheduler_.schedule_after(
          random_.draw_duration(options_.min_delay,
                                is_late ? options_.max_late_delay : options_.max_delay),
          deliver);
    }
  }
}

void SimulatedVoters::deliver_request(VoterId id, ClientId sender,
                                      const arbiter::Request& request) {
  const ProcessPointer& previous = hosts_[id].previous_process;
  const bool reaches_previous =
      previous && previous->voter && random_.draw_chance(50) &&
      (previous->is_notified || request.operation != arbiter::Operation::announce_run);
  const ProcessPointer process = reaches_previous ? previous : hosts_[id].process;
  deliver_input(process, [this, &clock = *process, sender, request](arbiter::Voter& voter) {
    voter.receive_request(read_clock(clock), sender, request);
  });
}

void SimulatedVoters::deliver_input(const ProcessPointer& process,
                                    std::function<void(arbiter::Voter&)> input) {
  if (process->voter && process->is_paused) {
    process->paused_inputs.push_back(std::move(input));
  } else if (process->voter) {
    input(*process->voter);
    collect_voter_output(process);
  }
}

void SimulatedVoters::collect_voter_output(const ProcessPointer& process) {
  arbiter::Voter& voter = process->voter.value();
  voter.run_timers(read_clock(*process));
  const arbiter::VoterOutput output = voter.take_output();
  for (const auto& [receiver, reply] : output.replies) {
    send_reply(process->id, receiver, reply);
  }
  for (const auto& [peer, request] : output.peer_requests) {
    if (peer_cut_counts_[process->id][peer] == 0) {
      const ClientId sender =
          kFirstProcessId + (std::ranges::find(processes_, process) - processes_.begin());
      send_message([this, id = peer, sender, bytes = encode(request)] {
        deliver_request(id, sender, arbiter::decode_request(bytes));
      });
    }
  }
  if (const arbiter::VoterState* state = voter.begin_store()) {
    store_state(process, *state);
  }
  if (const arbiter::Stamps* stamps = voter.begin_stamp_store()) {
    run_store(
        process, [copy = *stamps](StoredFiles& files) { files.stamps = copy; },
        &arbiter::Voter::finish_stamp_store);
  }
  // The voter's deadline moves to an earlier time only within a call.
  if (!std::exchange(process->has_timer, true)) {
    scheduler_.schedule_after(voter.get_next_deadline() - read_clock(*process) + 1ms,
                              [this, process] {
                                process->has_timer = false;
                                deliver_input(process, [](arbiter::Voter&) {});
                              });
  }
}

void SimulatedVoters::store_state(const ProcessPointer& process, const arbiter::VoterState& state) {
  INTERLOCK_TRACE(scheduler_, "voter {} stores {}", process->id, format_state(state));
  const auto write_state = [bytes = encode(state)](StoredFiles& files) {
    files.state = arbiter::decode_voter_state(bytes);
  };
  run_store(process, write_state, &arbiter::Voter::finish_store);
}

void SimulatedVoters::run_store(const ProcessPointer& process,
                                const std::function<void(StoredFiles&)>& write_file,
                                const std::function<void(arbiter::Voter&)>& finish_store) {
  const Duration duration = random_.draw_duration({}, options_.max_store_duration);
  scheduler_.schedule_after(random_.draw_duration({}, duration), [this, process, write_file] {
    if (process->voter) {
      write_file(process->files);
      hosts_[process->id].old_files.push_back(process->files);
    }
  });
  scheduler_.schedule_after(
      duration, [this, process, finish_store] { deliver_input(process, finish_store); });
}

void SimulatedVoters::send_reply(VoterId id, ClientId receiver, const arbiter::Reply& reply) {
  if (receiver >= kFirstProcessId) {
    const ProcessPointer process = processes_[receiver - kFirstProcessId];
    if (peer_cut_counts_[id][process->id] == 0) {
      send_message([this, id, process, bytes = encode(reply)] {
        deliver_input(process, [id, bytes](arbiter::Voter& voter) {
          voter.receive_peer_reply(id, arbiter::decode_reply(bytes));
        });
      });
    }
  } else if (client_cut_counts_[{receiver, id}] == 0 && !random_.draw_chance(reply_loss_percent_)) {
    send_message([this, id, receiver, bytes = encode(reply)] {
      if (const auto client = clients_.find(receiver); client != clients_.end()) {
        client->second->protocol.receive_reply(read_client_clock(), id,
                                               arbiter::decode_reply(bytes));
        collect_client_output(receiver);
      }
    });
  }
}

void SimulatedVoters::collect_client_output(ClientId id) {
  const std::shared_ptr<Client> client = clients_.at(id);  // A handler may stop it.
  arbiter::ClientOutput output = client->protocol.take_output();
  for (const arbiter::Request& request : output.requests) {
    for (VoterId voter_id = 0; voter_id < arbiter::kVoterCount; ++voter_id) {
      if (client_cut_counts_[{id, voter_id}] == 0) {
        send_message([this, voter_id, id, bytes = encode(request)] {
          deliver_request(voter_id, id, arbiter::decode_request(bytes));
        });
      }
    }
  }
  if (const TrueTime time = client->protocol.get_next_deadline().time_since_epoch();
      time < client->timer_time) {
    client->timer_time = time;
    scheduler_.schedule_after(time - scheduler_.get_time(), [this, id, time] {
      const auto entry = clients_.find(id);
      if (entry != clients_.end() && entry->second->timer_time == time) {
        entry->second->timer_time = kEndOfTime;
        entry->second->protocol.run_timers(read_client_clock());
        collect_client_output(id);
      }
    });
  }
  for (ControlReply& reply : output.replies) {
    const ReplyHandler handle_reply = std::move(client->reply_handlers.at(reply.id));
    client->reply_handlers.erase(reply.id);
    if (!reply.bytes.empty()) {
      INTERLOCK_TRACE(scheduler_, "client {} gets outcome={} revision={}", id,
                      static_cast<int>(reply.outcome), reply.revision);
    }
    handle_reply(std::move(reply));
  }
}

MonotonicTime SimulatedVoters::read_clock(const Process& process) const {
  const TrueTime time = scheduler_.get_time();
  return MonotonicTime(process.clock_offset + time + time * process.clock_drift_ppm / 1'000'000);
}

}  // namespace interlock::simulator
