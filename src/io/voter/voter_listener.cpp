#include "voter/voter_listener.hpp"

#include <sys/socket.h>

#include <algorithm>

#include "posix/system_call.hpp"
#include "protocol/codec.hpp"
#include "transport/displacement.hpp"

namespace interlock::voter {
namespace {

constexpr Duration kScanInterval = std::chrono::milliseconds(100);
// A running client sends a frame every 100 ms, and a paused one reconnects.
constexpr Duration kIdleTimeout = std::chrono::seconds(30);

}  // namespace

class VoterListener::Client final : private transport::ConnectionOwner {
 public:
  Client(VoterListener& listener, posix::FileDescriptor socket, MonotonicTime now)
      : id(++listener.last_client_id_),
        connection(std::move(socket), transport::ConnectionRole::server, listener.poller_, *this,
                   now),
        last_frame_time(now),
        listener_(listener) {
    connection.start_tls(listener.tls_);
  }

  const ClientId id;
  transport::Connection connection;
  MonotonicTime last_frame_time;
  bool is_accepted = false;

 private:
  void handle_progress(MonotonicTime now, transport::Connection& /*connection*/) override {
    listener_.serve_client(now, *this);
  }

  VoterListener& listener_;
};

VoterListener::VoterListener(posix::FileDescriptor listener, VoterHello hello,
                             transport::Poller& poller, transport::TlsContext& tls,
                             spdlog::logger& logger, FrameHandler handle_frame)
    : listener_(std::move(listener)),
      hello_(std::move(hello)),
      poller_(poller),
      tls_(tls),
      logger_(logger),
      handle_frame_(std::move(handle_frame)) {
  poller_.add(listener_.get(), EPOLLIN, *this);
}

VoterListener::~VoterListener() { poller_.remove(listener_.get(), *this); }

void VoterListener::write_frame(ClientId client, FrameType type, std::string_view body) {
  if (const auto entry = clients_.find(client); entry != clients_.end()) {
    voter::write_frame(entry->second->connection, type, body);
    clients_with_output_.push_back(client);
  }
}

MonotonicTime VoterListener::run_iteration(MonotonicTime now) {
  for (const ClientId id : std::exchange(clients_with_output_, {})) {
    if (const auto entry = clients_.find(id); entry != clients_.end()) {
      transport::Connection& connection = entry->second->connection;
      connection.send_output();
      if (connection.has_failed() || connection.get_output_size() > kMaxUnsentSize) {
        clients_.erase(entry);
      }
    }
  }
  if (now >= next_scan_time_) {
    next_scan_time_ = now + kScanInterval;
    std::erase_if(clients_, [now](const auto& entry) {
      return now - entry.second->last_frame_time >= kIdleTimeout;
    });
    if (std::exchange(is_paused_, false)) {
      poller_.modify(listener_.get(), EPOLLIN, *this);
    }
  }
  return next_scan_time_;
}

std::size_t VoterListener::get_client_count() const {
  return std::ranges::count_if(clients_,
                               [](const auto& entry) { return entry.second->is_accepted; });
}

// One connection per loop iteration, so that a flood cannot delay the heartbeats.
void VoterListener::handle_events(MonotonicTime now, std::uint32_t /*events*/) {
  posix::FileDescriptor socket(
      ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open() && (errno == EAGAIN || errno == ECONNABORTED || errno == EINTR)) {
    return;
  }
  try {
    posix::check_result(socket.get(), "accept4");
    if (clients_.size() - get_client_count() >= kMaxHandshakeCount) {
      displace_handshake();
    }
    auto client = std::make_unique<Client>(*this, std::move(socket), now);
    clients_[last_client_id_] = std::move(client);
  } catch (const std::system_error& error) {
    // The listener stays readable, and would make the loop spin.
    log_rejection(now, error.what());
    poller_.modify(listener_.get(), 0, *this);
    is_paused_ = true;
  }
}

void VoterListener::displace_handshake() {
  clients_.erase(transport::select_displaced_connection(clients_, [](const auto& entry) {
    const transport::Connection& connection = entry.second->connection;
    return entry.second->is_accepted ? std::nullopt
                                     : std::optional(transport::DisplacementCandidate{
                                           connection.get_peer_host(), connection.has_key_proof()});
  }));
}

void VoterListener::serve_client(MonotonicTime now, Client& client) {
  transport::Connection& connection = client.connection;
  std::string rejection = connection.is_from_operator() ? "the client expects a node" : "";
  try {
    for (std::optional<Frame> frame; rejection.empty() && (frame = read_frame(connection));) {
      client.last_frame_time = now;
      if (!client.is_accepted) {
        voter::write_frame(connection, FrameType::hello, encode(hello_));
        rejection = verify_hello(*frame, hello_).get_message();
        client.is_accepted = true;
      } else if (frame->type == FrameType::ping) {
        voter::write_frame(connection, FrameType::ping, frame->body);
      } else {
        handle_frame_(client.id, *frame);
      }
    }
  } catch (const ProtocolError& error) {
    rejection = std::string("malformed message: ") + error.what();
  }
  if (rejection.empty() && !connection.has_failed()) {
    clients_with_output_.push_back(client.id);
    return;
  }
  connection.send_output();  // The hello or the TLS alert tells the client the cause.
  if (!rejection.empty() || (!client.is_accepted && connection.get_error().starts_with("TLS"))) {
    log_rejection(now, rejection.empty() ? connection.get_error() : rejection);
  }
  clients_.erase(ClientId{client.id});
}

void VoterListener::log_rejection(MonotonicTime now, std::string_view cause) {
  if (now >= next_log_time_) {
    next_log_time_ = now + std::chrono::seconds(1);
    logger_.warn("rejected a connection: {}", cause);
  }
}

}  // namespace interlock::voter
