// Sends this node's requests to the keeper, in order.
#pragma once

#include <boost/container/small_vector.hpp>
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
    request.number = create_request(/*is_change=*/false);
    context_.outbox.append_message(frames_, request);
    store_frames(request.number);
    finish_request(request.number, std::move(handle_reply));
    return request.number;
  }

  // A large LockChangeRequest is encoded in parts. Later requests wait until it is finished or
  // discarded. Returns its number.
  std::uint64_t begin_request() { return create_request(/*is_change=*/true); }
  void append_part(std::uint64_t number, LockChangeRequest part);
  // Needs a last part without is_continued.
  void finish_request(std::uint64_t number, ReplyHandler handle_reply);
  void discard_request(std::uint64_t number);

  // Such a request is also sent in parts, one for each call.
  bool has_partly_sent_request() const { return sent_part_count_ != 0; }
  void send_backlog();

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
    boost::container::small_vector<std::string, 1> parts;  // Each has whole frames.
    std::size_t size = 0;
    bool is_finished = false;
    ReplyHandler handle_reply;
    MonotonicTime start_time;
    bool is_change = false;
  };

  std::uint64_t create_request(bool is_change);
  // Makes `frames_` the next part of that request.
  void store_frames(std::uint64_t number);

  NodeContext& context_;
  MemberId keeper_ = MemberId::none;
  std::map<std::uint64_t, PendingRequest> requests_;
  ByteQueue frames_;  // Of the request that is being encoded.
  std::uint64_t last_number_ = 0;
  std::uint64_t last_sent_number_ = 0;
  std::size_t sent_part_count_ = 0;  // Of the request that follows.
  std::size_t unanswered_size_ = 0;
  std::size_t pending_change_count_ = 0;
};

}  // namespace interlock
