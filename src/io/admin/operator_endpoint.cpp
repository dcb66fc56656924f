#include "admin/operator_endpoint.hpp"

#include <sys/socket.h>

#include "admin/chunks.hpp"
#include "config/key_file.hpp"
#include "posix/signals.hpp"
#include "protocol/codec.hpp"
#include "transport/displacement.hpp"

namespace interlock::admin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProgressInterval = 50ms;
// For the handshake, and then for each gap in the client's sending or reading.
constexpr Duration kSessionTimeout = 10s;

}  // namespace

OperatorEndpoint::OperatorEndpoint(const NodeInspector& inspector, std::vector<PresharedKey> keys,
                                   spdlog::logger& logger)
    : inspector_(inspector),
      logger_(logger),
      tls_(inspector.config.key_file, std::move(keys), logger) {
  poller_.add(wake_descriptor_.get(), EPOLLIN, *this);
  thread_ = posix::start_thread_without_signals([this] { run_loop(); });
}

void OperatorEndpoint::adopt_connection(posix::FileDescriptor socket) {
  const std::lock_guard lock(mutex_);
  if (!is_stopping_ && adopted_sockets_.size() < kMaxSessionCount) {
    adopted_sockets_.push_back(std::move(socket));
    wake_descriptor_.set_readable();
  }
}

void OperatorEndpoint::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    adopted_sockets_.clear();
  }
  wake_descriptor_.set_readable();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void OperatorEndpoint::run_loop() {
  pthread_setname_np(pthread_self(), "interlock-admin");
  while (!is_stopping_) {
    poller_.wait_until(get_next_deadline());
    const MonotonicTime now = std::chrono::steady_clock::now();
    poller_.dispatch(now);
    sessions_.remove_if([now](const QuerySession& session) { return now >= session.deadline; });
    if (now >= next_slice_time_) {
      run_next_slice(now);
    }
    if (now >= next_key_refresh_time_) {
      next_key_refresh_time_ = now + kKeyRefreshInterval;
      load_current_keys(inspector_.config.key_file);
    }
  }
  sessions_.clear();
}

MonotonicTime OperatorEndpoint::get_next_deadline() const {
  MonotonicTime deadline = next_key_refresh_time_;
  for (const QuerySession& session : sessions_) {
    deadline = std::min(deadline, session.task ? next_slice_time_ : session.deadline);
  }
  return deadline;
}

// One socket per loop iteration, so that a proof of the key is read before a flood displaces it.
void OperatorEndpoint::handle_events(MonotonicTime now, std::uint32_t /*events*/) {
  std::unique_lock lock(mutex_);
  if (adopted_sockets_.empty()) {
    wake_descriptor_.clear_readable();
    return;
  }
  posix::FileDescriptor socket = std::move(adopted_sockets_.front());
  adopted_sockets_.erase(adopted_sockets_.begin());
  lock.unlock();
  start_session(now, std::move(socket));
}

void OperatorEndpoint::start_session(MonotonicTime now, posix::FileDescriptor socket) try {
  if (sessions_.size() == kMaxSessionCount) {
    // Clients without the key cannot keep out one that has it.
    const auto displaced =
        transport::select_displaced_connection(sessions_, [](const QuerySession& other) {
          return other.connection->is_authenticated()
                     ? std::nullopt
                     : std::optional(transport::DisplacementCandidate{
                           other.connection->get_peer_host(), other.connection->has_key_proof()});
        });
    if (displaced == sessions_.end()) {
      log_rejection(now, fmt::format("{} queries are in progress", kMaxSessionCount));
      return;
    }
    sessions_.erase(displaced);
  }
  char preamble = 0;
  recv(socket.get(), &preamble, 1, 0);
  ConnectionOwner& owner = *this;
  auto connection = std::make_unique<transport::Connection>(
      std::move(socket), transport::ConnectionRole::server, poller_, owner, now);
  connection->start_tls(tls_);
  sessions_.push_back({.connection = std::move(connection), .deadline = now + kSessionTimeout});
} catch (const std::system_error& error) {
  log_rejection(now, error.what());
}

// The client closes the connection once it has the report, or has given up.
void OperatorEndpoint::handle_progress(MonotonicTime now, transport::Connection& connection) {
  const auto session = std::find_if(
      sessions_.begin(), sessions_.end(),
      [&](const QuerySession& other) { return other.connection.get() == &connection; });
  const bool has_extra_input = session->has_query && connection.read_segment();
  if (connection.is_authenticated()) {
    session->deadline = now + kSessionTimeout;
    receive_query(*session);
  }
  connection.send_output();
  if (connection.has_failed() && !connection.is_authenticated()) {
    log_rejection(now, connection.get_error());
  }
  // A second preamble would never be read.
  if (connection.has_failed() || has_extra_input || connection.is_from_operator()) {
    sessions_.erase(session);
  }
}

void OperatorEndpoint::receive_query(QuerySession& session) try {
  if (!session.has_query && read_message(*session.connection, session.query)) {
    session.has_query = true;
    session.task = create_query_task(inspector_, std::exchange(session.query, {}));
  }
} catch (const ProtocolError& error) {
  session.has_query = true;
  write_refusal(*session.connection, error.what());
}

void OperatorEndpoint::run_next_slice(MonotonicTime now) {
  const auto session =
      std::find_if(sessions_.begin(), sessions_.end(),
                   [](const QuerySession& other) { return other.task != nullptr; });
  if (session == sessions_.end()) {
    return;
  }
  sessions_.splice(sessions_.end(), sessions_, session);
  session->deadline = now + kSessionTimeout;
  const Duration slice_gap = session->task->get_slice_gap();
  if (const std::optional<std::string> report = session->task->run_slice()) {
    session->task.reset();
    write_message(*session->connection, *report);
  } else if (now >= session->next_progress_time) {
    session->next_progress_time = now + kProgressInterval;
    write_part(*session->connection, {});
  }
  session->connection->send_output();
  next_slice_time_ = std::chrono::steady_clock::now() + slice_gap;
}

void OperatorEndpoint::log_rejection(MonotonicTime now, std::string_view cause) {
  if (now >= next_log_time_) {
    next_log_time_ = now + 1s;
    logger_.warn("rejected an operator connection: {}", cause);
  }
}

}  // namespace interlock::admin
