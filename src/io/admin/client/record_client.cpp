#include "admin/client/record_client.hpp"

#include <fmt/core.h>

#include <thread>

#include "backends/backends.hpp"
#include "backends/freshness.hpp"
#include "base/status_macros.hpp"
#include "config/resolver.hpp"
#include "membership/event_text.hpp"
#include "membership/record_changes.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

constexpr int kMaxSwapCount = 100;
constexpr int kMaxHeartbeatReadCount = 13;

// DiskControlClient abandons a connection that is silent for half the suspicion timeout. Each
// address of the disk's host gets an equal share of `timeout` instead, if that is longer.
ClusterConfig extend_silence_timeout(ClusterConfig config, Duration timeout) {
  if (config.has_voters()) {
    config.timing.suspicion_timeout = std::max(config.timing.suspicion_timeout, 2 * timeout);
    return config;
  }
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  std::optional<Resolution> addresses = poll_resolution(config.disk.address);
  while (!addresses && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    addresses = poll_resolution(config.disk.address);
  }
  const std::int64_t address_count = addresses && addresses->is_ok() ? std::ssize(**addresses) : 1;
  config.timing.suspicion_timeout =
      std::max(config.timing.suspicion_timeout, 2 * timeout / address_count);
  return config;
}

}  // namespace

RecordClient::RecordClient(const ClusterConfig& config, Duration timeout)
    : config_(config),
      arbiter_name_(config.has_voters() ? "the voters"
                                        : "the disk at " + format_address(config.disk.address)),
      timeout_(timeout),
      arbiter_(backends::open_arbiter(extend_silence_timeout(config, timeout), positions_)) {}

Result<StoredRecord> RecordClient::read_record() try {
  const Result<ControlReply> reply = run_request({.operation = ControlOperation::read_record});
  if (!reply.is_ok()) {
    return reply.get_status();
  }
  return reply->revision == 0 ? StoredRecord{}
                              : StoredRecord{reply->revision, decode_record(reply->bytes)};
} catch (const ProtocolError& error) {
  return make_error(fmt::format("its membership record is invalid: {}", error.what()));
}

Result<std::vector<std::string>> RecordClient::read_heartbeats() {
  Result<ControlReply> reply = run_request({.operation = ControlOperation::read_heartbeats});
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  return std::move(reply->heartbeats);
}

Result<MembershipRecord> RecordClient::update_record(
    const std::function<bool(MembershipRecord&)>& change) {
  for (int swap_count = 0; swap_count < kMaxSwapCount; ++swap_count) {
    Result<StoredRecord> stored = read_record();
    if (!stored.is_ok()) {
      return stored.get_status();
    }
    if (stored->revision == 0) {
      return make_error("it has no membership record, because no node has ever joined");
    }
    // They could not read the record that this version writes.
    if (const NodeMask nodes = find_incompatible_nodes(stored->record, {})) {
      return make_error(fmt::format(
          "the members {} use the incompatible protocol version {}; use the `interlock` command of "
          "their version",
          format_node_list(nodes), stored->record.protocol_version));
    }
    INTERLOCK_RETURN_IF_ERROR(verify_voters(stored->record));
    if (!change(stored->record)) {
      updated_revision_ = stored->revision;
      return stored->record;
    }
    const Result<ControlReply> reply = run_request({.operation = ControlOperation::swap_record,
                                                    .revision = stored->revision,
                                                    .bytes = encode_record(stored->record)});
    if (!reply.is_ok()) {
      return Status(StatusCode::io_error,
                    reply.get_status().get_message() + "; the change may still take effect");
    }
    if (reply->outcome == ControlOutcome::ok) {
      updated_revision_ = reply->revision;
      return stored->record;
    }
  }
  return make_error(fmt::format("the record changed during each of {} attempts", kMaxSwapCount));
}

