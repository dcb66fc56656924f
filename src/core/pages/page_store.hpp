// A node's copies of pages.
#pragma once

#include <list>
#include <unordered_map>

#include "pages/page_locks.hpp"

namespace interlock {

// A name has at most two copies. The *unwritten* one is this node's latest attachment, and stays
// until the disk has its version. The *cached* one is on the disk or is another node's, so it can
// be evicted. Not thread-safe.
class PageStore {
 public:
  PageStore(NodeContext& context, PageLocks& locks, std::uint64_t max_cache_size)
      : context_(context), locks_(locks), max_cache_size_(max_cache_size) {}

  // `target` gets the event `page_written`, unless a later attachment replaces `page` first.
  void add_unwritten_page(const std::string& name, SharedPage page, EventTarget target);
  void add_cached_page(const std::string& name, SharedPage page);
  // The disk has `version`, which is at least that of each copy that this then makes evictable.
  void record_write(const std::string& name, std::uint64_t version);

  // These three return null if there is no such copy.
  SharedPage find_page(const std::string& name, PageStamp stamp) const;
  SharedPage find_unwritten_page(const std::string& name) const;
  // Returns this node's latest attachment, once for each `node`.
  SharedPage find_unsent_page(const std::string& name, NodeId node);

  // The sum of get_page_memory_size().
  std::uint64_t get_unwritten_size() const { return unwritten_size_; }
  // Returns the name and version of the first unwritten page of `lockspace` after `name`.
  std::optional<UnwrittenPage> find_next_unwritten_page(LockspaceId lockspace,
                                                        const std::string& name) const;

 private:
  struct UnwrittenCopy {
    SharedPage page;
    EventTarget target;
    NodeMask sent_nodes = 0;
  };
  struct CachedCopy {
    SharedPage page;
    std::list<std::string>::iterator position;
    NodeMask sent_nodes = 0;
  };

  using UnwrittenCopies = std::map<std::string, UnwrittenCopy>;

  UnwrittenCopies& get_unwritten_pages(const std::string& name) {
    return unwritten_pages_[context_.view.lockspaces.get_lockspace(name)];
  }
  const UnwrittenCopies& get_unwritten_pages(const std::string& name) const {
    return unwritten_pages_[context_.view.lockspaces.get_lockspace(name)];
  }
  bool is_own_page(const SharedPage& page) const { return page->stamp.writer == context_.self; }
  void remove_cached_page(const std::string& name);
  void update_ownership(const std::string& name);

  NodeContext& context_;
  PageLocks& locks_;
  const std::uint64_t max_cache_size_;
  std::array<UnwrittenCopies, kMaxLockspaceCount> unwritten_pages_;  // By LockspaceId.
  std::unordered_map<std::string, CachedCopy> cached_pages_;
  std::list<std::string> eviction_order_;
  std::uint64_t unwritten_size_ = 0;
  std::uint64_t cache_size_ = 0;
};

}  // namespace interlock
