// Keeps a master from answering once another node may have taken its names over.
#pragma once

#include <deque>
#include <set>

#include "protocol/member_barrier.hpp"

namespace interlock {

// A view is *confirmed* at a time if the disk, or every member, had no later one after that time.
// An answer leaves only if its decision precedes a confirmation, or follows it by less than this.
// Revocable grants are usable for as long.
// Two renewals fit by default, so a healthy node never waits. See journal/view-lease.md.
inline constexpr Duration kViewLeasePeriod = std::chrono::milliseconds(100);

// Holds the other answers in their order. If this node has been demoted meanwhile, it discards
// them, and the requesters resend the requests with their ages. Not thread-safe.
class AnswerGate {
 public:
  explicit AnswerGate(NodeContext& context) : context_(context) {}

  template <typename Message>
  void send(MemberId owner, const Message& message) {
    if (!context_.view.contains(owner)) {
      return;
    }
    if (is_open()) [[likely]] {
      context_.outbox.send(get_node(owner), message);
    } else {
      ByteQueue frame;
      context_.outbox.append_message(frame, message);
      hold_frames(owner, frame.get_bytes());
    }
  }
  // `frames` are whole messages for this node's requester.
  void send_local_frames(std::string_view frames) {
    is_open() ? context_.outbox.send_bytes(context_.get_local_node(), frames)
              : hold_frames(context_.self, frames);
  }

  // No answer is held while it is open.
  bool is_open() const { return context_.is_view_lease_valid(); }
  void confirm_view(MonotonicTime time);
  // Call it before the flush marker of a new epoch, after which a requester resends each lock that
  // is not bound. The new view may be outdated too, so grants and positions stay held, and their
  // locks are only bound.
  void install_view();
  // This node is no longer the master that decided the held answers.
  void discard_answers() { answers_.clear(); }

  // While a closed gate affects requests, the members are asked too, so that a slow disk delays
  // nothing.
  bool needs_barrier() const {
    return !is_open() && !has_barrier_ &&
           (!answers_.empty() || context_.statistics.request_count != confirmed_request_count_);
  }
  void start_barrier(MemberBarrier& barrier);

 private:
  struct HeldAnswer {
    MonotonicTime time;
    MemberId owner = MemberId::none;
    std::string frames;
  };

  using BoundLocks = std::set<std::pair<MemberId, LockId>>;

  // Returns whether `frame` must precede the flush marker. Otherwise binds any lock that it
  // answers.
  bool prepare_flush(MemberId owner, const Frame& frame, BoundLocks& bound_locks);
  void hold_frames(MemberId owner, std::string_view frames);
  void send_answers_before(MonotonicTime time);

  NodeContext& context_;
  std::deque<HeldAnswer> answers_;             // Each has a time of at least view_lease_expiry.
  std::uint64_t confirmed_request_count_ = 0;  // This node's, at the latest confirmation.
  bool has_barrier_ = false;
};

}  // namespace interlock
