// The flow control of pages.
#pragma once

#include <deque>

#include "pages/page.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

// At most kWindowSize bytes of pages are in the stream to a node, so no more than that is ever
// ahead of a lock message or a heartbeat. Further pages wait here, by reference. Not thread-safe.
class PageSender {
 public:
  static constexpr std::uint32_t kWindowSize = 96 * 1024 + 512;

  explicit PageSender(NodeContext& context) : context_(context) {}

  // `page` may be null. An unrequested page, with query 0, is dropped if the window is full.
  void send_page(MemberId receiver, std::uint64_t query, std::string_view name, SharedPage page);
  // Returns the window of `message` to its sender.
  void record_receipt(MemberId sender, const PageMessage& message);
  // Throws ProtocolError.
  void handle_message(MemberId sender, const PageCreditMessage& message);
  void install_view(const View& previous_view);

 private:
  // The receiver returns no less, so the rest of the window must fit the largest page.
  static constexpr std::uint32_t kMinCreditSize = 32 * 1024;

  struct QueuedPage {
    std::uint64_t query = 0;
    std::string name;
    SharedPage page;
  };
  struct Peer {
    std::uint32_t sent_size = 0;      // Without a credit so far.
    std::uint32_t received_size = 0;  // The same.
    std::deque<QueuedPage> queue;
  };

  bool try_send_page(NodeId node, std::uint64_t query, std::string_view name, const Page& page);

  NodeContext& context_;
  std::array<Peer, kMaxNodeCount> peers_;
};

}  // namespace interlock
