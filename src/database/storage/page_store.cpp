#include "storage/page_store.hpp"

namespace interlock::storage {

PageStore::PageStore(Node& node, Disk& disk, const StoreOptions& options)
    : client_(node, options.lock_prefix),
      layout_(open_layout(disk, client_, options.may_format)),
      catalog_(disk, client_, layout_),
      reader_(disk, catalog_, layout_),
      log_(disk, client_, catalog_, reader_, layout_),
      cache_(disk, client_, reader_, options.cache_size),
      locks_(client_, options.label, options.busy_handler) {}

const Frame& PageStore::read_page(PageId page,
                                  const std::function<std::vector<PageId>()>& list_read_ahead) {
  if (locks_.find_page(page) == nullptr) {
    locks_.lock_for_read({&page, 1});
  }
  LockedPage& locked = *locks_.find_page(page);
  if (const Frame* const frame = cache_.find_page(locked)) {
    return *frame;
  }
  std::vector<PageId> next_pages = list_read_ahead ? list_read_ahead() : std::vector<PageId>();
  const std::vector<LockedPage*> extra_pages = locks_.try_lock_for_read(next_pages);
  std::vector<LockedPage*> missing_pages = {&locked};
  std::ranges::copy_if(extra_pages, std::back_inserter(missing_pages),
                       [this](LockedPage* extra) { return cache_.find_page(*extra) == nullptr; });
  cache_.load_pages(missing_pages);
  locks_.repair_values(missing_pages);
  for (const LockedPage* extra : extra_pages) {
    locks_.unlock_page(extra->page);
  }
  return *cache_.find_page(locked);
}

void PageStore::commit_pages(std::span<const PageId> pages, std::uint64_t stamp,
                             bool has_peeked_page,
                             std::function<void(std::size_t, PageBytes&)> read_content) {
  const std::vector<LockedPage*> locked_pages = locks_.lock_for_write(pages);
  read_missing_versions(locked_pages);
  Commit commit{.stamp = stamp, .read_page = std::move(read_content)};
  for (const LockedPage* locked : locked_pages) {
    commit.pages.push_back({.page = locked->page, .version = locked->version->logged.version + 1});
  }
  try {
    log_.append_commit(commit);
    publish_commit(commit, locked_pages, has_peeked_page);
  } catch (const Error& error) {
    if (commit.may_be_stored) {
      throw Error(ErrorKind::io,
                  std::string("the outcome of the commit is unknown: ") + error.what());
    }
    throw;
  }
}

void PageStore::publish_commit(const Commit& commit, std::span<LockedPage* const> pages,
                               bool has_peeked_page) {
  for (std::size_t index = 0; index < pages.size(); ++index) {
    pages[index]->version = {commit.id, commit.pages[index]};
  }
  locks_.publish_writes(has_peeked_page);
  if (pages.size() <= kMinCacheSize) {
    std::vector<LocatedFrame> frames(pages.size());
    for (std::size_t index = 0; index < pages.size(); ++index) {
      frames[index] = {commit.pages[index].location, commit.make_frame(index, 0)};
    }
    cache_.store_pages(pages, frames);
  }
}

// A page that was written without being read has no version unless its value block has one.
void PageStore::read_missing_versions(std::vector<LockedPage*> pages) {
  std::erase_if(pages, [this](LockedPage* page) {
    return page->version || cache_.find_page(*page) != nullptr;
  });
  for_each_batch(std::span(pages), [this](std::span<LockedPage*> batch) {
    std::vector<PageId> ids(batch.size());
    std::ranges::transform(batch, ids.begin(), &LockedPage::page);
    const std::vector<LocatedFrame> frames = reader_.read_pages(ids);
    for (std::size_t index = 0; index < batch.size(); ++index) {
      batch[index]->set_version(frames[index]);
    }
  });
}

}  // namespace interlock::storage
