#include "dispatch/operation_reader.hpp"

#include <algorithm>

namespace interlock::detail {
namespace {

bool has_later_ticket(const SessionState* first, const SessionState* second) {
  return first->next_operation.ticket > second->next_operation.ticket;
}

}  // namespace

std::size_t OperationReader::get_bitmap_size() const {
  return std::min(channel_.header.last_block.load(), kMaxBlockCount - 1) / 64 + 1;
}

bool OperationReader::has_submissions() const {
  return !ready_sessions_.empty() ||
         std::ranges::any_of(std::span(channel_.header.ready_blocks).first(get_bitmap_size()),
                             [](const auto& word) { return word.load() != 0; });
}

[[gnu::noinline]] void OperationReader::begin_round() {
  ++round_count_;
  ticket_end_ = channel_.header.next_ticket;
  if (!ready_sessions_.empty() && ready_sessions_.front()->next_operation.ticket >= ticket_end_) {
    throw SessionError("an operation has a ticket that was never taken");
  }
  const std::size_t bitmap_size = get_bitmap_size();
  for (std::size_t index = 0; index < bitmap_size; ++index) {
    std::atomic<std::uint64_t>& word = channel_.header.ready_blocks[index];
    for (std::uint64_t bits = word != 0 ? word.exchange(0) : 0; bits != 0; bits &= bits - 1) {
      SessionState& session = find_or_add_session(index * 64 + std::countr_zero(bits));
      session.submissions.load_write_position();
      if (!session.is_ready) {
        add_if_ready(session);
      }
    }
  }
}

bool OperationReader::take_submission(Submission& submission) {
  if (ready_sessions_.empty() || ready_sessions_.front()->next_operation.ticket >= ticket_end_) {
    return false;
  }
  SessionState& session = *ready_sessions_.front();
  submission.session = &session;
  submission.operation = session.next_operation;
  submission.payload = session.submissions.take_payload(session.next_operation, payload_);
  if (ready_sessions_.size() == 1 && session.submissions.peek_operation(session.next_operation)) {
    return true;
  }
  std::ranges::pop_heap(ready_sessions_, has_later_ticket);
  ready_sessions_.pop_back();
  add_if_ready(session);
  return true;
}

[[gnu::noinline]] void OperationReader::add_if_ready(SessionState& session) {
  session.is_ready = session.submissions.peek_operation(session.next_operation);
  if (session.is_ready) {
    ready_sessions_.push_back(&session);
    std::ranges::push_heap(ready_sessions_, has_later_ticket);
  }
}

SessionState& OperationReader::find_or_add_session(std::uint32_t block_index) {
  if (block_index < sessions_.size() && sessions_[block_index]) [[likely]] {
    return *sessions_[block_index];
  }
  if (block_index == 0 || block_index >= kMaxBlockCount) {
    throw SessionError("a ready bit names no session");
  }
  auto& block = channel_.map_block<SessionBlock>(block_index);
  if (block.submissions.write_position == 0) {
    throw SessionError("a ready bit names a session that has submitted nothing");
  }
  sessions_.resize(std::max<std::size_t>(sessions_.size(), block_index + 1));
  Port& port = ports_.add_port(owner_, block.completions);
  port.reply_buffer = block.reply;
  sessions_[block_index] = std::make_unique<SessionState>(SessionState{block, port});
  return *sessions_[block_index];
}

}  // namespace interlock::detail
