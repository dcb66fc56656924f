// The voters and their clients alone, with lost, duplicated and late messages. Voters restart, also
// all at once. At most one at a time has lost state. ArbiterChecker sees every reply.
#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "protocol/codec.hpp"
#include "simulator/cluster/simulated_voters.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kRunDuration = 3s;
constexpr arbiter::ClientId kProposerCount = 3;
constexpr arbiter::ClientId kVictimClient = 3;
constexpr arbiter::ClientId kFencerClient = 4;
constexpr arbiter::ClientId kClientCount = 5;

VoterOptions draw_voter_options(Random& random) {
  return {.min_delay = 10us,
          .max_delay = 2ms,
          .loss_percent = random.draw_choice({0U, 2U, 10U, 20U}),
          .duplicate_percent = random.draw_choice({0U, 5U}),
          .late_percent = random.draw_choice({5U, 20U, 30U}),
          .max_late_delay = random.draw_choice<Duration>({20ms, 100ms}),
          .max_store_duration = random.draw_choice<Duration>({100us, 2ms, 20ms}),
          .read_timeout = 200ms,
          .max_clock_drift_ppm = random.draw_choice({0, 10'000})};
}

struct ArbiterCounts {
  std::uint64_t swap_count = 0;
  std::uint64_t renewal_count = 0;
  std::uint64_t shortened_wait_count = 0;
  std::uint64_t uncommitted_revision_count = 0;
  std::uint64_t state_loss_count = 0;
  std::uint64_t stamp_count = 0;
};

// A record is the list of all swaps so far, so each one must extend every earlier one.
class ArbiterRun {
 public:
  ArbiterRun(std::uint64_t seed, ArbiterCounts& counts)
      : random_(seed),
        counts_(counts),
        voters_(scheduler_, random_.draw_bits(), draw_voter_options(random_)) {}

  void start_stamps() {
    repeat_action(random_.draw_choice<Duration>({20ms, 500ms}), [this] { write_stamp(); });
    repeat_action(30ms, [this] { read_stamps(); });
  }

  void run_scenario(bool is_traced) {
    if (is_traced) {
      scheduler_.enable_trace();
    }
    repeat_action(random_.draw_choice<Duration>({40ms, 150ms, 400ms}),
                  [this] { restart_voters(); });
    repeat_action(random_.draw_choice<Duration>({60ms, 1s}), [this] { cut_link(); });
    repeat_action(15ms, [this] { renew_lease(); });
    repeat_action(200ms, [this] { fence_victim(); });
    for (arbiter::ClientId client = 0; client < kProposerCount; ++client) {
      repeat_action(random_.draw_choice<Duration>({15ms, 60ms}),
                    [this, client] { access_record(client); });
      repeat_action(400ms, [this, client] { restart_client(client); });
    }
    scheduler_.run_for(kRunDuration);
    verify_liveness();
    counts_.swap_count += longest_record_.size() / kSwapSize;
  }

 private:
  static constexpr std::size_t kSwapSize = 5;

  void repeat_action(Duration max_interval, const std::function<void()>& action) {
    scheduler_.schedule_after(random_.draw_duration({}, max_interval), [=, this] {
      if (scheduler_.get_time() < kRunDuration) {
        action();
        repeat_action(max_interval, action);
      }
    });
  }

  void restart_voters() {
    if (damaged_id_ && !has_competing_clone_ && voters_.is_voting(*damaged_id_)) {
      damaged_id_.reset();
      ++counts_.state_loss_count;
    }
    const VoterId id = random_.draw_index(arbiter::kVoterCount);
    const VoterDisk disk = random_.draw_choice({VoterDisk::old, VoterDisk::empty});
    if (random_.draw_chance(5)) {
      for (VoterId other_id = 0; other_id < arbiter::kVoterCount; ++other_id) {
        voters_.start_voter(other_id, VoterDisk::current);
      }
    } else if (damaged_id_.value_or(id) != id || random_.draw_chance(30)) {
      voters_.start_voter(id, VoterDisk::current);
    } else if (damaged_id_ || !voters_.is_voting(id) || random_.draw_chance(60)) {
      damaged_id_ = id;
      voters_.start_voter(id, disk);
    } else {
      damaged_id_ = id;
      clone_voter(id, disk);
    }
  }

  // Two processes that supersede each other both have old states, until one is left and restarts.
  void clone_voter(VoterId id, VoterDisk disk) {
    const Duration duration = random_.draw_duration({}, 800ms);
    has_competing_clone_ = random_.draw_chance(25);
    voters_.clone_voter(id, disk, duration, has_competing_clone_);
    if (has_competing_clone_) {
      scheduler_.schedule_after(duration, [this, id] {
        voters_.start_voter(id, VoterDisk::current);
        has_competing_clone_ = false;
      });
    }
  }

  void cut_link() {
    const arbiter::ClientId client = random_.draw_index(kClientCount);
    const VoterId id = random_.draw_index(arbiter::kVoterCount);
    voters_.cut_client_link(client, id, 1);
    scheduler_.schedule_after(random_.draw_duration({}, 300ms),
                              [=, this] { voters_.cut_client_link(client, id, -1); });
  }

  void restart_client(arbiter::ClientId client) {
    voters_.stop_client(client);
    is_busy_[client] = false;
  }

  void renew_lease() {
    voters_.submit_request(kVictimClient,
                           {.operation = ControlOperation::write_heartbeat, .issuer = victim_},
                           [this](const ControlReply& reply) {
                             counts_.renewal_count += reply.outcome == ControlOutcome::ok ? 1 : 0;
                           });
  }

  void fence_victim() {
    voters_.submit_request(
        kFencerClient, {.operation = ControlOperation::fence, .target = victim_},
        [this, target = victim_](const ControlReply& reply) {
          if (reply.outcome == ControlOutcome::ok) {
            fenced_victim_ = std::max(fenced_victim_, target);
            counts_.shortened_wait_count += reply.renewal_age > 10ms ? 1 : 0;
            scheduler_.schedule_after(random_.draw_duration({}, 150ms), [=, this] {
              victim_ = std::max(victim_, make_member_id(1, get_incarnation_number(target) + 1));
            });
          }
        });
  }

  // A read that has carried the writer's fence must have returned each stamp that is confirmed.
  void write_stamp() {
    const arbiter::Stamp stamp{victim_, ++written_stamp_count_};
    voters_.exchange_stamps(
        kVictimClient, victim_, {{stamp}}, [=, this](const ControlReply& reply) {
          if (reply.outcome != ControlOutcome::ok) {
            return;
          }
          if (const auto final_stamp = final_stamps_.find(stamp.writer);
              final_stamp != final_stamps_.end() && stamp.is_newer_than(final_stamp->second)) {
            throw Violation("arbiter", "stamp count={} is confirmed after a final read",
                            stamp.count);
          }
          arbiter::merge_stamps(confirmed_stamps_, {stamp});
          ++counts_.stamp_count;
        });
  }

  void read_stamps() {
    voters_.exchange_stamps(
        kFencerClient, MemberId::none, {.fences = {fenced_victim_}},
        [this, required = confirmed_stamps_, fence = fenced_victim_](const ControlReply& reply) {
          if (reply.outcome != ControlOutcome::ok) {
            return;
          }
          const auto stamps = decode<arbiter::Stamps>(reply.bytes);
          if (const auto missing = arbiter::find_missing_stamp(required, stamps)) {
            throw Violation("arbiter", "a read lacks the confirmed stamp count={}", missing->count);
          }
          final_stamps_.emplace(fence, arbiter::find_stamp(stamps, get_node(fence)));
        });
  }

  void access_record(arbiter::ClientId client) {
    if (std::exchange(is_busy_[client], true)) {
      return;
    }
    ControlRequest request{.operation = random_.draw_choice(
                               {ControlOperation::read_record, ControlOperation::read_heartbeats,
                                ControlOperation::swap_record, ControlOperation::swap_record}),
                           .revision = longest_record_.size() / kSwapSize,
                           .bytes = fmt::format("{}{:05}", longest_record_, ++proposal_count_)};
    voters_.submit_request(client, request, [=, this](const ControlReply& reply) {
      is_busy_[client] = false;
      counts_.uncommitted_revision_count += reply.is_revision_committed ? 0 : 1;
      if (reply.outcome == ControlOutcome::mismatch) {
        refused_records_.insert(request.bytes);
      }
      if (reply.outcome != ControlOutcome::unavailable) {
        check_history(reply.bytes);
      }
    });
  }

  void check_history(const std::string& record) {
    if (!record.starts_with(longest_record_) && !longest_record_.starts_with(record)) {
      throw Violation("arbiter", "record={} diverges from record={}", record, longest_record_);
    }
    longest_record_ = std::max(longest_record_, record);
    for (const std::string& refused_record : refused_records_) {
      if (longest_record_.starts_with(refused_record)) {
        throw Violation("arbiter", "record={} was stored, but got `mismatch`", refused_record);
      }
    }
  }

  void verify_liveness() {
    voters_.get_options() = {};
    scheduler_.run_for(2s);
    const std::size_t size = longest_record_.size();
    repeat_swaps();
    if (!scheduler_.run_until(
            [&] { return voters_.are_all_voting() && longest_record_.size() > size; }, 1s)) {
      throw Violation("liveness", "no swap succeeds, or a voter does not vote");
    }
  }

  void repeat_swaps() {
    access_record(0);
    scheduler_.schedule_after(10ms, [this] { repeat_swaps(); });
  }

  Scheduler scheduler_;
  Random random_;
  ArbiterCounts& counts_;
  SimulatedVoters voters_;
  std::optional<VoterId> damaged_id_;
  bool has_competing_clone_ = false;
  MemberId victim_ = make_member_id(1, 1);
  MemberId fenced_victim_ = MemberId::none;
  std::uint64_t written_stamp_count_ = 0;
  arbiter::Stamps confirmed_stamps_;
  std::map<MemberId, arbiter::Stamp> final_stamps_;  // By the fence of the read.
  std::array<bool, kProposerCount> is_busy_{};
  std::uint32_t proposal_count_ = 0;
  std::string longest_record_;
  std::set<std::string> refused_records_;
};

std::uint64_t read_seed_variable(const char* name, std::uint64_t default_value) {
  const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(ArbiterRandomTest, KeepsContractThroughFaults) {
  const std::uint64_t first_seed = read_seed_variable("INTERLOCK_ARBITER_SEED", 0);
  const std::uint64_t seed_count =
      read_seed_variable("INTERLOCK_ARBITER_SEED_COUNT", INTERLOCK_ARBITER_SEED_COUNT);
  ArbiterCounts counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    EXPECT_NO_THROW(ArbiterRun(seed, counts).run_scenario(/*is_traced=*/seed_count == 1))
        << "seed=" << seed;
  }
  fmt::print("swaps={} renewals={} shortened_waits={} uncommitted_revisions={} state_losses={}\n",
             counts.swap_count, counts.renewal_count, counts.shortened_wait_count,
             counts.uncommitted_revision_count, counts.state_loss_count);
  EXPECT_GT(std::min({counts.swap_count, counts.renewal_count, counts.shortened_wait_count,
                      counts.uncommitted_revision_count, counts.state_loss_count}),
            seed_count);
}

TEST(ArbiterRandomTest, KeepsStampsThroughFaults) {
  const std::uint64_t first_seed = read_seed_variable("INTERLOCK_ARBITER_SEED", 0);
  const std::uint64_t seed_count =
      read_seed_variable("INTERLOCK_ARBITER_SEED_COUNT", INTERLOCK_ARBITER_SEED_COUNT / 2);
  ArbiterCounts counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    ArbiterRun run(seed, counts);
    run.start_stamps();
    EXPECT_NO_THROW(run.run_scenario(/*is_traced=*/seed_count == 1)) << "seed=" << seed;
  }
  EXPECT_GT(counts.stamp_count, seed_count);
}

}  // namespace
}  // namespace interlock::simulator
