// DiskControlClient: translates control requests into commands on the control export.
#include <fmt/core.h>

#include <system_error>

#include "disk/client_thread.hpp"
#include "disk/disk_client.hpp"
#include "protocol/codec.hpp"

namespace interlock {
namespace {

using disk::NbdChannel;
using disk::NbdCommand;

constexpr std::size_t kMaxQueuedCommandCount = 256;
constexpr std::size_t kInitialReadSize = 512;
// A joining node alternates between two issuers. Beyond that, unused connections are closed.
constexpr Duration kSessionLifetime = std::chrono::seconds(2);

// One connection, and the buffer size that its latest read needed.
struct Lane {
  // Half the suspicion timeout: after an outage, every node reconnects before it looks stale.
  Lane(const ClusterConfig& config, MemberId issuer)
      : channel(config, disk::ExportKind::control, issuer, config.timing.suspicion_timeout / 2) {}

  NbdChannel channel;
  std::size_t read_size = kInitialReadSize;
};

// The connections of one issuer.
struct Session {
  Session(const ClusterConfig& config, MemberId issuer)
      : heartbeat_lane(config, issuer), record_lane(config, issuer) {}

  Lane heartbeat_lane;
  Lane record_lane;
  MonotonicTime last_request_time;
};

ControlReply make_failure_reply(std::uint64_t id, const NbdChannel& channel, int error) {
  switch (error) {
    case disk::kFencedError:
      return {id, ControlOutcome::fenced};
    case disk::kRefusedError:
      return {id, ControlOutcome::wrong_disk, 0, channel.get_failure_cause()};
    case disk::kDisconnectedError:
      return {id, ControlOutcome::unavailable, 0, channel.get_failure_cause()};
    default:
      return {id, ControlOutcome::unavailable, 0,
              "the disk service reports: " + std::generic_category().message(error)};
  }
}

void decode_value(std::uint64_t offset, std::string_view bytes, ControlReply& reply) {
  if (offset == disk::kRecordOffset) {
    auto record = decode<disk::Record>(bytes);
    reply.revision = record.revision;
    reply.bytes = std::move(record.bytes);
  } else {
    auto table = decode<disk::HeartbeatTable>(bytes);
    reply.revision = table.revision;
    reply.heartbeats = std::move(table.slots);
    reply.heartbeats.resize(kMaxNodeCount);
  }
}

}  // namespace

// Every member except submit() is used on thread_ only.
class DiskControlClient::Implementation {
 public:
  Implementation(ClusterConfig config, ReplyCallback callback)
      : config_(std::move(config)),
        callback_(std::move(callback)),
        thread_([this] { return get_channels(); }) {}

  void submit(ControlRequest request) {
    thread_.post([this, request = std::move(request)] { start_request(request); });
  }

 private:
  std::vector<NbdChannel*> get_channels() {
    std::erase_if(sessions_, [this](const auto& entry) {
      const Session& session = entry.second;
      return latest_request_time_ - session.last_request_time > kSessionLifetime &&
             session.heartbeat_lane.channel.get_command_count() == 0 &&
             session.record_lane.channel.get_command_count() == 0;
    });
    std::vector<NbdChannel*> channels;
    for (auto& [issuer, session] : sessions_) {
      channels.insert(channels.end(),
                      {&session.heartbeat_lane.channel, &session.record_lane.channel});
    }
    return channels;
  }

  Lane& select_lane(const ControlRequest& request) {
    Session& session = sessions_.try_emplace(request.issuer, config_, request.issuer).first->second;
    session.last_request_time = latest_request_time_ = std::chrono::steady_clock::now();
    const bool is_heartbeat = request.operation == ControlOperation::write_heartbeat ||
                              request.operation == ControlOperation::read_heartbeats;
    return is_heartbeat ? session.heartbeat_lane : session.record_lane;
  }

  void start_request(const ControlRequest& request) {
    Lane& lane = select_lane(request);
    if (lane.channel.get_command_count() >= kMaxQueuedCommandCount) {
      callback_({request.id, ControlOutcome::unavailable, 0,
                 fmt::format("{} disk requests are outstanding", kMaxQueuedCommandCount)});
      return;
    }
    const ControlReply reply{request.id};
    switch (request.operation) {
      case ControlOperation::read_record:
        return read_value(lane, disk::kRecordOffset, reply);
      case ControlOperation::swap_record:
        return write_value(lane, disk::kRecordOffset,
                           encode(disk::Record{request.revision, request.bytes}),
                           {request.id, ControlOutcome::ok, request.revision + 1, request.bytes});
      case ControlOperation::write_heartbeat:
        return write_value(lane, disk::kHeartbeatOffset, encode(request.bytes), reply);
      case ControlOperation::read_heartbeats:
        return read_value(lane, disk::kHeartbeatOffset, reply);
      case ControlOperation::fence:
        return write_value(lane, disk::kFenceOffset, encode(request.target), reply);
    }
  }

  // Delivers `reply` if the write succeeds.
  void write_value(Lane& lane, std::uint64_t offset, std::string value, const ControlReply& reply) {
    const auto buffer = std::make_shared<std::string>(std::move(value));
    const auto complete = [this, &lane, offset, buffer, reply](int error) {
      if (error == disk::kMismatchError && offset == disk::kRecordOffset) {
        read_value(lane, offset, {reply.id, ControlOutcome::mismatch});
      } else {
        callback_(error == 0 ? reply : make_failure_reply(reply.id, lane.channel, error));
      }
    };
    lane.channel.submit(
        {NbdCommand::Type::write, offset, std::as_writable_bytes(std::span(*buffer)), complete});
  }

  // Delivers `reply` with the value added, if the read succeeds.
  void read_value(Lane& lane, std::uint64_t offset, const ControlReply& reply) {
    const auto buffer = std::make_shared<std::string>(lane.read_size, '\0');
    const auto complete = [this, &lane, offset, buffer, reply](int error) {
      if (error == 0) {
        finish_read(lane, offset, *buffer, reply);
      } else {
        callback_(make_failure_reply(reply.id, lane.channel, error));
      }
    };
    lane.channel.submit(
        {NbdCommand::Type::read, offset, std::as_writable_bytes(std::span(*buffer)), complete});
  }

  void finish_read(Lane& lane, std::uint64_t offset, std::string_view message, ControlReply reply) {
    std::uint32_t value_size = 0;
    Decoder(message).read(value_size);
    const std::size_t message_size = sizeof(value_size) + value_size;
    lane.read_size = std::clamp<std::size_t>(message_size + message_size / 4, kInitialReadSize,
                                             disk::kMaxControlMessageSize);
    if (message_size > message.size() && message_size <= lane.read_size) {
      read_value(lane, offset, reply);
      return;
    }
    try {
      decode_value(offset, message.substr(sizeof(value_size), value_size), reply);
    } catch (const ProtocolError& error) {
      reply = {reply.id, ControlOutcome::wrong_disk, 0,
               fmt::format("the disk service sent a malformed reply: {}", error.what())};
    }
    callback_(std::move(reply));
  }

  ClusterConfig config_;
  ReplyCallback callback_;
  std::map<MemberId, Session> sessions_;
  MonotonicTime latest_request_time_;
  disk::ClientThread thread_;  // Last, so that it stops before the other members are destroyed.
};

DiskControlClient::DiskControlClient(const ClusterConfig& config, ReplyCallback callback)
    : implementation_(std::make_unique<Implementation>(config, std::move(callback))) {}

DiskControlClient::~DiskControlClient() = default;

void DiskControlClient::submit(ControlRequest request) {
  implementation_->submit(std::move(request));
}

}  // namespace interlock
