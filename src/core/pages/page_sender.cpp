#include "pages/page_sender.hpp"

namespace interlock {
namespace {

// Includes a bound on the name and the other fields of the message.
constexpr std::uint32_t get_window_cost(std::size_t byte_count) { return byte_count + 512; }

}  // namespace

void PageSender::send_page(MemberId receiver, std::uint64_t query, std::string_view name,
                           SharedPage page) {
  if (!page || !context_.view.contains(receiver)) {
    return context_.send(receiver, PageMessage{query, name});
  }
  const NodeId node = get_node(receiver);
  if ((!peers_[node].queue.empty() || !try_send_page(node, query, name, *page)) && query != 0) {
    peers_[node].queue.push_back({query, std::string(name), std::move(page)});
  }
}

bool PageSender::try_send_page(NodeId node, std::uint64_t query, std::string_view name,
                               const Page& page) {
  static_assert(kMinCreditSize + get_window_cost(kMaxPageSize) <= kWindowSize);
  const std::uint32_t sent_size = peers_[node].sent_size + get_window_cost(page.bytes.size());
  if (sent_size > kWindowSize) {
    return false;
  }
  peers_[node].sent_size = sent_size;
  context_.outbox.send(node,
                       PageMessage{query, name, PageField{page.stamp, page.version, page.bytes}});
  return true;
}

void PageSender::record_receipt(MemberId sender, const PageMessage& message) {
  std::uint32_t& size = peers_[get_node(sender)].received_size;
  size += message.page ? get_window_cost(message.page->bytes.size()) : 0;
  if (size >= kMinCreditSize) {
    context_.send(sender, PageCreditMessage{std::exchange(size, 0)});
  }
}

void PageSender::handle_message(MemberId sender, const PageCreditMessage& message) {
  const NodeId node = get_node(sender);
  auto& [sent_size, received_size, queue] = peers_[node];
  if (message.size > sent_size) {
    throw ProtocolError(
        fmt::format("a page credit of size={} exceeds sent_size={}", message.size, sent_size));
  }
  sent_size -= message.size;
  while (!queue.empty() &&
         try_send_page(node, queue.front().query, queue.front().name, *queue.front().page)) {
    queue.pop_front();
  }
}

void PageSender::install_view(const View& previous_view) {
  visit_nodes(previous_view.nodes, [&](NodeId node) {
    if (!context_.view.contains(previous_view.members[node])) {
      peers_[node] = {};
    }
  });
}

}  // namespace interlock
