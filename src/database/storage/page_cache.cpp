#include "storage/page_cache.hpp"

namespace interlock::storage {

PageCache::~PageCache() {
  for (const Entry& entry : entries_) {
    locks_.release_lock(entry.null_lock);
  }
}

const Frame* PageCache::find_page(LockedPage& page) {
  const auto position = positions_.find(page.page);
  if (position == positions_.end()) {
    return nullptr;
  }
  const Entry& entry = *position->second;
  if (!page.version || page.version->commit_id != entry.image.frame.commit_id) {
    return nullptr;
  }
  entries_.splice(entries_.begin(), entries_, position->second);
  page.set_version(entry.image);
  return &entry.image.frame;
}

void PageCache::load_pages(std::span<LockedPage* const> pages) {
  std::vector<LocatedFrame> frames = read_named_frames(pages);
  std::vector<PageId> missing_pages;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (frames[index].frame.page == 0) {
      missing_pages.push_back(pages[index]->page);
    }
  }
  const std::vector<LocatedFrame> found_frames = reader_.read_pages(missing_pages);
  auto next_found = found_frames.begin();
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (frames[index].frame.page != 0) {
      continue;
    }
    // An older version than the value block's means that a log record is damaged.
    const LocatedFrame& found = *next_found++;
    const std::optional<PageVersion>& named = pages[index]->version;
    if (!named || found.frame.version >= named->logged.version) {
      frames[index] = found;
    }
  }
  store_pages(pages, frames);
}

// A version that a value block names is in its log frame, or at home after a checkpoint. One round
// trip reads both.
std::vector<LocatedFrame> PageCache::read_named_frames(std::span<LockedPage* const> pages) {
  std::vector<FrameNumber> numbers;
  std::vector<std::size_t> page_indexes;
  for (const bool is_home : {true, false}) {
    for (std::size_t index = 0; index < pages.size(); ++index) {
      const LockedPage& page = *pages[index];
      if (page.version && (is_home || page.version->logged.location != page.page)) {
        numbers.push_back(is_home ? page.page : page.version->logged.location);
        page_indexes.push_back(index);
      }
    }
  }
  const std::vector<Frame> candidates = read_frames(disk_, numbers);
  std::vector<LocatedFrame> frames(pages.size());
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    const LockedPage& page = *pages[page_indexes[index]];
    if (candidates[index].commit_id == page.version->commit_id &&
        candidates[index].is_image_of(page.page)) {
      frames[page_indexes[index]] = {numbers[index], candidates[index]};
    }
  }
  return frames;
}

void PageCache::store_pages(std::span<LockedPage* const> pages,
                            std::span<const LocatedFrame> frames) {
  std::vector<LockRequest> requests;
  std::vector<Entry*> new_entries;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    LockedPage& page = *pages[index];
    if (!positions_.contains(page.page)) {
      positions_[page.page] = entries_.insert(entries_.begin(), {.page = page.page});
      requests.push_back({.name = get_page_lock_name(page.page)});
      new_entries.push_back(&entries_.front());
    }
    entries_.splice(entries_.begin(), entries_, positions_[page.page]);
    entries_.front().image = frames[index];
    page.set_version(frames[index]);
  }
  locks_.request_all(nullptr, requests, {});
  for (std::size_t index = 0; index < requests.size(); ++index) {
    new_entries[index]->null_lock = requests[index].lock;
  }
  if (entries_.size() > reserved_size_ && reserved_size_ < capacity_ &&
      locks_.has_room_for_cache()) {
    reserved_size_ += kMinCacheSize;
  }
  evict_excess_pages();
}

void PageCache::halve_capacity() {
  capacity_ = std::max(kMinCacheSize, entries_.size() / 2);
  evict_excess_pages();
}

void PageCache::evict_excess_pages() {
  while (entries_.size() > std::min(capacity_, reserved_size_)) {
    locks_.release_lock(entries_.back().null_lock);
    positions_.erase(entries_.back().page);
    entries_.pop_back();
  }
}

}  // namespace interlock::storage
