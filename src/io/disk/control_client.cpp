// DiskControlClient: translates control requests into commands on the control export.
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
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
constexpr std::size_t kPathCheckSize = 16 << 10;  // More than a jumbo frame.
// A joining node alternates between two issuers. Beyond that, unused connections are closed.
constexpr Duration kIdleIssuerTimeout = std::chrono::seconds(2);

// One connection, and the buffer size that its latest read needed.
struct ControlConnection {
  // Half the suspicion timeout: after an outage, every node reconnects before it looks stale.
  ControlConnection(const ClusterConfig& config, MemberId issuer, disk::PositionTracker& positions)
      : channel(config, disk::ExportKind::control, issuer, config.timing.suspicion_timeout / 2,
                positions) {}

  NbdChannel channel;
  std::size_t read_size = kInitialReadSize;
  bool has_lost_operation = false;  // To a failed connection, since the last successful path check.
  bool is_witness = false;          // A read at kWitnessOffset is outstanding.
};

// The connections of one issuer.
struct IssuerConnections {
  IssuerConnections(const ClusterConfig& config, MemberId issuer, disk::PositionTracker& positions)
      : heartbeat_connection(config, issuer, positions),
        record_connection(config, issuer, positions) {}

  ControlConnection heartbeat_connection;
  ControlConnection record_connection;
  MonotonicTime last_request_time;
  bool is_checking_path = false;  // See check_heartbeat_path().
};

// The reply to a request that succeeds, so far, and its recipient.
struct PendingReply {
  ControlReply reply;
  DiskControlClient::ReplyCallback callback;
};

ControlReply record_failure(std::uint64_t id, ControlConnection& connection, int error) {
  const NbdChannel& channel = connection.channel;
  connection.has_lost_operation |= error == disk::kDisconnectedError;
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

void decode_value(std::uint64_t offset, std::string_view bytes, ControlReply& reply,
                  disk::PositionTracker& positions) {
  if (offset == disk::kRecordOffset) {
    auto record = decode<disk::Record>(bytes);
    reply.revision = record.revision;
    reply.bytes = std::move(record.bytes);
  } else {
    auto table = decode<disk::HeartbeatTable>(bytes);
    positions.record_position(table.position);
    reply.revision = table.revision;
    reply.heartbeats = std::move(table.slots);
    reply.heartbeats.resize(kMaxNodeCount);
  }
}

}  // namespace

// Every member except the two public methods is used on thread_ only.
class DiskControlClient::Implementation {
 public:
  Implementation(ClusterConfig config, std::shared_ptr<disk::PositionTracker> positions)
      : config_(std::move(config)),
        positions_(std::move(positions)),
        thread_([this] { return get_channels(); }) {}

  void submit_request(ControlRequest request, ReplyCallback callback) {
    thread_.post_task([this, request = std::move(request), callback = std::move(callback)] {
      start_request(request, callback);
    });
  }

  bool has_key_failure() const { return has_key_failure_; }

 private:
  std::vector<NbdChannel*> get_channels() {
    std::erase_if(connections_by_issuer_, [this](const auto& entry) {
      const IssuerConnections& connections = entry.second;
      return latest_request_time_ - connections.last_request_time > kIdleIssuerTimeout &&
             connections.heartbeat_connection.channel.get_command_count() == 0 &&
             connections.record_connection.channel.get_command_count() == 0;
    });
    std::vector<NbdChannel*> channels;
    for (auto& [issuer, connections] : connections_by_issuer_) {
      channels.insert(channels.end(), {&connections.heartbeat_connection.channel,
                                       &connections.record_connection.channel});
    }
    has_key_failure_ = std::ranges::any_of(channels, &NbdChannel::has_key_failure);
    return channels;
  }

