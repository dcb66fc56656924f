// The bytes of one attachment, and the outcome of a read.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "protocol/page_messages.hpp"

namespace interlock {

struct Page {
  PageStamp stamp;
  std::uint64_t version = 0;
  std::string bytes;
};

// A page is immutable, so the store, the send queues and the readers share it.
using SharedPage = std::shared_ptr<const Page>;

// What a page counts against max_page_memory_mib. The constant covers its records and locks.
constexpr std::uint64_t get_page_memory_size(std::size_t byte_count) { return byte_count + 1024; }

struct PageResult {
  PageState state = PageState::unknown;
  SharedPage page;  // May be null, unless `state` is `current` or `copy_or_disk`.
};

// Neither may call the engine.
using PageCallback = std::function<void(const PageResult&)>;
using ProtectionCallback = std::function<void()>;

}  // namespace interlock
