#include "server/connection.hpp"

#include <algorithm>
#include <cctype>

#include "runtime/server_hooks.hpp"
#include "server/commands.hpp"
#include "server/connection_set.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

constexpr std::size_t kMaxDeferredOutputSize = std::size_t{16} << 10;
// A hand-over to the engine's thread costs about as much as the crossings of two commands.
constexpr std::size_t kMinHandOverCommandCount = 3;

// A false match, as in a name, only keeps the old mode of an exchange until that command has run.
bool may_contain_write(std::string_view commands) {
  constexpr std::string_view kName = "DISK.WRITE";
  return std::search(commands.begin(), commands.end(), kName.begin(), kName.end(),
                     [](unsigned char left, char right) { return std::toupper(left) == right; }) !=
         commands.end();
}

}  // namespace

Connection::Connection(ConnectionId id, posix::FileDescriptor socket, int epoll,
                       IoThreadPool& io_threads, ServerState& server)
    : socket_(std::move(socket), epoll, id, io_threads),
      session_(id, socket_.get_peer_process_id(), socket_.get_peer_user_id(), server) {
  session_.set_close_check([this] { return socket_.poll_peer_closed(); });
}

bool Connection::should_read() const {
  return socket_.is_readable() && !session_.has_input_ended() &&
         (pause_ == Pause::input_needed ||
          (pause_ != Pause::slice_used && input_.get_size() < kMaxReadAheadSize));
}

void Connection::read_input() {
  if (should_read() && !is_writing()) {
    socket_.read_input(input_);
  }
}

void Connection::queue_command(Arguments arguments, std::size_t size) {
  session_.record_activity();
  if (const std::size_t discarded_size =
          session_.get_block().queue_command(arguments, size, session_)) {
    input_.consume(discarded_size);
    prefetch_cursor_ = {};
  }
}

Connection::Pause Connection::run_commands(auto&& is_wrong_thread, auto&& end_command) {
  ServerState& server = session_.get_server();
  RespWriter& writer = session_.get_writer();
  CommandBlock& block = session_.get_block();
  const std::size_t initial_input_size = input_.get_size();
  const std::size_t initial_output_size = writer.get_unsent_size();
  for (std::size_t count = 0;
       count < max_command_count_ && initial_input_size - input_.get_size() < kMaxBytesPerSlice &&
       writer.get_unsent_size() - initial_output_size < kMaxBytesPerSlice;
       ++count) {
    if (input_.is_empty() || session_.has_input_ended()) {
      return Pause::input_needed;
    }
    if (session_.is_busy()) {
      return Pause::command_blocked;
    }
    if (writer.get_unsent_size() >= kMaxUnsentOutputSize) {
      writer.release_output();
      return Pause::output_full;
    }
    const ParseResult result =
        server.parser.parse_command(input_.get_bytes().substr(block.get_queued_size()));
    if (result == ParseResult::incomplete) {
      return Pause::input_needed;
    }
    if (result == ParseResult::malformed) {
      session_.reply_with_error("Protocol error: " + server.parser.get_error());
      session_.end_input();
      continue;
    }
    const Arguments arguments = server.parser.get_arguments();
    if (block.is_queueing()) [[unlikely]] {
      queue_command(arguments, server.parser.get_command_size());
      continue;
    }
    if (is_wrong_thread(arguments)) {
      return Pause::wrong_thread;
    }
    const Progress progress = arguments.empty() ? Progress::done : run_command(session_, arguments);
    if (progress != Progress::done) {
      return progress == Progress::blocked ? Pause::command_blocked : Pause::slice_used;
    }
    ++server.command_count;
    consume_command(server.parser.get_command_size());
    session_.record_activity();
    end_command();
  }
  return Pause::slice_used;
}

Connection::Pause Connection::run_commands_on_engine_thread() {
  Pause pause = Pause::wrong_thread;
  run_on_engine_thread(session_.get_server().service->node,
                       [&](const OperationRunner& run_operations) {
                         pause = run_commands(std::not_fn(is_lock_command), [&] {
                           if (session_.has_pending_reply()) {
                             run_operations();
                             session_.get_server().connections->poll_session_events(session_);
                           }
                         });
                         prefetch_commands();
                       });
  return pause == Pause::wrong_thread ? Pause::slice_used : pause;
}

void Connection::run_time_slice(bool may_use_engine_thread, std::size_t max_command_count) {
  max_command_count_ = max_command_count;
  session_.run_task_slice();
  if (!socket_.is_open()) {
    return;
  }
  confirm_read_exchanges();
  ServerState& server = session_.get_server();
  pause_ = run_commands(
      [&](Arguments arguments) {
        return may_use_engine_thread &&
               input_.get_size() >= kMinHandOverCommandCount * server.parser.get_command_size() &&
               !session_.is_fenced() && server.service && !session_.get_lockspace().needs_check() &&
               is_lock_command(arguments) && server.connections->record_pipeline(session_.get_id());
      },
      [] {});
  if (pause_ == Pause::wrong_thread) {
    pause_ = run_commands_on_engine_thread();
  }
  if (const std::optional<std::string>& lockspace = session_.get_attached_lockspace()) {
    attach_process(server.service->node, release_socket(), *lockspace);
    session_.close();
    return;
  }
  prefetch_commands();
  // What a client sent just before it closed gets this one time slice.
  if (socket_.has_peer_closed() && !(pause_ == Pause::input_needed && should_read())) {
    close_connection();
  }
}

