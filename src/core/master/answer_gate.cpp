#include "master/answer_gate.hpp"

namespace interlock {

void AnswerGate::confirm_view(MonotonicTime time) {
  MonotonicTime& expiry = context_.view_lease_expiry;
  expiry = std::max(expiry, time + kViewLeasePeriod);
  confirmed_request_count_ = context_.statistics.request_count;
  context_.observer->extend_view_lease(expiry);
  send_answers_before(expiry);
}

void AnswerGate::install_view() {
  if (context_.is_demoted()) {
    required_expiry_ = MonotonicTime::min();  // The answers are void.
  } else if (!answers_.empty()) {
    required_expiry_ = answers_.back().time + Duration(1);
  }
  send_answers_before(kNever);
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
