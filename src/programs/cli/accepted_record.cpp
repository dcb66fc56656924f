#include "cli/accepted_record.hpp"

#include <fmt/core.h>

#include "backends/storage_settings.hpp"
#include "base/status_macros.hpp"
#include "config/agent_options.hpp"
#include "membership/host_fence.hpp"
#include "membership/lockspace_changes.hpp"
#include "membership/record_changes.hpp"
#include "protocol/codec.hpp"
#include "protocol/fencing_clock.hpp"
#include "voter/voter_status.hpp"

namespace interlock::cli {
namespace {

MembershipRecord decode_image_record(const ClusterConfig& config, const disk::Record& record) {
  return record.revision != 0
             ? decode_record(record.bytes)
             : MembershipRecord{.cluster_id = config.cluster_id, .timing = config.timing};
}

// Returns whether `image` is the image `image_id`, or has replaced it in place. Revisions and
// sequences of other images, such as a staging cluster's, are not comparable with those of `image`.
bool continues_image(const disk::ImageMetadata& image, std::uint64_t image_id) {
  return image_id != 0 &&
         (image.image_id == image_id || std::ranges::count(image.history.finished_runs, image_id,
                                                           &disk::ImagePosition::image_id) != 0);
}

// Returns whether `previous` is the image that the cluster has last used, with its latest update.
// State files alone do not prove that, since all of them may be a staging cluster's.
bool is_current_image(const AcceptanceSurvey& survey, const disk::ImageMetadata& previous,
                      const disk::ImageMetadata& accepted) {
  const auto is_continued = std::bind_front(continues_image, std::cref(previous));
  return !previous.is_migrated && is_continued(survey.service_image_id) &&
         previous.sequence >= survey.highest_sequence &&
         std::ranges::all_of(survey.node_image_ids, is_continued) &&
         (survey.has_reported_position || is_continued(accepted.image_id));
}

// Returns whether the image `image_id` is known to be of the cluster that has written `accepted`,
// or of the running one, and so not of a staging cluster. An empty image has no history to compare,
// so the state files then count only if their sequences exclude an earlier acceptance.
bool is_own_image(const AcceptanceSurvey& survey, const disk::ImageMetadata& previous,
                  const disk::ImageMetadata& accepted, std::uint64_t image_id) {
  const auto is_related = [&](std::uint64_t other_id) {
    return other_id == image_id ||
           (continues_image(previous, image_id) && continues_image(previous, other_id));
  };
  return (accepted.record.revision == 0 && survey.used_image_ids.empty() &&
          survey.highest_sequence < kUnrecordedUpdateCount) ||
         continues_image(accepted, image_id) || is_related(accepted.image_id) ||
         std::ranges::any_of(survey.used_image_ids, is_related);
}

MembershipRecord select_newest_record(const ClusterConfig& config, const AcceptanceSurvey& survey,
                                      const disk::ImageMetadata& previous,
                                      const disk::ImageMetadata& accepted) {
  const auto get_revision = [&](const disk::ImageMetadata& image) {
    const bool is_comparable =
        survey.record_image_id == 0 || continues_image(image, survey.record_image_id);
    return is_comparable ? image.record.revision : 0;
  };
  const disk::ImageMetadata& stored = is_current_image(survey, previous, accepted) ||
                                              get_revision(previous) >= get_revision(accepted)
                                          ? previous
                                          : accepted;
  if (survey.newest_record.revision > get_revision(stored)) {
    return survey.newest_record.record;
  }
  MembershipRecord record = decode_image_record(config, stored.record);
  if (survey.record_image_id == 0 && !is_current_image(survey, previous, accepted) &&
      !continues_image(previous, accepted.image_id)) {  // Either may be the cluster's own.
    record.excluded_nodes = decode_image_record(config, previous.record).excluded_nodes |
                            decode_image_record(config, accepted.record).excluded_nodes;
  }
  return record;
}

// Returns the nodes that may have joined after the newest known record.
NodeMask find_unrecorded_nodes(const ClusterConfig& config, const AcceptanceSurvey& survey,
                               bool has_current_image) {
  if (has_current_image) {
    return survey.silent_nodes;
  }
  NodeMask nodes = 0;
  for (const NodeConfig& node : config.nodes) {
    nodes |= get_node_bit(node.id);
  }
  return nodes;
}

void evict_all_members(MembershipRecord& record) {
  const WallTime time =
      std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
  visit_nodes(record.get_member_nodes(), [&](NodeId node) { evict_node(record, node, time); });
}

// Makes the members wait for the lease of `departure`, and recover it. The node's newest departure
// stands for it if there is one, which bounds their number. Returns the resulting incarnation.
MemberId merge_departure(MembershipRecord& record, const Departure& departure) {
  const auto has_same_node = [&](const Departure& entry) {
    return get_node(entry.member) == get_node(departure.member);
  };
  std::vector<Departure>& departures = record.departures;
  std::erase_if(departures, [&](const Departure& entry) {
    return has_same_node(entry) && !entry.needs_recovery;
  });
  const auto newest = std::find_if(departures.rbegin(), departures.rend(), has_same_node);
  Departure& merged = newest != departures.rend()
                          ? *newest
                          : departures.emplace_back(Departure{.member = departure.member});
  merged.is_graceful = false;
  merged.needs_recovery = true;
  merged.is_repaired = false;
  merged.had_recovery_handler |= departure.had_recovery_handler;
  merged.lease_period = std::max(merged.lease_period, departure.lease_period);
  return merged.member;
}

// If this host lacks the options of a node that has a host label, its fence needs a confirmation.
std::uint64_t hash_configured_host(const NodeConfig& node) try {
  return hash_address(format_address(node.address), find_host_label(read_options_file(node)));
} catch (const std::exception&) {
  return hash_address(format_address(node.address));
}

// `newest` has no members. `unused_member` is an incarnation of the node that no record has.
void carry_over_node(const ClusterConfig& config, const MembershipRecord& newest,
                     MemberId unused_member, bool is_unrecorded, MembershipRecord& record) {
  const NodeId node = get_node(unused_member);
  Departure departure{.member = unused_member};
  for (const Departure& entry : newest.departures) {
    if (get_node(entry.member) == node && entry.needs_recovery) {
      departure.needs_recovery = true;
      departure.had_recovery_handler |= entry.had_recovery_handler;
      departure.lease_period = std::max(departure.lease_period, entry.lease_period);
    }
  }
  std::optional<HostFence> fence;
  if (const HostFence* entry = find_host_fence(newest, node)) {
    fence = *entry;
  }
  if (is_unrecorded || is_host_fence_pending(newest, node)) {
    departure.needs_recovery = true;
    departure.lease_period =
        std::max({departure.lease_period, config.timing.lease_period, newest.timing.lease_period});
  }
  if (is_unrecorded && !config.find_node(node)->fence_agent.empty()) {
    fence = fence.value_or(HostFence{.state = HostFenceState::fenced});
    if (fence->address_hash == 0) {  // The node may have rejoined on a recorded host.
      fence->address_hash = hash_configured_host(*config.find_node(node));
    }
    fence->state = HostFenceState::pending;
  }
  // Keeps the evidence that the node has joined, which the events of `record` may lack.
  if (const NodeConfig* entry = config.find_node(node);
      !fence && entry != nullptr && !entry->fence_agent.empty() &&
      (may_have_joined(newest, node) || may_have_joined(record, node))) {
    fence =
        HostFence{.address_hash = hash_configured_host(*entry), .state = HostFenceState::fenced};
  }
  const MemberId member =
      departure.needs_recovery ? merge_departure(record, departure) : unused_member;
  std::erase_if(record.host_fences,
                [node](const HostFence& entry) { return get_node(entry.member) == node; });
  if (fence) {
    fence->member = member;
    record.host_fences.push_back(*fence);
  }
}

}  // namespace

Status select_settings(const MembershipRecord& replaced, SettingsSource source,
                       MembershipRecord& record) {
  if (source == SettingsSource::replaced_image) {
    carry_over_settings(replaced, record);
  }
  if (source != SettingsSource::unspecified) {
    return {};
  }
  MembershipRecord merged = record;
  carry_over_settings(replaced, merged);
  if (merged.protocol_version == record.protocol_version &&
      merged.lockspaces.value == record.lockspaces.value) {
    return {};
  }
  return {StatusCode::invalid_argument,
          "the replaced image has other lockspace settings or a higher protocol version than the "
          "backup, and may stem from a restore test, so either may be the cluster's. Add "
          "--take-replaced-settings if the cluster has last used that image, or "
          "--accept-lost-settings to keep those of the backup"};
}

Status end_incarnations(const ClusterConfig& config, const AcceptanceSurvey& survey,
                        std::optional<FencingToken> highest_token,
                        const disk::PreviousImage& previous, disk::ImageMetadata& metadata,
                        SettingsSource settings_source) try {
  MembershipRecord record = decode_image_record(config, metadata.record);
  MembershipRecord newest = select_newest_record(config, survey, previous.metadata, metadata);
  const NodeMask unrecorded_nodes =
      find_unrecorded_nodes(config, survey, is_current_image(survey, previous.metadata, metadata));
  const bool has_record_of_voters =
      survey.newest_record.revision != 0 && survey.record_image_id == 0;
  if (!highest_token && previous.metadata.is_migrated && !has_record_of_voters) {
    return {StatusCode::invalid_argument,
            "cannot tell which fencing tokens were issued since the migration, because no node "
            "that uses the voters has answered. Start one, or add `--highest-token TOKEN`"};
  }
  if (!highest_token) {
    INTERLOCK_RETURN_IF_ERROR(verify_token_coverage(config, survey, [&](std::uint64_t image_id) {
      return is_own_image(survey, previous.metadata, metadata, image_id);
    }));
  }
  if (!previous.is_replaced_in_place) {
    INTERLOCK_RETURN_IF_ERROR(verify_unlisted_members(config, newest, highest_token.has_value()));
  }
  const std::uint64_t used_epoch =
      std::max<std::uint64_t>(std::max(record.epoch, survey.highest_epoch),
                              highest_token.value_or(0) >> FencingClock::kCounterBitCount);
  const std::uint64_t sequence =
      std::max({metadata.sequence, previous.metadata.sequence, survey.highest_sequence,
                used_epoch / disk::kMaxEpochsPerUpdate}) +
      kUnrecordedUpdateCount;
  const std::uint64_t lost_update_count = sequence - std::exchange(metadata.sequence, sequence);
  const std::uint64_t safe_epoch = disk::kMaxEpochsPerUpdate * sequence;
  record.epoch = std::min(safe_epoch, (used_epoch + kMaxEpoch) / 2);
  if (!has_spare_epoch(record) || (record.epoch < safe_epoch && !highest_token)) {
    return {StatusCode::invalid_argument,
            fmt::format("epoch {} is too close to the limit of {}; give `--highest-token` the "
                        "highest fencing token that your storage has seen",
                        safe_epoch, kMaxEpoch)};
  }
  // More than kMaxNodeCount epochs were skipped, so each node can take one as an incarnation.
  const std::uint32_t skipped_epoch = record.epoch;
  evict_all_members(record);
  evict_all_members(newest);
  visit_nodes(~NodeMask{0}, [&](NodeId node) {
    carry_over_node(config, newest, make_member_id(node, skipped_epoch - node),
                    (unrecorded_nodes & get_node_bit(node)) != 0, record);
  });
  record.excluded_nodes = newest.excluded_nodes;
  record.drained_nodes = newest.drained_nodes;
  record.node_histories = newest.node_histories;
  if (survey.record_image_id != 0 || metadata.record.revision == 0 ||
      continues_image(previous.metadata, metadata.image_id) ||
      previous.metadata.record.revision == 0) {
    carry_over_settings(newest, record);
  } else {
    carry_over_settings(survey.newest_record.record, record);
    INTERLOCK_RETURN_IF_ERROR(select_settings(newest, settings_source, record));
  }
  validate_record(record);
  metadata.fences.assign(kMaxNodeCount, record.epoch);
  metadata.record = {metadata.record.revision + lost_update_count, encode_record(record)};
  // This host's clock may be behind that of the previous one.
  metadata.history.run_id = std::max(metadata.history.run_id, survey.highest_run_id);
  return {};
} catch (const ProtocolError& error) {
  return {StatusCode::invalid_argument,
          fmt::format("the image's membership record is invalid: {}", error.what())};
}

Status found_voters(const ClusterConfig& config, const disk::ImageMetadata& metadata,
                    Duration timeout) {
  std::vector<MemberId> fences;
  visit_nodes(~NodeMask{0},
              [&](NodeId node) { fences.push_back(make_member_id(node, metadata.fences[node])); });
  INTERLOCK_RETURN_IF_ERROR(voter::found_voters(
      config, {.revision = metadata.record.revision, .bytes = metadata.record.bytes},
      std::move(fences), timeout));
  const Result<admin::StoredRecord> stored = admin::RecordClient(config, timeout).read_record();
  INTERLOCK_RETURN_IF_ERROR(stored.get_status());
  if (stored->record.epoch < decode_image_record(config, metadata.record).epoch) {
    return {StatusCode::conflict,
            "a concurrent command has given the voters a record with lower fencing tokens. Stop "
            "the voters, delete their state files, start them, and repeat this command"};
  }
  return {};
}

void write_storage_settings(const disk::ImageMetadata& metadata, rbd::AreaAccess& areas) {
  areas.write_bytes(
      shared_storage::Area::stamps, 0,
      backends::encode_settings_slot(metadata.record.revision, decode_record(metadata.record.bytes),
                                     metadata.cluster_id));
}

Result<VoterResetSurvey> survey_before_voter_reset(const ClusterConfig& config,
                                                   std::optional<FencingToken> highest_token) {
  Result<AcceptanceSurvey> survey = survey_before_acceptance(config, /*has_highest_token=*/true);
  INTERLOCK_RETURN_IF_ERROR(survey.get_status());
  const admin::StoredRecord& newest = survey->newest_record;
  if (newest.revision == 0 && !highest_token) {
    return Status(StatusCode::invalid_argument,
                  "no running node has a copy of the membership record; give `--highest-token` the "
                  "highest fencing token that your storage has seen");
  }
  survey->highest_sequence = newest.revision;
  return VoterResetSurvey{
      *survey, std::max(highest_token.value_or(0),
                        FencingToken{newest.record.epoch} << FencingClock::kCounterBitCount)};
}

Status reset_voter_states(const ClusterConfig& config, const VoterResetSurvey& survey,
                          disk::ImageMetadata& metadata, Duration timeout) {
  INTERLOCK_RETURN_IF_ERROR(end_incarnations(config, survey.nodes, survey.highest_token,
                                             {.is_replaced_in_place = true}, metadata));
  return found_voters(config, metadata, timeout);
}

}  // namespace interlock::cli
