#pragma once

#include <cstdint>

#include "server/resp_parser.hpp"
#include "server/resp_writer.hpp"

namespace interlock::server {

class ClientSession;

// The commands of one connection between MULTI and EXEC.
//
// They stay at the start of the connection's input. EXEC writes the header of an array, and they
// then run as any pipeline does, so their replies are its elements. The EXEC that follows them in
// the input then runs too, and ends the block. The array is withheld until then, or up to
// kMaxUnsentOutputSize, since a partial one hangs some libraries after their reconnection.
//
// Invariant: no command of a block runs unless all of them are valid, none got LOCKSLOST as it was
// queued, and EXEC has arrived.
//
// Not thread-safe.
class CommandBlock {
 public:
  void begin_queueing() {
    state_ = State::queueing;
    has_session_begin_ = false;
  }
  // Whether the next command of the input goes to queue_command().
  bool is_queueing() const { return state_ == State::queueing || state_ == State::aborted; }
  // The offset of that command in the input.
  std::size_t get_queued_size() const { return queued_size_; }
  // Replies to a command of `command_size` bytes. Returns the bytes of input to discard.
  std::size_t queue_command(Arguments arguments, std::size_t command_size, ClientSession& session);

  // Whether the array is incomplete. A push must then go to get_push_writer().
  bool is_executing() const { return state_ == State::executing; }
  RespWriter& get_push_writer() { return pushes_; }
  // Writes the pushes that have waited for the end of the array.
  void end_execution(RespWriter& writer);

 private:
  enum class State : std::uint8_t { none, queueing, aborted, executing };

  // Returns the size of the commands that were queued.
  std::size_t leave_queue(State next_state);

  State state_ = State::none;
  std::size_t queued_size_ = 0;
  std::int64_t queued_count_ = 0;
  bool has_session_begin_ = false;  // Among the queued commands.
  RespWriter pushes_;
};

}  // namespace interlock::server
