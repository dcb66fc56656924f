#include "ticketing/demo/server_process.hpp"

#include <fmt/core.h>

#include <csignal>

#include "cluster/local_cluster.hpp"
#include "posix/files.hpp"

namespace ticketing::demo {
namespace {

using interlock::StatusCode;

constexpr int kExitStatusAfterSigkill = 128 + SIGKILL;

}  // namespace

ServerProcess::ServerProcess(interlock::SpawnOptions options)
    : log_file_(options.log_file), process_(spawn_process(std::move(options))) {}

interlock::ChildProcess ServerProcess::spawn_process(interlock::SpawnOptions options) {
  std::array<int, 2> sockets{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()) != 0) {
    throw StatusError(interlock::posix::make_file_error("create a socket for", log_file_));
  }
  socket_ = interlock::posix::FileDescriptor(sockets[0]);
  const interlock::posix::FileDescriptor child_socket(sockets[1]);
  options.arguments.push_back(fmt::format("--socket={}", child_socket.get()));
  options.inherited_descriptors.push_back(child_socket.get());
  return require_value(interlock::ChildProcess::spawn(options));
}

void ServerProcess::add_order(const Order& order) {
  unsent_orders_.push_back(order);
  unanswered_count_ += order.type != OrderType::get_statistics;
}

void ServerProcess::send_orders() { send_messages(socket_.get(), unsent_orders_, MSG_DONTWAIT); }

std::span<const Report> ServerProcess::receive_reports() {
  if (has_ended()) {
    return {};
  }
  const std::span<const Report> reports = receiver_.receive_messages(socket_.get());
  if (has_ended()) {
    is_ready_ = false;
    check_exit_status();
  }
  for (const Report& report : reports) {
    is_ready_ |= report.type == ReportType::ready;
    unanswered_count_ -= report.is_answer();
  }
  return reports;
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
