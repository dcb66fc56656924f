#include "pages/page_store.hpp"

namespace interlock {

void PageStore::add_unwritten_page(const std::string& name, SharedPage page, EventTarget target) {
  UnwrittenCopy& copy = get_unwritten_pages(name)[name];
  unwritten_size_ -= copy.page ? get_page_memory_size(copy.page->bytes.size()) : 0;
  unwritten_size_ += get_page_memory_size(page->bytes.size());
  copy = {std::move(page), target};
  remove_cached_page(name);
  update_ownership(name);
}

void PageStore::add_cached_page(const std::string& name, SharedPage page) {
  remove_cached_page(name);
  const bool is_own = is_own_page(page);
  cache_size_ += get_page_memory_size(page->bytes.size());
  cached_pages_[name] = {std::move(page), eviction_order_.insert(eviction_order_.end(), name)};
  if (is_own) {
    update_ownership(name);
  }
  while (cache_size_ > max_cache_size_ && eviction_order_.size() > 1) {
    remove_cached_page(std::string(eviction_order_.front()));
  }
}

void PageStore::remove_cached_page(const std::string& name) {
  if (const auto entry = cached_pages_.extract(name)) {
    cache_size_ -= get_page_memory_size(entry.mapped().page->bytes.size());
    eviction_order_.erase(entry.mapped().position);
    if (is_own_page(entry.mapped().page)) {
      update_ownership(name);
    }
  }
}

void PageStore::record_write(const std::string& name, std::uint64_t version) {
  const auto entry = get_unwritten_pages(name).find(name);
  if (entry == get_unwritten_pages(name).end() || entry->second.page->version > version) {
    return;
  }
  const UnwrittenCopy copy = std::move(get_unwritten_pages(name).extract(entry).mapped());
  unwritten_size_ -= get_page_memory_size(copy.page->bytes.size());
  context_.emit_event(copy.target, {.type = EventType::page_written, .page_version = version});
  if (copy.page->version == version && !cached_pages_.contains(name)) {
    add_cached_page(name, copy.page);
  } else {
    update_ownership(name);
  }
}

void PageStore::update_ownership(const std::string& name) {
  const auto cached = cached_pages_.find(name);
  const bool has_own_copy = cached != cached_pages_.end() && is_own_page(cached->second.page);
  locks_.set_ownership(name, get_unwritten_pages(name).contains(name) ? PageOwnership::unwritten
                             : has_own_copy                           ? PageOwnership::written
                                                                      : PageOwnership::none);
}

SharedPage PageStore::find_page(const std::string& name, PageStamp stamp) const {
  if (const auto cached = cached_pages_.find(name);
      cached != cached_pages_.end() && cached->second.page->stamp == stamp) {
    return cached->second.page;
  }
  SharedPage page = find_unwritten_page(name);
  return page && page->stamp == stamp ? page : nullptr;
}

SharedPage PageStore::find_unwritten_page(const std::string& name) const {
  const auto entry = get_unwritten_pages(name).find(name);
  return entry != get_unwritten_pages(name).end() ? entry->second.page : nullptr;
}

SharedPage PageStore::find_unsent_page(const std::string& name, NodeId node) {
  const auto take_page = [node](auto& copy) {
    const NodeMask sent_nodes =
        std::exchange(copy.sent_nodes, copy.sent_nodes | get_node_bit(node));
    return sent_nodes != copy.sent_nodes ? copy.page : nullptr;
  };
  // A cached copy is the later one, since an attachment removes it.
  if (const auto cached = cached_pages_.find(name); cached != cached_pages_.end()) {
    return is_own_page(cached->second.page) ? take_page(cached->second) : nullptr;
  }
  const auto entry = get_unwritten_pages(name).find(name);
  return entry != get_unwritten_pages(name).end() ? take_page(entry->second) : nullptr;
}

std::optional<UnwrittenPage> PageStore::find_next_unwritten_page(LockspaceId lockspace,
                                                                 const std::string& name) const {
  const auto entry = unwritten_pages_[lockspace].upper_bound(name);
  return entry != unwritten_pages_[lockspace].end()
             ? std::optional(UnwrittenPage{entry->first, entry->second.page->version})
             : std::nullopt;
}

}  // namespace interlock
