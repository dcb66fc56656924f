// The role that moves pages between nodes. docs/internals/pages.md has the design.
#pragma once

#include "pages/page_reader.hpp"
#include "pages/page_sender.hpp"

namespace interlock {

// Engine documents the operations. Message handlers throw ProtocolError. Not thread-safe.
class PageService {
 public:
  PageService(NodeContext& context, Requester& requester, const RequesterLimits& limits);

  // Returns the lock's name, for PageLocks::await_locks().
  Result<std::string> attach_page(LockId lock, const PageImage& image, EventTarget target);
  Status read_page(LockId lock, MonotonicTime deadline, PageCallback callback);
  Status confirm_page_written(std::string_view name, std::uint64_t version);

  void handle_message(MemberId sender, const PageRequestMessage& message);
  void handle_message(MemberId sender, const PageMessage& message);
  void handle_message(MemberId sender, const PageCreditMessage& message) {
    sender_.handle_message(sender, message);
  }
  void handle_message(MemberId sender, const PageWrittenMessage& message);
  void handle_message(MemberId sender, const PageWaiterMessage& message);

  // For a new epoch.
  void install_view(const View& previous_view);
  MonotonicTime get_next_deadline() const {
    return context_.page_events.empty()
               ? std::min(locks_.get_next_deadline(), reader_.get_next_deadline())
               : context_.now;
  }
  void run_timers();

  PageLocks& get_locks() { return locks_; }
  const PageLocks& get_locks() const { return locks_; }
  const PageStore& get_store() const { return store_; }

 private:
  // A silent member is evicted earlier, unless the disk is down.
  static constexpr Duration kReadTimeout = std::chrono::milliseconds(1500);

  Status require_pages() const;
  // Sends this node's latest attachment of `name` ahead of the grant of `waiter`.
  void push_page(const std::string& name, MemberId waiter);

  NodeContext& context_;
  LockTable& table_;
  PageLocks locks_;
  PageStore store_;
  PageSender sender_{context_};
  PageReader reader_{context_, locks_, store_};
  std::uint64_t last_sequence_ = 0;
};

}  // namespace interlock
