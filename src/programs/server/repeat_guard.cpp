#include "server/repeat_guard.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "server/commands.hpp"

namespace interlock::server {

Progress RepeatGuard::run_command(ClientSession& session, Arguments arguments,
                                  std::string_view bytes) {
  if (!is_incomplete_ && !session.allows_unguarded_writes()) {
    ServerState& server = session.get_server();
    latest_command_ = {session.get_process_id(), CommandDigest::hash_command(bytes),
                       session.get_client_lock_count()};
    start_time_ = server.now;
    InterruptedCommands& commands = server.interrupted_commands;
    if (const std::size_t lost_count = commands.is_empty()
                                           ? 0
                                           : commands.take_repeat(latest_command_, session.get_id(),
                                                                  server.now)) [[unlikely]] {
      session.get_writer().write_error(
          "LOCKSLOST",
          fmt::format("this command has not run: process {} repeats it from a closed connection, "
                      "whose locks have ended (lock_count={}); restart the transaction, and keep "
                      "each TIMEOUT below the library's read timeout",
                      session.get_process_id(), lost_count));
      return Progress::done;
    }
  }
  const Progress progress = server::run_command(session, arguments);
  is_incomplete_ = progress != Progress::done;
  return progress;
}

void RepeatGuard::record_hang_up(ClientSession& session) {
  if (!last_older_connection_) {
    last_older_connection_ = session.get_server().accepted_connection_count;
  }
}

bool RepeatGuard::record_close(ClientSession& session, bool has_undelivered_reply,
                               bool is_termination) {
  ServerState& server = session.get_server();
  if (session.allows_unguarded_writes() || !(has_undelivered_reply || is_incomplete_) ||
      !(is_termination || server.interrupted_commands.can_have_timed_out(start_time_))) {
    return false;
  }
  // The locks that the command itself has released are not lost.
  latest_command_.lock_count =
      std::min(latest_command_.lock_count, session.get_client_lock_count());
  server.interrupted_commands.add_command(
      latest_command_, last_older_connection_.value_or(server.accepted_connection_count),
      server.now);
  return true;
}

}  // namespace interlock::server
