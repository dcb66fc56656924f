#include "server/command_block.hpp"

#include <fmt/core.h>

#include <utility>

#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

Status validate_queued_command(Arguments arguments, std::size_t block_size) {
  if (matches_keyword(arguments[0], "MULTI") || matches_keyword(arguments[0], "ATTACH")) {
    return {StatusCode::invalid_argument,
            fmt::format("{} is not allowed after MULTI", quote_argument(arguments[0]))};
  }
  if (block_size > kMaxCommandBlockSize) {
    return {StatusCode::invalid_argument,
            fmt::format("the commands after MULTI have {} bytes; the limit is {}", block_size,
                        kMaxCommandBlockSize)};
  }
  return validate_command(arguments);
}

}  // namespace

std::size_t CommandBlock::leave_queue(State next_state) {
  state_ = next_state;
  queued_count_ = 0;
  return std::exchange(queued_size_, 0);
}

std::size_t CommandBlock::queue_command(Arguments arguments, std::size_t command_size,
                                        ClientSession& session) {
  RespWriter& writer = session.get_writer();
  const auto is_command = [arguments](std::string_view name) {
    return arguments.size() == 1 && matches_keyword(arguments[0], name);
  };
  if (is_command("QUIT")) {
    return leave_queue(State::none);  // It stays in the input, and runs next.
  }
  if (is_command("DISCARD")) {
    writer.write_ok();
    return leave_queue(State::none) + command_size;
  }
  if (is_command("EXEC") && state_ == State::aborted) {
    writer.write_error("EXECABORT", "no command has run, because one after MULTI was refused");
    return leave_queue(State::none) + command_size;
  }
  if (is_command("EXEC")) {
    writer.withhold_output();
    writer.begin_array(queued_count_);
    leave_queue(State::executing);
    return 0;
  }
  const std::size_t block_size = queued_size_ + command_size;
  if (arguments.empty()) {  // A blank line has no reply.
    if (block_size > kMaxCommandBlockSize) {
      return leave_queue(State::aborted) + command_size;
    }
  } else if (const Status status = validate_queued_command(arguments, block_size);
             !status.is_ok()) {
    writer.write_error(status);
    state_ = State::aborted;
  } else if (!has_session_begin_ && refuse_after_lock_loss(session, arguments)) {
    state_ = State::aborted;  // Some libraries raise no error for an element of EXEC's reply.
  } else {
    has_session_begin_ |= matches_keyword(arguments[0], "SESSION.BEGIN");
    writer.write_status("QUEUED");
    ++queued_count_;
  }
  queued_size_ = block_size;
  return state_ == State::aborted ? leave_queue(State::aborted) : 0;
}

void CommandBlock::end_execution(RespWriter& writer) {
  state_ = State::none;
  writer.release_output();
  pushes_.get_buffer().move_bytes_to(writer.get_buffer());
}

}  // namespace interlock::server
