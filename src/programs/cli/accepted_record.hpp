// The membership record and the fences of an accepted image.
#pragma once

#include "cli/acceptance_survey.hpp"
#include "disk/disk_image.hpp"
#include "rbd/rbd_module.hpp"

namespace interlock::cli {

// Assumed to be lost in addition to the updates that the state files and the nodes know of.
inline constexpr std::uint64_t kUnrecordedUpdateCount = 10'000;

// The operator's choice if the settings of a replaced image may be those of a restore test.
enum class SettingsSource : std::uint8_t { unspecified, backup, replaced_image };

// Edits `metadata`, which is about to be accepted. Evicts its members, as after a crash of all.
// Skips and fences the epochs that any image of the cluster may have used up to the survey or
// `highest_token`.
//
// Only the data and the recoveries that it needs come from the past. Leases, host fences, the
// protocol version and the operator's settings come from the newest known record. Where that may be
// outdated, each configured node is assumed to have a lease and an unfenced host.
// Settings that only an unrelated `previous` has need a `settings_source`.
Status end_incarnations(const ClusterConfig& config, const AcceptanceSurvey& survey,
                        std::optional<FencingToken> highest_token,
                        const disk::PreviousImage& previous, disk::ImageMetadata& metadata,
                        SettingsSource settings_source = SettingsSource::unspecified);

// Gives `record` the settings of `replaced`, whose relation to it is unknown, if `source` says so.
// Fails if `source` is unspecified and they would change `record`.
Status select_settings(const MembershipRecord& replaced, SettingsSource source,
                       MembershipRecord& record);

// Gives voters without a state the record and the fences of `metadata`.
Status found_voters(const ClusterConfig& config, const disk::ImageMetadata& metadata,
                    Duration timeout);

// Stores the settings of the record of `metadata` in a new storage, before any node stamps it.
void write_storage_settings(const disk::ImageMetadata& metadata, rbd::AreaAccess& areas);

struct VoterResetSurvey {
  AcceptanceSurvey nodes;
  FencingToken highest_token = 0;
};

// Fails unless a running node or `highest_token` bounds the issued fencing tokens.
Result<VoterResetSurvey> survey_before_voter_reset(const ClusterConfig& config,
                                                   std::optional<FencingToken> highest_token);

// Runs end_incarnations() on `metadata`, and founds the voters with the result.
Status reset_voter_states(const ClusterConfig& config, const VoterResetSurvey& survey,
                          disk::ImageMetadata& metadata, Duration timeout);

}  // namespace interlock::cli
