// A client's connection to one voter.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "config/resolver.hpp"
#include "voter/frames.hpp"

namespace interlock::voter {

// Returns the voters of `config_file` as it is now, or nothing if that is unusable.
std::optional<std::vector<VoterConfig>> load_current_voters(
    const std::filesystem::path& config_file, std::string_view cluster_id);

// Connects by itself, and replaces a connection that has failed or is silent. While it has none, it
// takes the voter's address from config.source_file again, so a voter can move without a restart
// of its clients. Frames may be lost, and are never repeated. Not thread-safe.
class VoterLink final : private transport::ConnectionOwner {
 public:
  using FrameHandler = std::function<void(const Frame& frame)>;

  // `poller` and `tls` outlive it. `handle_frame` also gets the hello of each new connection.
  VoterLink(const ClusterConfig& config, std::uint32_t voter_id, transport::Poller& poller,
            transport::TlsContext& tls, FrameHandler handle_frame);
  VoterLink(const VoterLink&) = delete;
  VoterLink& operator=(const VoterLink&) = delete;

  // A frame waits for the attempt to connect that is in progress, or else for the next one.
  void write_frame(FrameType type, std::string_view body);
  // Sends the written frames, and runs the timers. Returns the time of the next call.
  MonotonicTime run_iteration(MonotonicTime now);
  // Ends the connection if the file has another address. Reads that at most once a second.
  void reconnect_if_moved(MonotonicTime now);

  // Whether each address of the voter's host has failed since the last connection.
  bool has_tried_all_addresses() const { return failed_attempt_count_ >= address_count_; }
  bool is_connected() const { return is_connected_; }
  const Address& get_address() const { return address_; }
  // Why the latest connection ended, or ok if it has not. invalid_argument if the voter is of
  // another cluster or version, or has refused the key.
  const Status& get_failure() const { return failure_; }

 private:
  void handle_progress(MonotonicTime now, transport::Connection& connection) override;
  void start_connection(MonotonicTime now);
  void adopt_socket(MonotonicTime now, posix::FileDescriptor socket);
  void probe_path(MonotonicTime now);
  void stop_probing();
  void reload_address(MonotonicTime now);
  void receive_frames(MonotonicTime now);
  void close_connection(MonotonicTime now, Status failure);

  const std::filesystem::path config_file_;
  const VoterHello hello_;
  const Duration min_silence_timeout_;
  transport::Poller& poller_;
  transport::TlsContext& tls_;
  const FrameHandler handle_frame_;
  Address address_;
  std::unique_ptr<transport::Connection> connection_;
  SocketAddress probe_address_;
  posix::FileDescriptor probe_socket_;  // Open only while connection_ awaits its TCP handshake.
  MonotonicTime next_probe_time_ = kNever;
  std::vector<std::pair<FrameType, std::string>> waiting_frames_;
  bool has_sent_hello_ = false;
  bool is_connected_ = false;
  Status failure_;
  std::size_t address_index_ = 0;
  std::size_t address_count_ = 1;
  std::size_t failed_attempt_count_ = 0;
  MonotonicTime last_input_time_;
  MonotonicTime ping_time_ = kNever;  // Of the unanswered ping, or of the attempt's start.
  MonotonicTime next_attempt_time_;
  MonotonicTime next_reload_time_;
};

}  // namespace interlock::voter
