#include "ticketing/demo/server_process.hpp"

#include <fmt/core.h>

#include <csignal>

#include "cluster/local_cluster.hpp"
#include "posix/files.hpp"
#include "ticketing/server.hpp"

namespace ticketing::demo {
namespace {

using interlock::StatusCode;

constexpr int kExitStatusAfterSigkill = 128 + SIGKILL;

}  // namespace

interlock::Status run_server_process(const ServerSettings& settings, interlock::NodeId node,
                                     int socket) {
  const auto inject_fault = [&](FaultPoint point, const LogRecord& record) {
    for (const Fault& fault : settings.faults) {
      if (fault.point == point && fault.booking == record.ticket.booking.id &&
          fault.owner == record.owner.node) {
        send_message(socket, Report{.type = ReportType::fault_injected});
        std::raise(fault.signal_number);
      }
    }
  };
  return run_server({interlock::get_config_file(settings.directory),
                     node,
                     socket,
                     {settings.skips_row_locks, settings.skips_recovery, inject_fault}});
}

ServerProcess::ServerProcess(const ServerSettings& settings, interlock::NodeId node)
    : log_file_(settings.directory / fmt::format("server-{}.log", node)),
      process_(spawn_process(settings, node)) {}

interlock::ChildProcess ServerProcess::spawn_process(const ServerSettings& settings,
                                                     interlock::NodeId node) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw StatusError(interlock::posix::make_file_error("create a socket for", log_file_));
  }
  socket_ = interlock::posix::FileDescriptor(sockets[0]);
  const interlock::posix::FileDescriptor child_socket(sockets[1]);
  std::vector<std::string> arguments = {
      interlock::posix::get_executable_directory() / "interlock-demo",
      kServerCommand,
      "--directory=" + settings.directory.string(),
      fmt::format("--id={}", node),
      fmt::format("--socket={}", child_socket.get()),
      fmt::format("--skip-row-locks={}", settings.skips_row_locks),
      fmt::format("--skip-recovery={}", settings.skips_recovery)};
  for (const Fault& fault : settings.faults) {
    arguments.push_back(fmt::format("--fault={},{},{},{}", static_cast<int>(fault.point),
                                    fault.booking, fault.owner, fault.signal_number));
  }
  return require_value(
      interlock::ChildProcess::spawn({arguments, log_file_, {child_socket.get()}}));
}

void ServerProcess::send_order(const Order& order) {
  send_message(socket_.get(), order);
  ++unanswered_count_;
}

std::optional<Report> ServerProcess::receive_report() {
  Report report;
  const ssize_t size = recv(socket_.get(), &report, sizeof(report), MSG_DONTWAIT);
  if (size == 0 && !has_ended_) {
    has_ended_ = true;
    is_ready_ = false;
    check_exit_status();
  }
  // ECONNRESET, for a server that died with unread orders, precedes its remaining reports.
  if (size != sizeof(report)) {
    return std::nullopt;
  }
  is_ready_ |= report.type == ReportType::ready;
  unanswered_count_ -= report.type == ReportType::confirmed ||
                       report.type == ReportType::sold_out || report.type == ReportType::failed;
  return report;
}

void ServerProcess::request_stop() { shutdown(socket_.get(), SHUT_WR); }

void ServerProcess::check_exit_status() {
  const int exit_status =
      process_.wait_for_exit(interlock::ChildProcess::kDefaultStopTimeout).value_or(-1);
  if (exit_status != 0 && exit_status != kExitStatusAfterSigkill) {
    throw StatusError({StatusCode::io_error, interlock::describe_exit(log_file_.stem().string(),
                                                                      exit_status, log_file_)});
  }
}

}  // namespace ticketing::demo
