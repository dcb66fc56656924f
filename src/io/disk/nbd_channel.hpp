// A queue of NBD commands, and the connection that carries them.
#pragma once

#include <poll.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "base/time.hpp"
#include "config/cluster_config.hpp"
#include "config/resolver.hpp"
#include "disk/disk_protocol.hpp"
#include "disk/position_tracker.hpp"
#include "disk/tcp_connector.hpp"

struct nbd_handle;

namespace interlock::disk {

class TlsTunnel;

// The connection failed. The command may have run, or may run until the next connection opens.
inline constexpr int kDisconnectedError = ENOTCONN;
// The service does not have this cluster's current image, or refuses every key of a client that has
// never connected. The command was not sent.
inline constexpr int kRefusedError = EKEYREJECTED;

struct NbdCommand {
  // ordered_flush is a read that flushes after every earlier write. See kFlushOffset.
  enum class Type : std::uint8_t { read, write, ordered_flush, probe };

  Type type = Type::probe;
  std::uint64_t offset = 0;
  std::span<std::byte> buffer;  // Valid until completion. A write does not modify it.
  // Receives 0, the service's error number, kDisconnectedError or kRefusedError. May submit.
  std::function<void(int error)> complete;
  MonotonicTime send_time;  // Set by the channel.
};

// Connects when it has commands. A connection that stays silent for silence_timeout while a reply
// is due has failed; a probe at half that time tells a slow command from a silent connection.
// Each connection presents the position of `positions`, which outlives the channel. Commands fail
// only after every address of the disk's host has been tried. A connection carries commands only
// while the RunGate of `positions` admits its run.
//
// Not thread-safe. The owner bounds the number of commands. Destruction drops them uncompleted.
class NbdChannel {
 public:
  static constexpr std::size_t kMaxInFlightCount = kWorkerCount - 1;

  NbdChannel(const ClusterConfig& config, ExportKind kind, MemberId member,
             Duration silence_timeout, PositionTracker& positions);
  ~NbdChannel();

  void submit(NbdCommand command) { queued_.push_back(std::move(command)); }
  std::size_t get_command_count() const { return queued_.size() + in_flight_.size(); }

  // The owner polls for get_poll_request() until get_next_deadline(), and then calls
  // run_iteration().
  pollfd get_poll_request() const;
  MonotonicTime get_next_deadline() const;
  void run_iteration(MonotonicTime now, int poll_events);

  // Of the latest connection that opened.
  const ServiceIdentity& get_identity() const { return identity_; }
  std::uint64_t get_export_size() const { return export_size_; }
  std::uint64_t get_connection_count() const { return connection_count_; }
  // Explains the latest kDisconnectedError or kRefusedError.
  const std::string& get_failure_cause() const { return failure_cause_; }
  // Whether a TLS handshake has failed for the commands that wait for a connection.
  bool has_key_failure() const { return key_failure_count_ != 0; }
  // Whether the service has answered the latest probe, and so has received every earlier command.
  bool is_probe_answered() const { return is_probe_answered_; }
  // Sets the silence after which a probe is sent. The silence after which a connection fails stays.
  void set_probe_delay(Duration delay) { probe_delay_ = delay; }

 private:
  void start_connection(MonotonicTime now);
  void poll_connector(MonotonicTime now);
  void start_handshake(MonotonicTime now, posix::FileDescriptor socket);
  bool create_handle();
  void handle_connection_failure(MonotonicTime now, std::string_view cause);
  void finish_handshake(MonotonicTime now);
  bool request_admission(MonotonicTime now, const ServiceIdentity& identity);
  void record_contact(MonotonicTime now);
  void record_success(const NbdCommand& command);
  void process_events(MonotonicTime now, int poll_events);
  void relay_bytes(MonotonicTime now);
  void collect_completions(MonotonicTime now);
  void send_commands(MonotonicTime now);
  std::int64_t send_command(const NbdCommand& command);
  void detect_silence(MonotonicTime now);
  bool is_connection_lost() const;
  void handle_connection_error(MonotonicTime now, const std::string& cause);
  void handle_key_failure(MonotonicTime now, std::string_view cause);
  void send_disconnect();
  void close_connection(MonotonicTime now);
  void fail_commands(MonotonicTime now, int error, std::string_view cause);

  Address address_;
  std::filesystem::path key_file_;
  ExportName export_name_;
  Duration silence_timeout_;
  Duration suspicion_timeout_;
  PositionTracker& positions_;

  std::vector<SocketAddress> untried_addresses_;  // The first is the current one.
  std::optional<TcpConnector> connector_;         // Precedes handle_.
  std::unique_ptr<TlsTunnel> tunnel_;             // Exists while handle_ does.
  std::unique_ptr<nbd_handle, void (*)(nbd_handle*)> handle_;
  bool is_open_ = false;  // The handshake is complete.
  bool is_probing_ = false;
  MonotonicTime admission_poll_time_ = kNever;  // Set while the handshake waits for the RunGate.
  MonotonicTime last_activity_time_;
  MonotonicTime next_connection_time_;
  std::size_t key_failure_count_ = 0;  // Consecutive.
  bool has_retried_handshake_ = false;
  bool is_probe_answered_ = false;
  Duration probe_delay_ = silence_timeout_ / 2;
  ServiceIdentity identity_;
  std::uint64_t export_size_ = 0;
  std::uint64_t connection_count_ = 0;
  std::uint64_t sent_write_count_ = 0;  // On this connection.
  std::string failure_cause_;

  std::deque<NbdCommand> queued_;
  std::map<std::int64_t, NbdCommand> in_flight_;  // By libnbd cookie.
};

}  // namespace interlock::disk
