// The membership record and the fences of an accepted image.
#pragma once

#include "cli/acceptance_survey.hpp"
#include "disk/disk_image.hpp"

namespace interlock::cli {

// Edits `metadata`, which is about to be accepted. Evicts its members, as after a crash of all.
// Skips and fences the epochs that any image of the cluster may have used up to the survey or
// `highest_token`.
//
// Only the data and the recoveries that it needs come from the past. Leases, host fences and the
// operator's settings come from the newest known record. Where that may be outdated, each
// configured node is assumed to have a lease and an unfenced host.
Status end_incarnations(const ClusterConfig& config, const AcceptanceSurvey& survey,
                        std::optional<FencingToken> highest_token,
                        const disk::PreviousImage& previous, disk::ImageMetadata& metadata);

}  // namespace interlock::cli
