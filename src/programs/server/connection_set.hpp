#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "server/connection.hpp"

namespace interlock::server {

// Owns a node's connections, and gives time slices to those that have work, in round-robin order.
// The cost of a round does not depend on the number of idle connections. Not thread-safe.
class ConnectionSet {
 public:
  // The longest time for which a reply waits for later replies of its pipeline.
  static constexpr Duration kMaxOutputDelay = std::chrono::milliseconds(1);
  // A shorter round sends more packets per command. A longer one leaves the masters and the clients
  // idle, and lets the background thread take the event loop over. See journal/node-socket.md.
  static constexpr Duration kMaxRoundDuration = std::chrono::microseconds(1200);

  ConnectionSet(ServerState& server, int epoll) : server_(server), epoll_(epoll) {}

  // Refuses the connection with TRYAGAIN if the server has max_connection_count of them.
  void add_connection(posix::FileDescriptor socket);
  void record_readiness(ConnectionId id, std::uint32_t epoll_events);
  // Passes `events` to their sessions, up to a `fenced` event. That one suspends the dispatch of
  // all events until fence_all().
  void dispatch_events(std::span<const Event> events);
  bool has_fence_event() const { return has_fence_event_; }
  void schedule_all();
  void fence_all();
  // Writes what the sockets accept, and closes them. The locks stay held.
  void close_all();

  // Gives time slices for kMaxRoundDuration, and writes the output that is due.
  void run_round(MonotonicTime now);
  bool has_runnable_connections() const { return !runnable_.empty(); }
  bool has_deferred_output() const { return !deferred_.empty(); }

 private:
  Connection* find_connection(ConnectionId id);
  void schedule_connection(Connection& connection);
  void run_time_slices();
  void dispatch_local_events();
  void finish_time_slice(Connection& connection, MonotonicTime now);
  void flush_deferred_output();

  ServerState& server_;
  int epoll_;
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Connection>> connections_;
  std::deque<Connection*> runnable_;
  std::vector<Connection*> running_;
  std::vector<ConnectionId> deferred_;
  std::array<Event, 64> local_events_;
  bool has_fence_event_ = false;
  MonotonicTime flush_deadline_ = kNever;  // Of the oldest deferred output.
};

}  // namespace interlock::server
