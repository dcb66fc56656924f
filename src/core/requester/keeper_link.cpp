#include "requester/keeper_link.hpp"

namespace interlock {
namespace {

// Bounds the keeper's queue, and so the delay that one member's burst causes for the others.
constexpr std::size_t kMaxUnansweredSize = 256 * 1024;
// With the longest names and ranges, a message stays below kMaxPayloadSize.
constexpr std::size_t kMaxChangesPerMessage = 448;

}  // namespace

std::uint64_t KeeperLink::send_request(LockChangeRequest request, ReplyHandler handle_reply) {
  request.number = last_number_ + 1;
  if (request.changes.size() <= kMaxChangesPerMessage) {
    context_.outbox.append_message(frames_, request);
  } else {
    const std::vector<LockChange> changes = std::move(request.changes);
    for (std::size_t start = 0; start < changes.size(); start += kMaxChangesPerMessage) {
      const std::size_t end = std::min(start + kMaxChangesPerMessage, changes.size());
      request.changes.assign(changes.data() + start, changes.data() + end);
      request.is_continued = end != changes.size();
      context_.outbox.append_message(frames_, request);
    }
  }
  return enqueue_frames(/*is_change=*/true, std::move(handle_reply));
}

std::uint64_t KeeperLink::enqueue_frames(bool is_change, ReplyHandler handle_reply) {
  requests_.emplace_hint(requests_.end(), ++last_number_,
                         PendingRequest{std::string(frames_.get_bytes()), std::move(handle_reply),
                                        context_.now, is_change});
  frames_.clear();
  pending_change_count_ += is_change ? 1 : 0;
  send_backlog();
  return last_number_;
}

void KeeperLink::send_backlog() {
  auto entry = requests_.upper_bound(last_sent_number_);
  for (; entry != requests_.end() && unanswered_size_ < kMaxUnansweredSize; ++entry) {
    context_.outbox.send_bytes(get_node(keeper_), entry->second.frames);
    unanswered_size_ += entry->second.frames.size();
    last_sent_number_ = entry->first;
  }
  if (entry == requests_.end()) {
    last_sent_number_ = last_number_;
  }
}

void KeeperLink::handle_message(MemberId sender, const KeeperReply& reply) {
  const auto entry = requests_.find(reply.number);
  if (sender != keeper_ || entry == requests_.end() || reply.number > last_sent_number_ ||
      reply.outcome > KeeperOutcome::needs_page_probe ||
      (reply.is_continued && entry->second.is_change)) {
    throw ProtocolError(fmt::format("a keeper's reply with number={} is invalid", reply.number));
  }
  for (const LockDetails& details : reply.locks) {
    if (details.name.size() > kMaxQualifiedNameSize || details.label.size() > kMaxLabelSize) {
      throw ProtocolError("a reported lock has a name or a label of more than 255 bytes");
    }
  }
  if (reply.is_continued) {
    return entry->second.handle_reply(reply);
  }
  const PendingRequest request = std::move(requests_.extract(entry).mapped());
  unanswered_size_ -= request.frames.size();
  pending_change_count_ -= request.is_change ? 1 : 0;
  send_backlog();
  if (request.handle_reply) {
    request.handle_reply(reply);
  }
}

void KeeperLink::install_view() {
  if (std::exchange(keeper_, context_.view.get_keeper()) == context_.view.get_keeper()) {
    return;
  }
  std::vector<ReplyHandler> handlers;
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    if (entry->second.is_change) {
      ++entry;
    } else {
      handlers.push_back(std::move(entry->second.handle_reply));
      entry = requests_.erase(entry);
    }
  }
  last_sent_number_ = unanswered_size_ = 0;
  send_backlog();
  for (const ReplyHandler& handle_reply : handlers) {
    handle_reply({.outcome = KeeperOutcome::keeper_changed});
  }
}

}  // namespace interlock
