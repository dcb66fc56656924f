// A TCP connection that carries segments under TLS.
#pragma once

#include <optional>
#include <string>

#include "posix/file_descriptor.hpp"
#include "transport/poller.hpp"
#include "transport/segment.hpp"
#include "transport/send_queue.hpp"
#include "transport/tls_stream.hpp"

namespace interlock::transport {

// An operator's client sends this byte before its TLS handshake. No TLS record starts with it.
inline constexpr char kOperatorPreamble = 'O';

class Connection;

class ConnectionOwner {
 public:
  // `connection` has connected, received, sent or failed. The owner may destroy it.
  virtual void handle_progress(MonotonicTime now, Connection& connection) = 0;

 protected:
  ~ConnectionOwner() = default;
};

// Makes one recv() per readiness event and one send() per send_output(). An error is permanent:
// later calls do nothing, and the owner destroys the connection. Not thread-safe.
class Connection final : public PollHandler {
 public:
  // The connect() of a client's `socket` may be in progress. Throws std::system_error.
  Connection(posix::FileDescriptor socket, ConnectionRole role, Poller& poller,
             ConnectionOwner& owner, MonotonicTime now);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  void set_owner(ConnectionOwner& owner) { owner_ = &owner; }
  const posix::FileDescriptor& get_socket() const { return socket_; }
  // The result of read_peer_host() for a server. Empty for a client.
  std::string_view get_peer_host() const { return peer_host_; }
  MonotonicTime get_start_time() const { return start_time_; }

  bool has_tls() const { return tls_.has_value(); }
  bool is_authenticated() const { return tls_ && tls_->is_established(); }
  bool has_key_proof() const { return tls_ && tls_->has_key_proof(); }
  bool has_failed() const { return !error_.empty(); }
  bool is_refused() const { return is_refused_; }
  // Whether any byte has arrived. A probe sends none.
  bool has_received() const { return has_received_; }
  const std::string& get_error() const { return error_; }
  // Whether a server's first byte is kOperatorPreamble. It then reads nothing.
  bool is_from_operator() const { return is_from_operator_; }
  // Unregisters the socket, and passes it to the caller, which must then destroy the connection.
  posix::FileDescriptor take_socket();

  // Needs is_connected(), and precedes the first read.
  void start_tls(TlsContext& context);
  // From now on, send_output() leaves its work to `queue` while that is open, and the input may be
  // read ahead. Needs is_authenticated().
  void open_channels(SendQueue& queue);
  // See ReceiveChannel::take_partial_input_flag(). False before open_channels().
  bool take_partial_input_flag() {
    return receive_channel_ && receive_channel_->take_partial_input_flag();
  }
  // Returns the next whole segment, which stays valid until the next read.
  std::optional<Segment> read_segment();
  // The same, but the next call returns that segment again.
  std::optional<Segment> peek_segment();
  // Makes one recv() without a readiness event. Returns whether that has added plaintext.
  bool try_read_input();
  // Whether bytes have arrived that try_read_input() has not returned yet.
  bool has_unread_input() const {
    return !has_failed() && receive_channel_ && receive_channel_->has_unread_input();
  }
  // Appends `segment` to the output. Needs is_authenticated().
  void write_segment(const Segment& segment);
  std::size_t get_output_size() {
    return plaintext_output_.get_size() + tls_->get_output().get_size();
  }
  // Sends as much output as the socket takes. If some remains, or with `has_more_output`, the
  // owner is called again when the socket is writable.
  void send_output(bool has_more_output = false, SendPriority priority = SendPriority::normal);
  // Whether send_output() waits for the socket to become writable.
  bool is_congested() const { return is_congested_; }

 private:
  void handle_events(MonotonicTime now, std::uint32_t events) override;
  void finish_connect();
  void receive_input();
  void watch_output(bool is_watched);
  void record_status(const Status& status);
  void record_errno(int error_number);

  posix::FileDescriptor socket_;
  ConnectionRole role_;
  Poller& poller_;
  ConnectionOwner* owner_;
  MonotonicTime start_time_;
  std::string peer_host_;
  std::optional<TlsStream> tls_;
  std::optional<SendChannel> send_channel_;
  std::optional<ReceiveChannel> receive_channel_;
  ByteQueue input_;
  std::size_t last_segment_size_ = 0;  // Consumed from input_ by the next read.
  ByteQueue plaintext_output_;
  std::string error_;
  bool is_connected_;
  bool is_output_watched_;
  bool is_congested_ = false;
  bool is_refused_ = false;
  bool has_received_ = false;
  bool is_from_operator_ = false;
};

}  // namespace interlock::transport
