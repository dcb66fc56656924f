// One ticketing server as a child process, and the buyers' end of its socket. Not thread-safe.
#pragma once

#include <optional>

#include "cluster/child_process.hpp"
#include "posix/file_descriptor.hpp"
#include "ticketing/messages.hpp"

namespace ticketing::demo {

// The hidden subcommand of `interlock` that runs a server.
inline constexpr const char* kServerCommand = "demo-server";

// A server sends itself `signal_number` when it reaches `point` with the log record of `booking`
// that belongs to the node `owner`.
struct Fault {
  FaultPoint point = FaultPoint::after_seat;
  BookingId booking = kNoBooking;
  interlock::NodeId owner = 0;
  int signal_number = 0;
};

struct ServerSettings {
  std::filesystem::path directory;  // Of the local cluster.
  bool skips_row_locks = false;
  bool skips_recovery = false;
  std::vector<Fault> faults;
};

// The body of the child process. Its arguments are those that ServerProcess passes.
interlock::Status run_server_process(const ServerSettings& settings, interlock::NodeId node,
                                     int socket);

// The constructor and the methods throw StatusError.
class ServerProcess {
 public:
  ServerProcess(const ServerSettings& settings, interlock::NodeId node);

  int get_socket() const { return socket_.get(); }
  bool is_ready() const { return is_ready_; }
  // Whether the process has ended and all its reports were received.
  bool has_ended() const { return has_ended_; }
  std::size_t get_unanswered_count() const { return unanswered_count_; }

  void send_order(const Order& order);
  // Never blocks. Throws if the process ended with an error of its own.
  std::optional<Report> receive_report();
  // The server is not ready again until it has rejoined.
  void mark_unavailable() { is_ready_ = false; }
  void send_signal(int signal_number) { process_.send_signal(signal_number); }
  // The server answers the orders that it has, leaves the cluster, and exits.
  void request_stop();

 private:
  interlock::ChildProcess spawn_process(const ServerSettings& settings, interlock::NodeId node);
  void check_exit_status();

  std::filesystem::path log_file_;
  interlock::posix::FileDescriptor socket_;
  interlock::ChildProcess process_;
  bool is_ready_ = false;
  bool has_ended_ = false;
  std::size_t unanswered_count_ = 0;
};

}  // namespace ticketing::demo
