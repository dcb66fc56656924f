#include "server/connection_set.hpp"

#include <fmt/core.h>
#include <spdlog/logger.h>

#include <boost/container/static_vector.hpp>

#include "base/text.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/descriptor_passing.hpp"
#include "runtime/server_hooks.hpp"
#include "runtime/socket_listener.hpp"

namespace interlock::server {
namespace {

constexpr unsigned kMaxIoThreadCount = 8;
// A hand-over to the engine's thread blocks this one. So there is none in a larger round, or while
// several pipelines share each crossing. See journal/socket-hand-overs.md.
constexpr std::size_t kMaxHandOverRoundSize = 8;
constexpr Duration kConcurrentPipelineInterval = std::chrono::milliseconds(2);

// Attached processes use descriptors too, and are not counted as connections.
bool is_reserved(const posix::FileDescriptor& socket) {
  const rlim_t limit = posix::get_descriptor_limit();
  const rlim_t min_free_count = (limit - posix::get_client_descriptor_limit(limit)) / 4;
  return std::cmp_greater_equal(socket.get(), limit - min_free_count);
}

}  // namespace

ConnectionSet::ConnectionSet(ServerState& server, int epoll)
    : server_(server),
      epoll_(epoll),
      io_threads_(std::min(std::thread::hardware_concurrency() - 1, kMaxIoThreadCount)) {
  server.connections = this;
}

void ConnectionSet::add_connection(posix::FileDescriptor socket) {
  const ConnectionId id = server_.accepted_connection_count + 1;
  const Status status =
      connections_.size() >= server_.max_connection_count || is_reserved(socket)
          ? Status(StatusCode::io_error, fmt::format("the node has the limit of {} connections",
                                                     server_.max_connection_count))
          : server_.registry->add_entry(id, posix::get_peer_process_id(socket.get()));
  if (!status.is_ok()) {
    ++server_.rejected_connection_count;
    detail::refuse_connection(socket, status.get_message());
    return;
  }
  ++server_.accepted_connection_count;
  auto connection =
      std::make_unique<Connection>(id, std::move(socket), epoll_, io_threads_, server_);
  schedule_connection(*connection);
  connections_.emplace(id, std::move(connection));
  server_.connection_count = connections_.size();
}

Connection* ConnectionSet::find_connection(ConnectionId id) {
  const auto entry = connections_.find(id);
  return entry == connections_.end() ? nullptr : entry->second.get();
}

void ConnectionSet::schedule_connection(Connection& connection) {
  if (!std::exchange(connection.is_runnable, true)) {
    // A connection keeps the rank of its first request for as long as it has locks.
    if (connection.get_session().get_locks().get_transaction_lock_count() == 0) {
      connection.rank = {};
    }
    connection.rank.record_request(server_.now, 1);
    runnable_.add_connection(connection, connection.get_session().get_lockspace().get_id(),
                             connection.rank.get_time());
  }
}

void ConnectionSet::record_readiness(ConnectionId id, std::uint32_t epoll_events) {
  if (Connection* connection = find_connection(id)) {
    connection->record_readiness(epoll_events);
    schedule_connection(*connection);
  }
}

void ConnectionSet::dispatch_events(std::span<const Event> events) {
  for (const Event& event : events) {
    has_fence_event_ |= event.type == EventType::fenced;
    if (has_fence_event_) {
      return;
    }
    if (Connection* connection = find_connection(get_event_connection(event))) {
      connection->get_session().handle_event(event);
      schedule_connection(*connection);
    }
  }
}

void ConnectionSet::poll_session_events(ClientSession& session) {
  const std::size_t count = session.get_service().queue.poll(polled_events_, Duration::zero());
  for (const Event& event : std::span(polled_events_).first(count)) {
    if (get_event_connection(event) == session.get_id()) {
      session.handle_event(event);
    } else {
      postponed_events_.push_back(event);
    }
  }
}

bool ConnectionSet::record_pipeline(ConnectionId id) {
  if (std::exchange(pipeline_connection_, id) != id) {
    other_pipeline_time_ = pipeline_time_;
  }
  pipeline_time_ = server_.now;
  return server_.now >= other_pipeline_time_ + kConcurrentPipelineInterval;
}

void ConnectionSet::schedule_all() {
  for (auto& [id, connection] : connections_) {
    schedule_connection(*connection);
  }
}

void ConnectionSet::fence_all() {
  has_fence_event_ = false;
  for (auto& [id, connection] : connections_) {
    connection->fence();
  }
  schedule_all();
}

void ConnectionSet::close_all() {
  for (auto& [id, connection] : connections_) {
    connection->write_output();
    connection->close_socket();
  }
}

void ConnectionSet::visit_sessions(const std::function<void(ClientSession&)>& visit) {
  for (auto& [id, connection] : connections_) {
    visit(connection->get_session());
  }
}

bool ConnectionSet::terminate_connection(ConnectionId id, std::string_view reason) {
  Connection* connection = find_connection(id);
  if (connection == nullptr) {
    return false;
  }
  ClientSession& session = connection->get_session();
  const std::string label = quote_text(escape_bytes(session.get_label()));
  const std::size_t lock_count = session.get_locks().get_size();
  terminated_.emplace(session.keep_locks_for_lease(), id);
  if (!connection->terminate(reason)) {
    return false;
  }
  termination_log_.log_warning(
      fmt::format("terminated connection {} (pid={} label={} lock_count={}): {}", id,
                  session.get_process_id(), label, lock_count, reason));
  schedule_connection(*connection);
  return true;
}

void ConnectionSet::terminate_idle_transactions(Duration timeout) {
  const std::string reason =
      fmt::format("its transaction was idle for idle_transaction_timeout_ms={}",
                  timeout / std::chrono::milliseconds(1));
  for (auto& [id, connection] : connections_) {
    ClientSession& session = connection->get_session();
    const bool awaits_node =
        connection->is_runnable || connection->is_deferred || connection->is_writing();
    if (!awaits_node && session.is_idle_in_transaction() &&
        session.observe_idle_time() >= timeout) {
      terminate_connection(id, reason);
    }
  }
}

void ConnectionSet::run_round() {
  while (!terminated_.empty() && terminated_.begin()->first <= server_.now) {
    if (Connection* connection =
            find_connection(terminated_.extract(terminated_.begin()).mapped())) {
      schedule_connection(*connection);
    }
  }
  record_overdue_requests();
  if (server_.now >= flush_deadline_) {
    schedule_deferred_output();
  }
  if (server_.service && !has_fence_event_) {
    server_.service->visit_services([this](LockService& service) { deliver_list_reply(service); });
  }
  if (fair_share_.is_enabled()) {
    fair_share_.begin_round(server_.now,
                            server_.service ? get_active_lockspaces(server_.service->node) : 0);
  }
  end_completed_writes();
  boost::container::static_vector<Connection*, kMaxConnectionsPerRound> round;
  runnable_.take_connections(
      kMaxConnectionsPerRound - std::min(writing_.size(), kMaxConnectionsPerRound), round);
  for (Connection* const connection : round) {
    run_time_slice(*connection, round.size() <= kMaxHandOverRoundSize);
  }
  has_queued_writes_ =
      !writing_.empty() &&
      io_threads_.dispatch_jobs(get_next_round_time() > server_.now || round.empty());
  end_completed_writes();
}

void ConnectionSet::run_time_slice(Connection& connection, bool may_use_engine_thread) {
  const LockspaceId lockspace = connection.get_session().get_lockspace().get_id();
  const bool is_shared = fair_share_.is_enabled();
  const MonotonicTime start_time = is_shared ? std::chrono::steady_clock::now() : server_.now;
  connection.read_input();
  // A hand-over would make the other lockspaces wait for the engine's thread.
  const bool is_full = fair_share_.get_turn(lockspace) == FairShare::Turn::full;
  connection.run_time_slice(may_use_engine_thread && is_full,
                            is_full ? kMaxCommandsPerSlice : kMaxCommandsPerReducedSlice);
  dispatch_events(std::exchange(postponed_events_, {}));
  write_or_defer_output(connection);
  finish_time_slice(connection);
  if (is_shared) {
    fair_share_.charge_time(lockspace, std::chrono::steady_clock::now() - start_time);
  }
}

bool ConnectionSet::has_deferred_output() const {
  bool has_list = false;
  if (server_.service) {
    server_.service->visit_services(
        [&](LockService& service) { has_list |= service.lists.has_pending_reply(); });
  }
  return has_list || !deferred_.empty() || !writing_.empty() || !unconfirmed_.empty();
}

void ConnectionSet::deliver_list_reply(LockService& service) {
  while (std::optional<ListFormatter::Reply> reply = service.lists.take_reply()) {
    if (Connection* connection = find_connection(reply->connection)) {
      connection->get_session().write_list_reply(std::move(reply->bytes));
      return schedule_connection(*connection);
    }
  }
}

void ConnectionSet::record_overdue_requests() {
  for (std::deque<NotxnRequest>& requests = server_.notxn_requests;
       !requests.empty() && requests.front().time + kMaxQueuedEventDelay <= server_.now;
       requests.pop_front()) {
    if (Connection* const connection = find_connection(requests.front().connection)) {
      ClientSession& session = connection->get_session();
      session.record_overdue_request(requests.front().lock, requests.front().time);
      if (session.get_locks().has_owner_work()) {
        schedule_connection(*connection);
      }
    }
  }
}

void ConnectionSet::end_completed_writes() {
  // Jobs start in this order, so only those of the running threads precede a completed one.
  std::size_t pending_count = 0;
  for (auto id = writing_.begin();
       id != writing_.end() && pending_count <= get_io_thread_count();) {
    Connection* const connection = find_connection(*id);
    if (connection != nullptr && !connection->try_end_write()) {
      ++pending_count;
      ++id;
      continue;
    }
    id = writing_.erase(id);
    if (connection != nullptr && !connection->is_runnable) {
      connection->is_output_due ? schedule_connection(*connection) : finish_time_slice(*connection);
    }
  }
}

void ConnectionSet::write_or_defer_output(Connection& connection) {
  const bool can_defer_output = connection.can_defer_output();
  if (connection.is_output_due || !can_defer_output) {
    connection.is_output_due = connection.is_writing();
    if (!connection.is_writing() && connection.should_write()) {
      connection.begin_write();
      if (connection.is_writing()) {
        writing_.push_back(connection.get_session().get_id());
      }
    }
  } else if (!std::exchange(connection.is_deferred, true)) {
    deferred_.push_back(connection.get_session().get_id());
    flush_deadline_ = std::min(flush_deadline_, server_.now + kMaxOutputDelay);
  }
}

void ConnectionSet::finish_time_slice(Connection& connection) {
  connection.is_runnable = false;
  connection.close_if_ended();
  if (connection.get_session().has_unconfirmed_exchanges()) {
    unconfirmed_.insert(connection.get_session().get_id());
    flush_deadline_ = std::min(flush_deadline_, server_.now + kMaxOutputDelay);
  }
  if (connection.get_session().is_finished()) {
    connections_.erase(connection.get_session().get_id());
    server_.connection_count = connections_.size();
  } else if (connection.has_work()) {
    schedule_connection(connection);
  }
}

void ConnectionSet::schedule_deferred_output() {
  for (const ConnectionId id : deferred_) {
    if (Connection* connection = find_connection(id)) {
      connection->is_deferred = false;
      connection->is_output_due = true;
      schedule_connection(*connection);
    }
  }
  deferred_.clear();
  for (const ConnectionId id : std::exchange(unconfirmed_, {})) {
    if (Connection* connection = find_connection(id)) {
      schedule_connection(*connection);
    }
  }
  flush_deadline_ = kNever;
}

}  // namespace interlock::server
