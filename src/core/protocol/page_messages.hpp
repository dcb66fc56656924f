// Messages that carry pages and commit numbers. docs/internals/pages.md explains them.
#pragma once

#include <optional>
#include <string_view>

#include "base/member_id.hpp"
#include "protocol/frame.hpp"

namespace interlock {

inline constexpr std::uint32_t kFirstPageProtocolVersion = 8;

// The names of page guards start with it. Exclusion does not apply to them.
inline constexpr std::string_view kPageGuardPrefix = "interlock/page/";

// Names the bytes of one attachment. It is never reused, unlike the application's version.
struct PageStamp {
  MemberId writer = MemberId::none;
  std::uint64_t sequence = 0;

  bool operator==(const PageStamp&) const = default;
};

// Asks for the page with `stamp`, or else for the receiver's unwritten page of `name`.
struct PageRequestMessage {
  static constexpr MessageType kType = 152;
  static constexpr std::uint32_t kFirstVersion = kFirstPageProtocolVersion;
  std::uint64_t query = 0;
  std::string_view name;
  PageStamp stamp;
};

struct PageField {
  PageStamp stamp;
  std::uint64_t version = 0;
  std::string_view bytes;
};

// Answers a PageRequestMessage. With query 0, it precedes a grant that the receiver awaits.
struct PageMessage {
  static constexpr MessageType kType = 153;
  static constexpr std::uint32_t kFirstVersion = kFirstPageProtocolVersion;
  static constexpr bool kNeedsNoAnswer = true;
  std::uint64_t query = 0;
  std::string_view name;
  std::optional<PageField> page;
};

// The sender has consumed `size` more bytes of the receiver's page window.
struct PageCreditMessage {
  static constexpr MessageType kType = 154;
  static constexpr std::uint32_t kFirstVersion = kFirstPageProtocolVersion;
  static constexpr bool kNeedsNoAnswer = true;
  std::uint32_t size = 0;
};

// The disk has `version` of the page, or a later one.
struct PageWrittenMessage {
  static constexpr MessageType kType = 155;
  static constexpr std::uint32_t kFirstVersion = kFirstPageProtocolVersion;
  static constexpr bool kNeedsNoAnswer = true;
  std::string_view name;
  std::uint64_t version = 0;
};

// A hint from the master: a lock of the receiver blocks `waiter`, which is first in the queue.
struct PageWaiterMessage {
  static constexpr MessageType kType = 156;
  static constexpr std::uint32_t kFirstVersion = kFirstPageProtocolVersion;
  static constexpr bool kNeedsNoAnswer = true;
  std::string_view name;
  MemberId waiter = MemberId::none;
  bool is_writer = false;  // The lock holds PW or EX, so its page is yet to be attached.
};

// The Outbox inserts it before the next lock message to each node, whenever the number has risen.
struct CommitNumberMessage {
  static constexpr MessageType kType = 157;
  static constexpr std::uint32_t kFirstVersion = kFirstPageProtocolVersion;
  static constexpr bool kNeedsNoAnswer = true;
  std::uint64_t number = 0;
};

}  // namespace interlock
