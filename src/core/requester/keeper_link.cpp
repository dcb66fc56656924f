#include "requester/keeper_link.hpp"

namespace interlock {
namespace {

// Bounds the keeper's queue, and so the delay that one member's burst causes for the others.
constexpr std::size_t kMaxUnansweredSize = 256 * 1024;
// With the longest names and ranges, a message stays below kMaxPayloadSize.
constexpr std::size_t kMaxChangesPerMessage = 448;

}  // namespace

std::uint64_t KeeperLink::send_request(LockChangeRequest request, ReplyHandler handle_reply) {
  const std::uint64_t number = begin_request();
  append_part(number, std::move(request));
  finish_request(number, std::move(handle_reply));
  return number;
}

std::uint64_t KeeperLink::create_request(bool is_change) {
  requests_.emplace_hint(requests_.end(), ++last_number_,
                         PendingRequest{.start_time = context_.now, .is_change = is_change});
  pending_change_count_ += is_change ? 1 : 0;
  return last_number_;
}

void KeeperLink::append_part(std::uint64_t number, LockChangeRequest part) {
  part.number = number;
  if (part.changes.size() <= kMaxChangesPerMessage) {
    context_.outbox.append_message(frames_, part);
  } else {
    const std::vector<LockChange> changes = std::move(part.changes);
    const bool is_continued = part.is_continued;
    for (std::size_t start = 0; start < changes.size(); start += kMaxChangesPerMessage) {
      const std::size_t end = std::min(start + kMaxChangesPerMessage, changes.size());
      part.changes.assign(changes.data() + start, changes.data() + end);
      part.is_continued = is_continued || end != changes.size();
      context_.outbox.append_message(frames_, part);
    }
  }
  store_frames(number);
}

void KeeperLink::store_frames(std::uint64_t number) {
  PendingRequest& request = requests_.at(number);
  request.size += request.parts.emplace_back(frames_.get_bytes()).size();
  frames_.clear();
}

void KeeperLink::finish_request(std::uint64_t number, ReplyHandler handle_reply) {
  PendingRequest& request = requests_.at(number);
  request.handle_reply = std::move(handle_reply);
  request.is_finished = true;
  send_backlog();
}

void KeeperLink::discard_request(std::uint64_t number) {
  requests_.erase(number);
  --pending_change_count_;
  send_backlog();
}

void KeeperLink::send_backlog() {
  auto entry = requests_.upper_bound(last_sent_number_);
  for (; entry != requests_.end() && entry->second.is_finished &&
         unanswered_size_ < kMaxUnansweredSize;
       ++entry) {
    const PendingRequest& request = entry->second;
    context_.outbox.send_bytes(get_node(keeper_), request.parts[sent_part_count_++]);
    if (sent_part_count_ != request.parts.size()) {
      return;
    }
    sent_part_count_ = 0;
    unanswered_size_ += request.size;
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
  unanswered_size_ -= request.size;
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
  last_sent_number_ = sent_part_count_ = unanswered_size_ = 0;
  send_backlog();
  for (const ReplyHandler& handle_reply : handlers) {
    handle_reply({.outcome = KeeperOutcome::keeper_changed});
  }
}

}  // namespace interlock
