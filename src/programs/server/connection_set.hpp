#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "admin/rate_limited_log.hpp"
#include "server/connection.hpp"
#include "server/io_thread_pool.hpp"
#include "server/runnable_connections.hpp"

namespace interlock::server {

// Owns a node's connections, and gives time slices to those that have work, oldest transaction
// first. The cost of a round does not depend on the number of idle connections. Not thread-safe.
class ConnectionSet {
 public:
  // The longest time for which a reply waits for later replies of its pipeline.
  static constexpr Duration kMaxOutputDelay = std::chrono::milliseconds(1);
  // Includes those whose output still waits for a thread.
  static constexpr std::size_t kMaxConnectionsPerRound = 128;

  ConnectionSet(ServerState& server, int epoll);

  // Refuses the connection with TRYAGAIN if the server has max_connection_count of them.
  void add_connection(posix::FileDescriptor socket);
  void record_readiness(ConnectionId id, std::uint32_t epoll_events);
  // Passes `events` to their sessions, up to a `fenced` event. That one suspends the dispatch of
  // all events until fence_all().
  void dispatch_events(std::span<const Event> events);
  // Within a time slice of `session`: passes it the events that are ready. Those of other sessions
  // are dispatched after the time slice.
  void poll_session_events(ClientSession& session);
  // Connection `id` runs a pipeline. Returns whether it has recently been the only such connection.
  bool record_pipeline(ConnectionId id);
  bool has_fence_event() const { return has_fence_event_; }
  void schedule_all();
  void fence_all();
  // Writes what the sockets accept, and closes them. The locks stay held.
  void close_all();

  void visit_sessions(const std::function<void(ClientSession&)>& visit);
  // Logs `reason`, and closes the connection. Returns false if it is not open.
  bool terminate_connection(ConnectionId id, std::string_view reason);
  void terminate_idle_transactions(Duration timeout);
  std::size_t get_io_thread_count() const { return io_threads_.get_thread_count(); }

  // Reads the input of some runnable connections, runs a time slice of each, and writes the output
  // that is due.
  void run_round();
  // Whether the next round is due at once, or within kMaxOutputDelay.
  bool has_immediate_work() const {
    return get_next_round_time() <= server_.now || has_queued_writes_;
  }
  bool has_deferred_output() const;
  // When a connection can run without a further event.
  MonotonicTime get_next_round_time() const { return runnable_.get_next_time(); }

 private:
  Connection* find_connection(ConnectionId id);
  void schedule_connection(Connection& connection);
  void run_time_slice(Connection& connection, bool may_use_engine_thread);
  void deliver_list_reply(LockService& service);
  void record_overdue_requests();
  void end_completed_writes();
  void schedule_deferred_output();
  void write_or_defer_output(Connection& connection);
  void finish_time_slice(Connection& connection);

  ServerState& server_;
  int epoll_;
  admin::RateLimitedLog termination_log_{*server_.logger};
  IoThreadPool io_threads_;  // Outlives the connections.
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  FairShare& fair_share_ = server_.lockspaces.get_fair_share();
  RunnableConnections runnable_{fair_share_};
  ConnectionId pipeline_connection_ = 0;  // Of the latest record_pipeline().
  MonotonicTime pipeline_time_;
  MonotonicTime other_pipeline_time_;  // Of the latest one for any other connection.
  std::array<Event, 64> polled_events_;
  std::vector<Event> postponed_events_;
  std::vector<ConnectionId> deferred_;
  std::deque<ConnectionId> writing_;
  // They have unconfirmed exchanges, and are polled, since no event tells that a client has read.
  std::set<ConnectionId> unconfirmed_;
  bool has_queued_writes_ = false;
  bool has_fence_event_ = false;
  std::multimap<MonotonicTime, ConnectionId> terminated_;  // By the expiry of their leases.
  MonotonicTime flush_deadline_ = kNever;                  // Of the oldest deferred output.
};

}  // namespace interlock::server