  IssuerConnections& get_connections(const ControlRequest& request) {
    IssuerConnections& connections =
        connections_by_issuer_.try_emplace(request.issuer, config_, request.issuer, *positions_)
            .first->second;
    connections.last_request_time = latest_request_time_ = std::chrono::steady_clock::now();
    return connections;
  }

  void start_request(const ControlRequest& request, const ReplyCallback& callback) {
    IssuerConnections& connections = get_connections(request);
    const bool is_heartbeat = request.operation == ControlOperation::write_heartbeat ||
                              request.operation == ControlOperation::read_heartbeats;
    ControlConnection& connection =
        is_heartbeat ? connections.heartbeat_connection : connections.record_connection;
    if (connection.channel.get_command_count() >= kMaxQueuedCommandCount) {
      callback({request.id, ControlOutcome::unavailable, 0,
                fmt::format("{} disk requests are outstanding", kMaxQueuedCommandCount)});
      return;
    }
    const PendingReply pending{{request.id}, callback};
    switch (request.operation) {
      case ControlOperation::read_record:
        return read_value(connection, disk::kRecordOffset, pending);
      case ControlOperation::swap_record:
        return request.checks_path || disk::is_observer(request.issuer)
                   ? check_path_and_swap_record(connection, request, callback)
                   : swap_record(connection, request, callback);
      case ControlOperation::write_heartbeat:
        check_heartbeat_path(connections);
        if (!disk::is_observer(request.issuer) && !connection.is_witness) {
          witness_flushes(connection);
        }
        return write_value(connection, disk::kHeartbeatOffset, encode(request.bytes), pending);
      case ControlOperation::read_heartbeats:
        return read_value(connection, disk::kHeartbeatOffset, pending);
      case ControlOperation::fence:
        return write_value(connection, disk::kFenceOffset, encode(request.target), pending);
    }
  }

  // A lease states that the node can change the record, which needs full-sized packets. If those
  // are lost, the heartbeats now wait behind them, and the members evict this node. A disk that is
  // only slow passes the check.
  static void check_heartbeat_path(IssuerConnections& connections) {
    if (!connections.record_connection.has_lost_operation || connections.is_checking_path) {
      return;
    }
    connections.is_checking_path = true;
    check_path(connections.heartbeat_connection, disk::kHeartbeatOffset, [&connections](int error) {
      connections.is_checking_path = false;
      connections.record_connection.has_lost_operation &= error != 0;
    });
  }

  // Sends full-sized packets in both directions. The read's reply implies that the write arrived.
  static void check_path(ControlConnection& connection, std::uint64_t read_offset,
                         std::function<void(int)> callback) {
    const auto buffer = std::make_shared<std::vector<std::byte>>(kPathCheckSize);
    connection.channel.submit(
        {NbdCommand::Type::write, disk::kDiscardOffset, *buffer, [buffer](int /*error*/) {}});
    connection.channel.submit(
        {NbdCommand::Type::read, read_offset, *buffer,
         [buffer, callback = std::move(callback)](int error) { callback(error); }});
  }

  // Each read acknowledges the result of the previous one. The loop outlasts a connection, so a
  // member learns of a restarted service and its size at once, whatever its renewal interval.
  void witness_flushes(ControlConnection& connection) {
    const auto buffer = std::make_shared<std::string>(sizeof(disk::ImagePosition), '\0');
    const auto complete = [this, &connection, buffer](int error) {
      connection.is_witness = false;
      if (error == 0) {
        positions_->record_position(decode<disk::ImagePosition>(*buffer));
      }
      if (error == 0 || error == disk::kDisconnectedError) {
        witness_flushes(connection);
      }
    };
    connection.channel.submit({NbdCommand::Type::read,
                               disk::kWitnessOffset + positions_->get_position().flush_count,
                               std::as_writable_bytes(std::span(*buffer)), complete});
    connection.is_witness = true;
  }

