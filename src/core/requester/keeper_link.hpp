// Sends this node's requests to the keeper, in order.
#pragma once

#include <functional>
#include <map>

#include "protocol/node_context.hpp"
#include "protocol/persistent_lock_messages.hpp"

namespace interlock {

// Each request gets one reply, in any order. A LockChangeRequest is repeated to the next keeper,
// which tells from its number whether the log has it. Any other request then ends with
// KeeperOutcome::keeper_changed. Not thread-safe.
class KeeperLink {
 public:
  // Runs inside a message handler or install_view(). It may be empty.
  using ReplyHandler = std::function<void(const KeeperReply&)>;

  explicit KeeperLink(NodeContext& context) : context_(context) {}

  // These set request.number, and return it.
  std::uint64_t send_request(LockChangeRequest request, ReplyHandler handle_reply);
  template <typename Request>
  std::uint64_t send_request(Request request, ReplyHandler handle_reply) {
    request.number = last_number_ + 1;
    context_.outbox.append_message(frames_, request);
    return enqueue_frames(/*is_change=*/false, std::move(handle_reply));
  }

  // Throws ProtocolError.
  void handle_message(MemberId sender, const KeeperReply& reply);
  void install_view();

  bool has_pending_change() const { return pending_change_count_ != 0; }
  // Whether a request waits for the replies to earlier ones before it is sent.
  bool has_backlog() const { return last_sent_number_ != last_number_; }
  // The time for which the oldest request has had no reply, or zero.
  Duration get_pending_age() const {
    return requests_.empty() ? Duration() : context_.now - requests_.begin()->second.start_time;
  }

 private:
  struct PendingRequest {
    std::string frames;
    ReplyHandler handle_reply;
    MonotonicTime start_time;
    bool is_change = false;
  };

  std::uint64_t enqueue_frames(bool is_change, ReplyHandler handle_reply);
  void send_backlog();

  NodeContext& context_;
  MemberId keeper_ = MemberId::none;
  std::map<std::uint64_t, PendingRequest> requests_;
  ByteQueue frames_;  // Of the request that is being encoded.
  std::uint64_t last_number_ = 0;
  std::uint64_t last_sent_number_ = 0;
  std::size_t unanswered_size_ = 0;
  std::size_t pending_change_count_ = 0;
};

}  // namespace interlock
