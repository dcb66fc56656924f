#include "transport/acceptor.hpp"

#include <sys/socket.h>

#include "posix/system_call.hpp"
#include "transport/displacement.hpp"

namespace interlock::transport {

Acceptor::Acceptor(Environment& environment, posix::FileDescriptor listener,
                   HelloHandler hello_handler)
    : environment_(environment),
      listener_(std::move(listener)),
      hello_handler_(std::move(hello_handler)) {
  environment_.poller.add(listener_.get(), EPOLLIN, *this);
}

Acceptor::~Acceptor() {
  environment_.poller.remove(listener_.get(), *this);
  // Closes the port even if a forked child still shares the socket.
  shutdown(listener_.get(), SHUT_RDWR);
}

void Acceptor::run_timers(MonotonicTime now) {
  std::erase_if(handshakes_, [&](const auto& connection) {
    return now - connection->get_start_time() >= environment_.config.timing.handshake_timeout;
  });
  if (std::exchange(is_paused_, false)) {
    environment_.poller.modify(listener_.get(), EPOLLIN, *this);
  }
}

// One connection per loop iteration, so that a flood cannot delay the members' traffic.
void Acceptor::handle_events(MonotonicTime now, std::uint32_t /*events*/) {
  posix::FileDescriptor socket(
      accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open() && (errno == EAGAIN || errno == ECONNABORTED || errno == EINTR)) {
    return;
  }
  try {
    posix::check_result(socket.get(), "accept4");
    if (handshakes_.size() == kMaxHandshakeCount) {
      handshakes_.erase(select_displaced_connection(handshakes_, [](const auto& other) {
        return DisplacementCandidate{other->get_peer_host(), other->has_key_proof()};
      }));
    }
    handshakes_.push_back(std::make_unique<Connection>(std::move(socket), ConnectionRole::server,
                                                       environment_.poller, *this, now));
    handshakes_.back()->start_tls(environment_.tls);
  } catch (const std::system_error& error) {
    // The listener stays readable, and would make the loop spin until the next tick.
    log_rejection(now, error.what());
    environment_.poller.modify(listener_.get(), 0, *this);
    is_paused_ = true;
  }
}

void Acceptor::handle_progress(MonotonicTime now, Connection& connection) {
  if (connection.is_from_operator()) {
    environment_.listener.adopt_operator_connection(take_handshake(connection)->take_socket());
    return;
  }
  if (const std::optional<Segment> segment = connection.read_segment()) {
    receive_hello(now, take_handshake(connection), *segment);
    return;
  }
  connection.send_output();
  if (connection.has_failed()) {
    if (connection.has_received()) {
      log_rejection(now, connection.get_error());
    }
    take_handshake(connection);
  }
}

void Acceptor::receive_hello(MonotonicTime now, std::unique_ptr<Connection> connection,
                             const Segment& segment) {
  const Result<Hello> hello =
      parse_hello(segment.payload, environment_.config.cluster_id, environment_.self);
  const Status status = hello.is_ok()
                            ? hello_handler_(now, connection, *hello, segment.received_offset)
                            : hello.get_status();
  if (!status.is_ok()) {
    log_rejection(now, status.get_message());
    environment_.write_hello(*connection, {.refusal = status.get_message()}, 0);
    connection->send_output();
  }
}

std::unique_ptr<Connection> Acceptor::take_handshake(const Connection& connection) {
  const auto position = std::find_if(handshakes_.begin(), handshakes_.end(),
                                     [&](const auto& other) { return other.get() == &connection; });
  std::unique_ptr<Connection> taken = std::move(*position);
  handshakes_.erase(position);
  return taken;
}

void Acceptor::log_rejection(MonotonicTime now, std::string_view cause) {
  if (now >= next_log_time_) {
    next_log_time_ = now + std::chrono::seconds(1);
    environment_.logger.warn("rejected an incoming connection: {}", cause);
  }
}

}  // namespace interlock::transport
