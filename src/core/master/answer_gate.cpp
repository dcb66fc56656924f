#include "master/answer_gate.hpp"

#include "protocol/handover_messages.hpp"
#include "protocol/lock_messages.hpp"

namespace interlock {

void AnswerGate::confirm_view(MonotonicTime time) {
  MonotonicTime& expiry = context_.view_lease_expiry;
  expiry = std::max(expiry, time + kViewLeasePeriod);
  confirmed_request_count_ = context_.statistics.request_count;
  context_.observer->extend_view_lease(expiry);
  send_answers_before(expiry);
}

void AnswerGate::install_view() {
  std::erase_if(answers_,
                [this](const HeldAnswer& answer) { return !context_.view.contains(answer.owner); });
  BoundLocks bound_locks;
  for (HeldAnswer& answer : answers_) {
    std::string kept_frames;
    for (std::string_view frames = answer.frames; !frames.empty();) {
      const std::string_view bytes = frames.substr(0, get_message_size(frames));
      if (prepare_flush(answer.owner, take_frame(frames), bound_locks)) {
        context_.outbox.send_bytes(get_node(answer.owner), bytes);
      } else {
        kept_frames += bytes;
      }
    }
    answer.frames = std::move(kept_frames);
  }
}

bool AnswerGate::prepare_flush(MemberId owner, const Frame& frame, BoundLocks& bound_locks) {
  const auto bind_lock = [&](const auto& message) {
    if (bound_locks.emplace(owner, message.lock).second) {
      context_.send(owner, BoundMessage{message.handle, message.lock});
    }
    return false;
  };
  switch (frame.type) {
    case GrantedMessage::kType: {
      // Only delegations and reservations have attempt=0. They are granted while the gate is open,
      // so this one has merely waited for the witness.
      const auto message = decode<GrantedMessage>(frame.payload);
      return message.attempt == 0 || bind_lock(message);
    }
    case QueuedMessage::kType:
      return bind_lock(decode<QueuedMessage>(frame.payload));
    case BoundMessage::kType:
      return bind_lock(decode<BoundMessage>(frame.payload));
    case RefusedMessage::kType:  // The master may have no record to which the lock could be bound.
      return !bound_locks.contains({owner, decode<RefusedMessage>(frame.payload).lock});
    case SuspendMessage::kType:  // The new epoch has cancelled their round.
    case ResumeMessage::kType:
      return true;
    default:
      return false;
  }
}

void AnswerGate::start_barrier(MemberBarrier& barrier) {
  has_barrier_ = true;
  barrier.start_barrier([this, start_time = context_.now] {
    has_barrier_ = false;
    confirm_view(start_time);
  });
}

[[gnu::noinline]] void AnswerGate::hold_frames(MemberId owner, std::string_view frames) {
  if (!frames.empty()) {
    answers_.push_back({context_.now, owner, std::string(frames)});
  }
}

void AnswerGate::send_answers_before(MonotonicTime time) {
  for (; !answers_.empty() && answers_.front().time < time; answers_.pop_front()) {
    if (const HeldAnswer& answer = answers_.front(); context_.view.contains(answer.owner)) {
      context_.outbox.send_bytes(get_node(answer.owner), answer.frames);
    }
  }
}

}  // namespace interlock
