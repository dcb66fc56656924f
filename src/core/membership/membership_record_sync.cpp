// The part of MembershipAgent that reads, installs, announces and changes the record.
#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"
#include "membership/event_text.hpp"
#include "membership/membership.hpp"
#include "membership/membership_messages.hpp"
#include "membership/record_changes.hpp"

namespace interlock {
namespace {

void require_cluster(const MembershipRecord& record, const std::string& cluster_id) {
  if (record.cluster_id != cluster_id) {
    throw ProtocolError(fmt::format("the membership record belongs to cluster '{}', not '{}'",
                                    escape_bytes(record.cluster_id), escape_bytes(cluster_id)));
  }
}

// Whether `record` can be the same as `known`, or follow from it.
bool continues_history(const MembershipRecord& known, const MembershipRecord& record) {
  return record.epoch > known.epoch ||
         (record.epoch == known.epoch &&
          std::equal(known.members.begin(), known.members.end(), record.members.begin(),
                     record.members.end(), [](const MemberEntry& left, const MemberEntry& right) {
                       return left.id == right.id && left.join_token == right.join_token;
                     }));
}

}  // namespace

void MembershipAgent::receive_stored_record(MonotonicTime now, const ControlReply& reply) {
  if (reply.revision < revision_ || (reply.revision == revision_ && is_record_complete_)) {
    return;
  }
  MembershipRecord record;
  try {
    if (reply.revision != 0) {
      record = decode_record(reply.bytes);
      require_cluster(record, config_.cluster_id);
    }
  } catch (const ProtocolError& error) {
    stop(MemberState::failed, fmt::format("the shared disk cannot be used: {}", error.what()));
    return;
  }
  is_record_complete_ = true;
  install_record(now, reply.revision, std::move(record));
}

void MembershipAgent::receive_announcement(MonotonicTime now, std::string_view payload) {
  // Every member announces every revision, so most announcements need no decoding.
  std::uint64_t revision = 0;
  Decoder(payload).read(revision);
  if (revision <= revision_) {
    return;
  }
  MembershipRecord record = decode<RecordAnnouncementMessage>(payload).record;
  validate_record(record);
  require_cluster(record, config_.cluster_id);
  observe_time(now);
  record.events = record_.events;
  is_record_complete_ = false;
  disk_revision_ = std::max(disk_revision_, revision);
  install_record(now, revision, std::move(record));
  run_pending_work(now);
}

void MembershipAgent::install_record(MonotonicTime now, std::uint64_t revision,
                                     MembershipRecord record) {
  // A revision that was announced is read again from the disk, and must then be the same.
  if (!continues_history(record_, record) ||
      (revision == revision_ && record.epoch != record_.epoch)) {
    stop(MemberState::failed,
         fmt::format("the shared disk was replaced by an older one: revision {} (epoch {}) does "
                     "not follow from revision {} (epoch {}), which this node has seen",
                     revision, record.epoch, revision_, record_.epoch));
    return;
  }
  record_ = std::move(record);
  const bool is_new = std::exchange(revision_, revision) != revision;
  const MemberEntry* entry = record_.find_member(config_.node);
  const bool is_own_entry = entry != nullptr && has_proposed_join_ &&
                            entry->join_token == config_.random_seed &&
                            (!has_joined() || entry->id == self_);
  if (is_own_entry) {
    is_provisional_ = entry->is_provisional;
    if (is_new) {
      install_view(now);
    }
  } else if (has_joined()) {
    stop_after_removal();
  } else {
    for (const MemberEntry& member : record_.members) {
      heartbeats_.track_member(get_node(member.id), member.id);
    }
  }
}

void MembershipAgent::install_view(MonotonicTime now) {
  const View previous_view = std::exchange(view_, record_.make_view());
  visit_nodes(previous_view.nodes | view_.nodes, [&](NodeId node) {
    if (view_.members[node] != previous_view.members[node]) {
      outbox_.discard_bytes(node);
      peers_.reset_node(now, node);
      heartbeats_.track_member(node, view_.members[node]);
    }
  });
  announce_record(view_.nodes);
  if (!has_joined()) {
    self_ = view_.members[config_.node];
    channel_.set_issuer(self_);
    state_ = state_ == MemberState::joining ? MemberState::member : state_;
    state_reason_.clear();
    is_established_ = has_contacted_older_members();
    heartbeats_.restart_observation();  // Ages from before the join rest on no renewals.
    exchange_disk_heartbeats(now);
  }
  fencer_.set_departures(now, view_.departures);
  std::erase_if(finished_departures_, [&](MemberId member) { return !is_departure(member); });
  if (view_.epoch != previous_view.epoch) {
    eviction_time_ = kNever;
    plan_evictions(now);
  }
  // Within an epoch the view changes only by losing departures.
  if (view_.epoch != previous_view.epoch ||
      view_.departures.size() != previous_view.departures.size()) {
    listener_.handle_view_change(previous_view);
  }
}

void MembershipAgent::announce_record(NodeMask nodes) {
  std::vector<MembershipEvent> events = std::exchange(record_.events, {});
  outbox_.broadcast(nodes & ~get_node_bit(config_.node),
                    RecordAnnouncementMessage{revision_, record_});
  record_.events = std::move(events);
}

void MembershipAgent::stop_after_removal() {
  if (state_ == MemberState::leaving) {
    announce_record(view_.nodes & record_.get_member_nodes());
    stop(MemberState::left, "this node left the cluster");
    return;
  }
  const auto event = std::find_if(record_.events.begin(), record_.events.end(), [&](auto& entry) {
    return entry.member == self_ && entry.type == MembershipEventType::evicted;
  });
  stop(MemberState::fenced,
       event != record_.events.end()
           ? describe_membership_event(*event)
           : fmt::format("node {} (incarnation {}) was evicted; `interlock events` shows the cause",
                         config_.node, get_incarnation_number(self_)));
}

void MembershipAgent::synchronize_record(MonotonicTime now) {
  if (state_ == MemberState::leaving && !has_proposed_join_) {
    stop(MemberState::left, "this node stopped before it joined");
    return;
  }
  if (now < next_record_request_time_) {
    return;
  }
  ControlRequest request{.operation = ControlOperation::read_record};
  if (is_record_complete_ && revision_ == disk_revision_) {
    const std::optional<MembershipRecord> proposal =
        has_joined() ? propose_member_change(now) : propose_join(now);
    if (!proposal) {
      return;
    }
    request = {.operation = ControlOperation::swap_record,
               .revision = revision_,
               .bytes = encode_record(*proposal)};
  }
  awaited_record_request_id_ = channel_.send_request(now, std::move(request), disk_revision_);
  next_record_request_time_ = now + config_.timing.suspicion_timeout / 2;
}

// A node that is told to leave while its swap is undecided completes the join and then leaves, so
// that the swap cannot add it after it has stopped.
std::optional<MembershipRecord> MembershipAgent::propose_join(MonotonicTime now) {
  JoinDecision decision = join_policy_.decide_join(now, record_);
  if (decision.action == JoinAction::fail) {
    stop(MemberState::failed, std::move(decision.reason));
    return std::nullopt;
  }
  if (decision.action == JoinAction::wait) {
    state_reason_ = std::move(decision.reason);
    return std::nullopt;
  }
  state_reason_ = "waiting for the disk service to commit the join";
  has_proposed_join_ = true;
  MembershipRecord proposal = record_;
  add_member(proposal, config_, heartbeats_.get_age(config_.node), get_wall_time(now));
  return proposal;
}

std::optional<MembershipRecord> MembershipAgent::propose_member_change(MonotonicTime now) const {
  const bool is_leaving = state_ == MemberState::leaving;
  const bool is_eviction_due = now >= eviction_time_ && heartbeats_.is_current(now);
  if (!is_leaving && !is_eviction_due && finished_departures_.empty()) {
    return std::nullopt;
  }
  MembershipRecord proposal = record_;
  for (const MemberId member : finished_departures_) {
    remove_departure(proposal, member, self_, fencer_.get_phases(now, member));
  }
  if (is_leaving) {
    remove_leaving_member(proposal, self_, leave_needs_recovery_, get_wall_time(now));
  } else if (is_eviction_due) {
    evict_members(proposal, eviction_plan_.evictions, self_, get_wall_time(now));
  }
  return proposal;
}

bool MembershipAgent::is_departure(MemberId member) const {
  return std::any_of(view_.departures.begin(), view_.departures.end(),
                     [member](const Departure& departure) { return departure.member == member; });
}

}  // namespace interlock
