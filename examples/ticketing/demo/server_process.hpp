// One ticketing server as a child process, and the buyers' end of its socket. Not thread-safe.
#pragma once

#include "cluster/child_process.hpp"
#include "posix/file_descriptor.hpp"
#include "ticketing/messages.hpp"

namespace ticketing::demo {

// The constructor and the methods throw StatusError.
class ServerProcess {
 public:
  // Appends --socket=DESCRIPTOR to the arguments. `options` names a log file.
  explicit ServerProcess(interlock::SpawnOptions options);

  pid_t get_pid() const { return process_.get_pid(); }
  // -1 once the process has ended.
  int get_socket() const { return has_ended() ? -1 : socket_.get(); }
  bool is_ready() const { return is_ready_; }
  // Whether the process has ended and all its reports were received.
  bool has_ended() const { return receiver_.is_closed(); }
  std::size_t get_unanswered_count() const { return unanswered_count_; }

  void add_order(const Order& order);
  // Sends the added orders, as far as that is possible without blocking.
  void send_orders();
  // As MessageReceiver::receive_messages(). Throws if the process ended with an error of its own.
  std::span<const Report> receive_reports();
  // The server is not ready again until it has rejoined.
  void mark_unavailable() { is_ready_ = false; }
  void send_signal(int signal_number) { process_.send_signal(signal_number); }
  // The server answers the orders that it has, leaves the cluster, and exits.
  void request_stop();

 private:
  interlock::ChildProcess spawn_process(interlock::SpawnOptions options);
  void check_exit_status();

  std::filesystem::path log_file_;
  interlock::posix::FileDescriptor socket_;
  interlock::ChildProcess process_;
  std::vector<Order> unsent_orders_;
  MessageReceiver<Report> receiver_;
  bool is_ready_ = false;
  std::size_t unanswered_count_ = 0;
};

}  // namespace ticketing::demo
