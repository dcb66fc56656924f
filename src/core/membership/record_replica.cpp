#include "membership/record_replica.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"
#include "membership/membership_messages.hpp"

namespace interlock {
namespace {

// Half of a long suspicion_timeout would exceed the bound on a request's delay.
constexpr Duration kMaxLostRequestDelay = std::chrono::seconds(2);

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

void RecordReplica::record_reply(MonotonicTime now, const ControlReply& reply) {
  if (reply.id == awaited_request_id_) {
    awaited_request_id_ = 0;
    const bool has_failed = reply.outcome == ControlOutcome::unavailable;
    next_request_time_ = has_failed ? now + config_.timing.renewal_interval / 2 : now;
  }
}

void RecordReplica::observe_disk_revision(const PendingControl& request,
                                          const ControlReply& reply) {
  const std::uint64_t revision = reply.revision;
  if (revision < request.minimum_revision) {
    throw WrongDiskError(
        fmt::format("the shared disk {}: its membership record has revision {}, but this node has "
                    "seen revision {}",
                    revision == 0 ? "is empty" : "is older than this node's view", revision,
                    request.minimum_revision));
  }
  // A read of the record competes with a swap in progress, so it awaits a second such reply.
  is_swap_unfinished_ = !reply.is_revision_committed && revision == uncommitted_revision_;
  uncommitted_revision_ = reply.is_revision_committed ? 0 : revision;
  if (reply.is_revision_committed) {
    disk_revision_ = std::max(disk_revision_, revision);
  }
  // A much later request has overtaken the awaited one, whose reply is probably lost. If that was
  // this node's join or leave, the members are already waiting for it.
  const Duration lead = request.send_time - last_request_time_;
  if (lead >= kMaxLostRequestDelay ||
      (revision > revision_ && lead >= 2 * config_.timing.renewal_interval)) {
    next_request_time_ = std::min(next_request_time_, request.send_time);
  }
}

bool RecordReplica::receive_stored_record(const ControlReply& reply) {
  if (reply.revision < revision_ || (reply.revision == revision_ && is_complete_)) {
    return false;
  }
  MembershipRecord record;
  try {
    if (reply.revision != 0) {
      record = decode_record(reply.bytes);
      require_cluster(record, config_.cluster_id);
    }
  } catch (const ProtocolError& error) {
    throw WrongDiskError(fmt::format("the shared disk cannot be used: {}", error.what()));
  }
  is_complete_ = true;
  return install_record(reply.revision, std::move(record));
}

bool RecordReplica::receive_announcement(std::string_view payload) {
  // Every member announces every revision, so most announcements need no decoding.
  std::uint64_t revision = 0;
  Decoder(payload).read(revision);
  if (revision <= revision_) {
    return false;
  }
  MembershipRecord record = decode<RecordAnnouncementMessage>(payload).record;
  validate_record(record);
  require_cluster(record, config_.cluster_id);
  record.events = record_.events;
  is_complete_ = false;
  disk_revision_ = std::max(disk_revision_, revision);
  return install_record(revision, std::move(record));
}

void RecordReplica::announce_record(Outbox& outbox, NodeMask nodes) const {
  outbox.broadcast(nodes & ~get_node_bit(config_.node),
                   RecordAnnouncementMessage{revision_, record_.copy_without_events()});
}

bool RecordReplica::synchronize_record(MonotonicTime now) {
  if (now < next_request_time_) {
    return false;
  }
  const bool is_current = is_complete_ && revision_ == disk_revision_ &&
                          !(is_swap_unfinished_ && uncommitted_revision_ > revision_);
  if (!is_current) {
    send_request(now, {.operation = ControlOperation::read_record});
  }
  return is_current;
}

void RecordReplica::swap_record(MonotonicTime now, const MembershipRecord& proposal,
                                bool checks_path) {
  send_request(now, {.operation = ControlOperation::swap_record,
                     .revision = revision_,
                     .bytes = encode_record(proposal),
                     .checks_path = checks_path});
}

bool RecordReplica::install_record(std::uint64_t revision, MembershipRecord record) {
  // A revision that was announced is read again from the disk, and must then be the same.
  if (!continues_history(record_, record) ||
      (revision == revision_ && record.epoch != record_.epoch)) {
    throw WrongDiskError(
        fmt::format("the shared disk was replaced by an older one: revision {} (epoch {}) does "
                    "not follow from revision {} (epoch {}), which this node has seen",
                    revision, record.epoch, revision_, record_.epoch));
  }
  record_ = std::move(record);
  return std::exchange(revision_, revision) != revision;
}

void RecordReplica::send_request(MonotonicTime now, ControlRequest request) {
  awaited_request_id_ = channel_.send_request(now, std::move(request), disk_revision_);
  last_request_time_ = now;
  next_request_time_ = now + config_.timing.suspicion_timeout / 2;
}

}  // namespace interlock
