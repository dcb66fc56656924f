#pragma once

#include <optional>

#include "server/client_session.hpp"
#include "server/interrupted_commands.hpp"

namespace interlock::server {

// One connection's use of InterruptedCommands: it refuses a repeat that would hide a loss of locks,
// and adds the connection's own unanswered command at its close.
//
// It exempts a connection that has sent DISK.UNGUARDED, whose client never reconnects.
// Not thread-safe.
class RepeatGuard {
 public:
  // As the function of that name, or replies LOCKSLOST. `bytes` is the command as it was sent.
  Progress run_command(ClientSession& session, Arguments arguments, std::string_view bytes);
  // The client has closed the connection. Must precede the accept of any later connection.
  void record_hang_up(ClientSession& session);
  // Precedes ClientSession::close(). Returns whether a command was interrupted.
  bool record_close(ClientSession& session, bool has_undelivered_reply, bool is_termination);

 private:
  CommandDigest latest_command_;
  MonotonicTime start_time_;
  std::optional<ConnectionId> last_older_connection_;
  bool is_incomplete_ = false;  // The latest command must run again.
};

}  // namespace interlock::server