Status RecordClient::evict_stopped_incompatible_members(
    const std::function<bool(const MembershipRecord&)>& has_running_member) {
  Result<StoredRecord> stored = read_record();
  INTERLOCK_RETURN_IF_ERROR(stored.get_status());
  MembershipRecord& record = stored->record;
  const NodeMask nodes = find_incompatible_nodes(record, {});
  if (nodes == 0 || has_running_member(record)) {
    return {};
  }
  const Result<std::vector<std::string>> first = read_heartbeats();
  INTERLOCK_RETURN_IF_ERROR(first.get_status());
  std::this_thread::sleep_for(record.timing.suspicion_timeout);
  const Result<std::vector<std::string>> second = read_heartbeats();
  if (!second.is_ok() || *second != *first) {
    return second.get_status();
  }
  INTERLOCK_RETURN_IF_ERROR(verify_voters(record));
  const WallTime time = std::chrono::system_clock::now();
  visit_nodes(nodes, [&](NodeId node) { evict_node(record, node, time); });
  return run_request({.operation = ControlOperation::swap_record,
                      .revision = stored->revision,
                      .bytes = encode_record(record)})
      .get_status();
}

Status RecordClient::fence_member(MemberId member) {
  return run_request({.operation = ControlOperation::fence, .target = member}).get_status();
}

// A member's first heartbeat on restarted voters precedes its comparison, and does not count.
Result<bool> RecordClient::has_renewing_member(const MembershipRecord& record) {
  const Duration interval = record.timing.renewal_interval;
  std::vector<std::string> previous(kMaxNodeCount);
  for (int read_count = 0; read_count < kMaxHeartbeatReadCount && !record.members.empty();
       ++read_count) {
    std::this_thread::sleep_for(read_count == 0 ? Duration() : interval / 4);
    Result<std::vector<std::string>> current = read_heartbeats();
    INTERLOCK_RETURN_IF_ERROR(current.get_status());
    for (const MemberEntry& member : record.members) {
      const NodeId node = get_node(member.id);
      if (!previous.at(node).empty() && previous.at(node) != current->at(node)) {
        return true;
      }
    }
    previous = *std::move(current);
  }
  return false;
}

// A member renews its lease only on voters that it has compared with the storage. So a command
// beside one needs no access to the storage.
Status RecordClient::verify_voters(const MembershipRecord& record) {
  if (!config_.has_voters() || has_verified_voters_) {
    return {};
  }
  const Result<bool> has_voucher = has_renewing_member(record);
  INTERLOCK_RETURN_IF_ERROR(has_voucher.get_status());
  const Status status = *has_voucher ? Status() : backends::verify_freshness(config_, timeout_);
  has_verified_voters_ = status.is_ok();
  if (status.is_ok()) {
    return {};
  }
  return {StatusCode::io_error,
          status.get_code() == backends::kStaleCode
              ? "nothing was changed: " + status.get_message()
              : fmt::format("nothing was changed, since no running member vouches for the voters, "
                            "and this command {}. Start a node, or run it on a node's host",
                            status.get_message())};
}

Result<ControlReply> RecordClient::run_request(ControlRequest request) {
  request.id = ++last_request_id_;
  arbiter_->submit_request(std::move(request), [this](ControlReply reply) {
    const std::lock_guard lock(mutex_);
    if (reply.id > newest_reply_.id) {
      newest_reply_ = std::move(reply);
      reply_arrived_.notify_one();
    }
  });
  std::unique_lock lock(mutex_);
  if (!reply_arrived_.wait_for(lock, timeout_,
                               [this] { return newest_reply_.id == last_request_id_; })) {
    if (const std::string cause = arbiter_->describe_delay(); !cause.empty()) {
      return make_error(cause);
    }
    return make_error(
        fmt::format("timed out after {} ms", timeout_ / std::chrono::milliseconds(1)));
  }
  if (newest_reply_.outcome > ControlOutcome::mismatch) {
    return Status(StatusCode::io_error,
                  (config_.has_voters() ? "cannot use the voters: " : "cannot use the disk: ") +
                      newest_reply_.bytes);
  }
  return newest_reply_;
}

Status RecordClient::make_error(std::string_view cause) const {
  return {StatusCode::io_error, fmt::format("cannot use {}: {}", arbiter_name_, cause)};
}

}  // namespace interlock::admin
