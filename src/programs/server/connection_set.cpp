#include "server/connection_set.hpp"

#include <fmt/core.h>
#include <sys/socket.h>

namespace interlock::server {

void ConnectionSet::add_connection(posix::FileDescriptor socket) {
  if (connections_.size() >= server_.max_connection_count) {
    ++server_.rejected_connection_count;
    const std::string error = fmt::format("-TRYAGAIN the node has the limit of {} connections\r\n",
                                          server_.max_connection_count);
    ::send(socket.get(), error.data(), error.size(), MSG_NOSIGNAL);
    return;
  }
  const ConnectionId id = ++server_.accepted_connection_count;
  auto connection = std::make_unique<Connection>(id, std::move(socket), epoll_, server_);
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
    runnable_.push_back(&connection);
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

void ConnectionSet::dispatch_local_events() {
  const std::size_t event_count = server_.service->queue.take_events(local_events_);
  dispatch_events(std::span(local_events_).first(event_count));
}

void ConnectionSet::schedule_all() {
  for (auto& [id, connection] : connections_) {
    schedule_connection(*connection);
  }
}

void ConnectionSet::fence_all() {
  has_fence_event_ = false;
  for (auto& [id, connection] : connections_) {
    connection->get_session().fence();
  }
  schedule_all();
}

void ConnectionSet::close_all() {
  for (auto& [id, connection] : connections_) {
    connection->write_output();
    connection->close_socket();
  }
}

void ConnectionSet::run_round(MonotonicTime now) {
  if (!runnable_.empty()) {
    run_time_slices();
    for (Connection* connection : running_) {
      finish_time_slice(*connection, now);
    }
    running_.clear();
  }
  if (now >= flush_deadline_) {
    flush_deferred_output();
  }
}

// The messages of all time slices travel together, and leave before any reply is written.
void ConnectionSet::run_time_slices() {
  const auto run_each_slice = [this] {
    const MonotonicTime deadline = std::chrono::steady_clock::now() + kMaxRoundDuration;
    for (std::size_t count = runnable_.size(); count > 0; --count) {
      Connection* connection = running_.emplace_back(runnable_.front());
      runnable_.pop_front();
      connection->run_time_slice([this] { dispatch_local_events(); });
      // A later time slice of this round may dispatch an event to it.
      connection->is_runnable = false;
      if (std::chrono::steady_clock::now() >= deadline) {
        return;
      }
    }
  };
  if (server_.service) {
    const SubmissionBatch batch = server_.service->node.begin_batch();
    run_each_slice();
  } else {
    run_each_slice();
  }
}

void ConnectionSet::finish_time_slice(Connection& connection, MonotonicTime now) {
  ClientSession& session = connection.get_session();
  if (!connection.can_defer_output()) {
    connection.write_output();
    connection.close_if_ended();
  } else if (!std::exchange(connection.is_deferred, true)) {
    deferred_.push_back(session.get_id());
    flush_deadline_ = std::min(flush_deadline_, now + kMaxOutputDelay);
  }
  if (session.is_finished() && !connection.is_runnable) {
    connections_.erase(session.get_id());
    server_.connection_count = connections_.size();
  } else if (connection.has_work()) {
    schedule_connection(connection);
  }
}

void ConnectionSet::flush_deferred_output() {
  for (const ConnectionId id : deferred_) {
    if (Connection* connection = find_connection(id)) {
      connection->is_deferred = false;
      connection->write_output();
      if (connection->has_work()) {
        schedule_connection(*connection);
      }
    }
  }
  deferred_.clear();
  flush_deadline_ = kNever;
}

}  // namespace interlock::server
