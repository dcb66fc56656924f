// The session with one other incarnation, and the connections that carry it.
#pragma once

#include <future>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "transport/arrival_estimator.hpp"
#include "transport/environment.hpp"
#include "transport/send_pacer.hpp"
#include "transport/session.hpp"
#include "transport/socket.hpp"

namespace interlock::transport {

// The newer incarnation is the client, so connections never collide. While there is no connection,
// the server side also connects, but only as a probe that detects a closed port.
//
// A connection that stalls stays in use until a new one has completed its TLS handshake. New SYNs
// are sent meanwhile, so that traffic resumes without waiting for TCP's retransmission backoff.
//
// Not thread-safe.
class Peer final : public ConnectionOwner {
 public:
  Peer(Environment& environment, MemberId member);

  MemberId get_member() const { return member_; }
  std::size_t get_retained_size() const { return session_.get_retained_size(); }
  bool has_ever_connected() const { return has_ever_connected_; }

  // Starts connecting or probing. A peer that is not in the view yet has no address.
  void set_address(MonotonicTime now, const std::string& address);
  // While it is blocked, the peer has no connection and makes no attempt.
  void set_blocked(bool is_blocked);

  // Sends `bytes`, or retains them until there is a connection.
  void send_messages(MonotonicTime now, std::string_view bytes, SendPriority priority);
  // Takes over `connection`, on which this peer sent `hello`, unless the result is an error.
  Status adopt_connection(MonotonicTime now, std::unique_ptr<Connection>& connection,
                          const Hello& hello, std::uint64_t peer_received_offset);
  void run_timers(MonotonicTime now);

  // The rest is for InputMerger. A segment that is lost with its connection before its delivery is
  // sent again.
  // Returns nothing unless a whole segment has been read. `read_time` follows the latest read.
  std::optional<MonotonicTime> estimate_next_arrival(MonotonicTime read_time);
  // Needs a result of estimate_next_arrival(). Returns the size of the payload.
  std::size_t deliver_next_segment(MonotonicTime now);
  // See Connection::try_read_input().
  bool try_read_input();
  // Whether the connection has had an event since finish_input().
  bool has_progress() const { return has_progress_; }
  bool has_unread_input() const { return connection_ && connection_->has_unread_input(); }
  // Acknowledges the delivered segments, and closes a failed connection.
  void finish_input(MonotonicTime now, bool has_deferred_input);

 private:
  static constexpr std::size_t kMaxAttemptCount = 4;
  static constexpr Duration kMinRetryDelay = std::chrono::microseconds(250);

  bool is_client() const { return environment_.self > member_; }

  void handle_progress(MonotonicTime now, Connection& connection) override;
  void report_partial_input(MonotonicTime now);
  void send_segments(MonotonicTime now, SendPriority priority = SendPriority::normal);
  // Returns whether it has left output that could be sent now.
  bool write_segments(MonotonicTime now);
  void resume_session(MonotonicTime now, std::uint64_t peer_received_offset);
  void end_session(const Status& cause);

  void start_attempt(MonotonicTime now);
  void advance_attempt(MonotonicTime now, Connection& attempt);
  bool must_keep_connection(MonotonicTime now, const Connection& attempt) const;
  void send_client_hello(Connection& attempt);
  void receive_server_hello(MonotonicTime now, Connection& attempt, const Segment& segment);
  // Schedules the next attempt after a failure. An empty `error` is a probe that connected.
  void schedule_retry(MonotonicTime now, const std::string& error, bool is_refused);
  // Returns whether every address of the peer refuses. It may listen on only one of them.
  bool record_attempt_result(std::size_t address_index, bool is_refused);
  void back_off_after_refusal(MonotonicTime now);
  void remove_attempt(const Connection& attempt);
  void close_connections();

  Environment& environment_;
  MemberId member_;
  Session session_;
  std::unique_ptr<Connection> connection_;  // Has exchanged hellos.
  std::uint64_t connection_number_ = 0;
  SendPacer pacer_;
  std::uint32_t send_count_ = 0;
  ArrivalEstimator arrivals_;
  bool has_progress_ = false;           // Of connection_, since finish_input().
  bool has_delivered_segment_ = false;  // Also since then.
  bool is_blocked_ = false;
  bool has_ever_connected_ = false;
  MonotonicTime last_input_time_;
  std::optional<MonotonicTime> partial_input_time_;  // Since when input has ended inside records.
  bool has_ended_ = false;  // Bytes were lost or malformed, so the session can never resume.

  std::optional<Address> address_;
  std::size_t attempt_count_ = 0;  // Selects among the addresses of the peer's host name.
  std::vector<std::unique_ptr<Connection>> attempts_;         // Oldest first.
  std::map<const Connection*, std::size_t> address_indexes_;  // Of each attempt.
  std::vector<bool> refusing_addresses_;       // By the latest attempt since the last connection.
  const Connection* hello_attempt_ = nullptr;  // The attempt that has sent the last Hello.
  MonotonicTime next_attempt_time_;
  Duration retry_delay_ = kMinRetryDelay;
  MonotonicTime first_refusal_time_ = kNever;  // Of a Hello.
  std::string logged_error_;
};

}  // namespace interlock::transport
