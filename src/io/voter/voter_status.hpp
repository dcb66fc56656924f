// An operator's access to the individual voters.
#pragma once

#include <string>
#include <vector>

#include "arbiter/messages.hpp"
#include "base/time.hpp"
#include "config/cluster_config.hpp"

namespace interlock::voter {

// A decoder ignores trailing bytes, so that later versions can add fields.
struct VoterStatus {
  std::string version;  // The release.
  bool is_voting = false;
  bool has_state = false;              // False until it has been founded or has caught up.
  std::uint64_t revision = 0;          // Of the record that it has accepted.
  std::uint8_t unreachable_peers = 0;  // Bit i stands for voter i.
  std::uint32_t client_count = 0;
  Duration store_age{};  // Of the store in progress, or zero.
  std::vector<std::string> key_identities;
};

struct SurveyedVoter {
  Address address;
  Result<VoterStatus> status = Status(StatusCode::io_error, "no answer");
};

// Asks the voters in parallel, and returns them by ID. Returns once each has answered or failed, or
// after `timeout`. Throws as LinkSet does.
std::vector<SurveyedVoter> survey_voters(const ClusterConfig& config, Duration timeout);

// As survey_voters(), but asks again for a few seconds while fewer than `voter_count` answer, since
// they may just have been started.
std::vector<SurveyedVoter> wait_for_voters(const ClusterConfig& config, std::size_t voter_count,
                                           Duration timeout);

// Repeats `request` to every reachable voter, until `voter_count` of them vote.
Status send_until_voting(const ClusterConfig& config, const arbiter::Request& request,
                         std::size_t voter_count, Duration timeout);

// Gives the voters their first state, and waits until all vote. Needs all three, and refuses one
// whose record has another revision. So it may be repeated until the first node joins.
Status found_voters(const ClusterConfig& config, arbiter::Record record,
                    std::vector<MemberId> fences, Duration timeout);

}  // namespace interlock::voter