void Connection::consume_command(std::size_t size) {
  input_.consume(size);
  if (prefetch_cursor_.command_count != 0) {
    --prefetch_cursor_.command_count;
    prefetch_cursor_.size -= size;
  }
}

// A queued request may wait for any length of time, so nothing is prefetched behind it.
void Connection::prefetch_commands() {
  if (!session_.has_pending_reply() || session_.is_waiting_in_queue() ||
      socket_.has_peer_closed() || session_.get_lockspace().needs_check()) {
    return;
  }
  InputCursor& cursor = prefetch_cursor_;
  RespParser& parser = session_.get_server().parser;
  while (cursor.command_count < std::min(kMaxPrefetchedCommandCount, max_command_count_) &&
         cursor.size < kMaxBytesPerSlice &&
         parser.parse_command(input_.get_bytes().substr(cursor.size)) == ParseResult::complete) {
    const Arguments arguments = parser.get_arguments();
    if (!arguments.empty()) {
      prefetch_command(session_, arguments);
    }
    ++cursor.command_count;
    cursor.size += parser.get_command_size();
  }
}

bool Connection::can_defer_output() {
  const std::size_t size = session_.get_writer().get_output().get_size();
  const bool has_push = session_.take_push_flag();
  return !has_push && !socket_.can_continue_write() && size > 0 && size < kMaxDeferredOutputSize &&
         !socket_.has_peer_shut_down() && session_.has_pending_reply() &&
         !session_.is_waiting_in_queue();
}

// Peeked input stays in the socket only until a reply that is certain to follow.
bool Connection::should_write() {
  return socket_.is_open() && (!session_.get_writer().get_output().is_empty() ||
                               (socket_.has_peeked_input() && !session_.has_pending_reply()));
}

// The client may have sent a write under the old mode before it read the grant. A write that names
// its lock is refused instead, so it need not be awaited behind a queued request.
void Connection::confirm_read_exchanges() {
  if (!session_.has_sent_exchanges()) [[likely]] {
    return;
  }
  has_read_exchanges_ = has_read_exchanges_ || socket_.is_output_read();
  if (!has_read_exchanges_ || session_.has_disk_operation()) {
    return;
  }
  if ((session_.is_waiting_in_queue() && !session_.allows_unguarded_writes()) ||
      (!socket_.has_new_input() && !may_contain_write(input_.get_bytes()))) {
    session_.confirm_sent_exchanges();
  }
}

void Connection::write_output() {
  end_write();
  socket_.write_output(session_.get_writer().get_output());
  resume_after_write();
}

// The kernel tells only whether the client has read all output. So output waits here behind the
// grant of an exchange until the client has read that, which it must do first in any case.
void Connection::write_exchange_output() {
  confirm_read_exchanges();
  if (session_.has_sent_exchanges() && !has_read_exchanges_ && !session_.has_input_ended() &&
      !socket_.has_peer_shut_down()) {
    return;
  }
  write_output();
  if (session_.get_writer().get_output().is_empty() && !session_.get_block().is_executing() &&
      session_.has_unsent_exchanges()) {
    has_read_exchanges_ = false;
    session_.mark_exchanges_sent();
  }
}

void Connection::begin_write() {
  if (session_.has_unconfirmed_exchanges()) [[unlikely]] {
    return write_exchange_output();
  }
  socket_.begin_write(session_.get_writer().get_output());
  resume_after_write();
}

bool Connection::try_end_write() {
  if (!socket_.is_write_pending()) {
    end_write();
  }
  return !is_writing();
}

void Connection::end_write() {
  if (is_writing()) {
    socket_.end_write(session_.get_writer().get_output());
    resume_after_write();
  }
}

void Connection::resume_after_write() {
  if (pause_ == Pause::output_full &&
      session_.get_writer().get_unsent_size() < kMaxUnsentOutputSize) {
    pause_ = Pause::slice_used;
  }
}

posix::FileDescriptor Connection::release_socket() {
  end_write();
  return socket_.release_descriptor();
}

void Connection::close_if_ended() {
  if (socket_.is_open() && has_ended()) {
    close_connection();
  }
}

// A client that has shut down its sending side gets its replies, but does not wait in a queue.
bool Connection::has_ended() {
  if (socket_.has_peer_shut_down() && session_.is_waiting_in_queue()) {
    return true;
  }
  const bool has_more_input =
      !session_.has_input_ended() && (!socket_.has_peer_shut_down() || socket_.is_readable());
  return !has_more_input && pause_ == Pause::input_needed && !session_.is_busy() &&
         session_.get_writer().get_output().is_empty();
}

bool Connection::has_work() const {
  return session_.has_runnable_task() || socket_.can_continue_write() ||
         (socket_.is_open() &&
          (pause_ == Pause::slice_used || should_read() || socket_.has_peer_closed()));
}

void Connection::fence() {
  end_write();
  session_.fence(/*has_unstarted_command=*/!input_.is_empty() || socket_.has_new_input());
}

bool Connection::terminate(std::string_view reason) {
  if (!socket_.is_open()) {
    return false;
  }
  if (RespWriter& writer = session_.get_writer();
      writer.is_resp3() && !session_.get_block().is_executing()) {
    writer.begin_push("terminated", 1);
    writer.write_string(reason);
  }
  session_.get_server().registry->mark_closed(session_.get_id());  // The push ends its requests.
  write_output();
  close_socket();
  session_.close();
  return true;
}

void Connection::close_connection() {
  session_.get_server().registry->mark_closed(session_.get_id());
  close_socket();
  session_.close();
}

}  // namespace interlock::server