  void swap_record(ControlConnection& connection, const ControlRequest& request,
                   const ReplyCallback& callback) {
    write_value(connection, disk::kRecordOffset,
                encode(disk::Record{request.revision, request.bytes}),
                {{request.id, ControlOutcome::ok, request.revision + 1, request.bytes}, callback});
  }

  // So no node joins or wins a partition through a path that would carry its heartbeats but not its
  // data.
  void check_path_and_swap_record(ControlConnection& connection, const ControlRequest& request,
                                  const ReplyCallback& callback) {
    check_path(connection, disk::kRecordOffset, [this, &connection, request, callback](int error) {
      if (error == 0) {
        swap_record(connection, request, callback);
      } else {
        callback(record_failure(request.id, connection, error));
      }
    });
  }

  // Delivers `pending` if the write succeeds.
  void write_value(ControlConnection& connection, std::uint64_t offset, std::string value,
                   const PendingReply& pending) {
    const auto buffer = std::make_shared<std::string>(std::move(value));
    const auto complete = [this, &connection, offset, buffer, pending](int error) {
      if (error == disk::kMismatchError && offset == disk::kRecordOffset) {
        read_value(connection, offset,
                   {{pending.reply.id, ControlOutcome::mismatch}, pending.callback});
      } else {
        pending.callback(error == 0 ? pending.reply
                                    : record_failure(pending.reply.id, connection, error));
      }
    };
    connection.channel.submit(
        {NbdCommand::Type::write, offset, std::as_writable_bytes(std::span(*buffer)), complete});
  }

  // Delivers `pending` with the value added, if the read succeeds.
  void read_value(ControlConnection& connection, std::uint64_t offset,
                  const PendingReply& pending) {
    const auto buffer = std::make_shared<std::string>(connection.read_size, '\0');
    const auto complete = [this, &connection, offset, buffer, pending](int error) {
      if (error == 0) {
        finish_read(connection, offset, *buffer, pending);
      } else {
        pending.callback(record_failure(pending.reply.id, connection, error));
      }
    };
    connection.channel.submit(
        {NbdCommand::Type::read, offset, std::as_writable_bytes(std::span(*buffer)), complete});
  }

  void finish_read(ControlConnection& connection, std::uint64_t offset, std::string_view message,
                   const PendingReply& pending) {
    std::uint32_t value_size = 0;
    Decoder(message).read(value_size);
    const std::size_t message_size = sizeof(value_size) + value_size;
    connection.read_size = std::clamp<std::size_t>(message_size + message_size / 4,
                                                   kInitialReadSize, disk::kMaxControlMessageSize);
    if (message_size > message.size() && message_size <= connection.read_size) {
      read_value(connection, offset, pending);
      return;
    }
    ControlReply reply = pending.reply;
    try {
      decode_value(offset, message.substr(sizeof(value_size), value_size), reply, *positions_);
    } catch (const ProtocolError& error) {
      reply = {reply.id, ControlOutcome::wrong_disk, 0,
               fmt::format("the disk service sent a malformed reply: {}", error.what())};
    }
    pending.callback(std::move(reply));
  }

  ClusterConfig config_;
  std::shared_ptr<disk::PositionTracker> positions_;
  std::map<MemberId, IssuerConnections> connections_by_issuer_;
  MonotonicTime latest_request_time_;
  std::atomic<bool> has_key_failure_ = false;
  disk::ClientThread thread_;  // Last, so that it stops before the other members are destroyed.
};

DiskControlClient::DiskControlClient(const ClusterConfig& config,
                                     std::shared_ptr<disk::PositionTracker> positions)
    : implementation_(std::make_unique<Implementation>(config, std::move(positions))) {}

DiskControlClient::~DiskControlClient() = default;

bool DiskControlClient::has_key_failure() const { return implementation_->has_key_failure(); }

void DiskControlClient::submit_request(ControlRequest request, ReplyCallback callback) {
  implementation_->submit_request(std::move(request), std::move(callback));
}

}  // namespace interlock
