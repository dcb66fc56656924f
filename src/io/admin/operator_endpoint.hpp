// Answers the operator commands inside a node.
#pragma once

#include <atomic>
#include <list>
#include <mutex>
#include <thread>

#include "admin/query_task.hpp"
#include "posix/event_descriptor.hpp"
#include "transport/connection.hpp"

namespace interlock::admin {

// The peer port hands its connections over before their TLS handshake, so the handshake, the
// encoding and the sending all run on the endpoint's own thread. Queries take turns, and each slice
// is followed by a pause, so any number of them uses the engine thread for a bounded share of the
// time. Holds at most kMaxSessionCount connections. Thread-safe.
class OperatorEndpoint final : private transport::PollHandler, private transport::ConnectionOwner {
 public:
  static constexpr std::size_t kMaxSessionCount = 32;

  // `inspector` and `logger` outlive it. Throws std::system_error.
  OperatorEndpoint(const NodeInspector& inspector, std::vector<PresharedKey> keys,
                   spdlog::logger& logger);
  OperatorEndpoint(const OperatorEndpoint&) = delete;
  OperatorEndpoint& operator=(const OperatorEndpoint&) = delete;
  ~OperatorEndpoint() { stop(); }

  // The first unread byte of `socket` is transport::kOperatorPreamble. Never blocks.
  void adopt_connection(posix::FileDescriptor socket);
  // Closes every connection, and waits for the thread. Idempotent, for one caller at a time.
  void stop();

 private:
  struct QuerySession {
    std::unique_ptr<transport::Connection> connection;
    MonotonicTime deadline;
    std::string query;
    bool has_query = false;
    std::unique_ptr<QueryTask> task;
    MonotonicTime next_progress_time;
  };

  void run_loop();
  MonotonicTime get_next_deadline() const;
  void handle_events(MonotonicTime now, std::uint32_t events) override;
  void start_session(MonotonicTime now, posix::FileDescriptor socket);
  void handle_progress(MonotonicTime now, transport::Connection& connection) override;
  void receive_query(QuerySession& session);
  void run_next_slice(MonotonicTime now);
  void log_rejection(MonotonicTime now, std::string_view cause);

  const NodeInspector& inspector_;
  spdlog::logger& logger_;
  posix::EventDescriptor wake_descriptor_;
  std::mutex mutex_;
  std::vector<posix::FileDescriptor> adopted_sockets_;  // Under mutex_.
  std::atomic<bool> is_stopping_ = false;

  // Used on thread_ only.
  transport::TlsContext tls_;
  transport::Poller poller_;
  std::list<QuerySession> sessions_;  // The first one with a task has the next slice.
  MonotonicTime next_slice_time_;
  MonotonicTime next_log_time_;
  MonotonicTime next_key_refresh_time_;
  std::thread thread_;
};

}  // namespace interlock::admin
