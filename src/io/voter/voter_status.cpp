#include "voter/voter_status.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "protocol/codec.hpp"
#include "voter/link_set.hpp"

namespace interlock::voter {
namespace {

constexpr Duration kStatusPollInterval = std::chrono::milliseconds(10);
constexpr Duration kVoterStartTimeout = std::chrono::seconds(3);

// Sends `request`, if any, before the query.
std::vector<SurveyedVoter> query_voters(ClusterConfig config, Duration timeout,
                                        const arbiter::Request* request) {
  using namespace std::chrono_literals;
  std::vector<SurveyedVoter> voters;
  voters.reserve(kVoterCount);
  for (const VoterConfig& voter : config.voters) {
    voters.push_back({voter.address, Status(StatusCode::timeout,
                                            fmt::format("no answer within {} ms", timeout / 1ms))});
  }
  config.timing.suspicion_timeout = std::max(config.timing.suspicion_timeout, timeout);
  LinkSet links(config, [&](std::uint32_t id, const Frame& frame) {
    if (frame.type == FrameType::hello) {
      if (request != nullptr) {
        links.get_link(id).write_frame(FrameType::message, encode(*request));
      }
      links.get_link(id).write_frame(FrameType::status, {});
    } else if (frame.type == FrameType::status) {
      VoterStatus status;
      Decoder(frame.body).read(status);
      voters[id].status = std::move(status);
    }
  });
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  for (bool is_waiting = true; is_waiting && std::chrono::steady_clock::now() < deadline;) {
    links.run_iteration(deadline);
    is_waiting = false;
    for (std::uint32_t id = 0; id < kVoterCount; ++id) {
      const VoterLink& link = links.get_link(id);
      if (!voters[id].status.is_ok() && !link.get_failure().is_ok()) {
        voters[id].status = link.get_failure();
      }
      is_waiting |= !voters[id].status.is_ok() && !link.has_tried_all_addresses();
    }
  }
  return voters;
}

}  // namespace

std::vector<SurveyedVoter> survey_voters(const ClusterConfig& config, Duration timeout) {
  return query_voters(config, timeout, nullptr);
}

std::vector<SurveyedVoter> wait_for_voters(const ClusterConfig& config, std::size_t voter_count,
                                           Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kVoterStartTimeout;
  while (true) {
    std::vector<SurveyedVoter> voters = survey_voters(config, timeout);
    const auto count = std::ranges::count_if(
        voters, [](const SurveyedVoter& voter) { return voter.status.is_ok(); });
    if (std::cmp_greater_equal(count, voter_count) ||
        std::chrono::steady_clock::now() >= deadline) {
      return voters;
    }
    std::this_thread::sleep_for(kStatusPollInterval);
  }
}

Status send_until_voting(const ClusterConfig& config, const arbiter::Request& request,
                         std::size_t voter_count, Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  do {
    const auto count = std::ranges::count_if(
        query_voters(config, std::min<Duration>(timeout, std::chrono::seconds(1)), &request),
        [](const SurveyedVoter& voter) { return voter.status.is_ok() && voter.status->is_voting; });
    if (std::cmp_greater_equal(count, voter_count)) {
      return {};
    }
    std::this_thread::sleep_for(kStatusPollInterval);
  } while (std::chrono::steady_clock::now() < deadline);
  return {StatusCode::timeout,
          fmt::format("fewer than {} voters vote; `interlock status` shows why", voter_count)};
}

Status found_voters(const ClusterConfig& config, arbiter::Record record,
                    std::vector<MemberId> fences, Duration timeout) {
  const std::vector<SurveyedVoter> voters = wait_for_voters(config, kVoterCount, timeout);
  for (std::size_t id = 0; id < voters.size(); ++id) {
    const Result<VoterStatus>& status = voters[id].status;
    if (!status.is_ok()) {
      return {StatusCode::io_error,
              fmt::format("all voters must run, but voter {} at {} is unreachable: {}", id,
                          format_address(voters[id].address), status.get_status().get_message())};
    }
    if (status->has_state && status->revision != record.revision) {
      return {StatusCode::invalid_argument,
              fmt::format("voter {} has a membership record already, of revision {}", id,
                          status->revision)};
    }
  }
  const std::uint32_t epoch = arbiter::find_reset_epoch(fences);
  return send_until_voting(config,
                           {.operation = arbiter::Operation::found,
                            .ballot = {arbiter::get_founding_counter(epoch), generate_token()},
                            .record = std::move(record),
                            .fences = std::move(fences)},
                           kVoterCount, timeout);
}

}  // namespace interlock::voter
