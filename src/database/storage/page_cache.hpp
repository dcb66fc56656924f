// A page cache that the value blocks of the page locks keep coherent.
#pragma once

#include <list>

#include "storage/page_reader.hpp"

namespace interlock::storage {

inline constexpr std::size_t kMinCacheSize = 2 * kSegmentSize;

// The value block of a page's lock.
struct PageVersion {
  std::uint64_t commit_id = 0;
  LoggedPage logged;
};

// A page whose lock is held in CR or above, which excludes its commit by others.
struct LockedPage {
  PageId page = 0;
  LockId lock = LockId::none;
  Mode mode = Mode::NL;
  bool has_value = false;              // The value block named a version.
  std::optional<PageVersion> version;  // From the value block, or else from the first read.

  void set_version(const LocatedFrame& image) {
    version = {image.frame.commit_id, {page, image.location, image.frame.version}};
  }
};

inline std::string get_page_lock_name(PageId page) { return std::to_string(page) + "/page"; }

// Each cached page has an NL lock, which blocks nobody and keeps the value block. A copy is current
// if the value block names its commit. Without a value, PageReader finds the page. A stale value
// would give a stale read, but PageStore refuses to commit that page. Not thread-safe.
class PageCache {
 public:
  PageCache(Disk& disk, LockClient& locks, PageReader& reader, std::size_t capacity)
      : disk_(disk), locks_(locks), reader_(reader), capacity_(capacity) {}
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache();

  // Returns the current version and sets page.version, or returns null. The result is valid until
  // the next call.
  const Frame* find_page(LockedPage& page);
  // Reads at most kMinCacheSize pages into the cache, and sets their versions.
  void load_pages(std::span<LockedPage* const> pages);
  // Stores frames[index] as the current version of pages[index], and sets that page's version.
  void store_pages(std::span<LockedPage* const> pages, std::span<const LocatedFrame> frames);
  // Releases NL locks. The kMinCacheSize most recently used pages stay, so any call can run it.
  void halve_capacity();

 private:
  struct Entry {
    PageId page = 0;
    LockId null_lock = LockId::none;
    LocatedFrame image;
  };

  void evict_excess_pages();
  std::vector<LocatedFrame> read_named_frames(std::span<LockedPage* const> pages);

  Disk& disk_;
  LockClient& locks_;
  PageReader& reader_;
  std::size_t capacity_;
  // Up to `capacity_`, it rises in steps while the node has room for the NL locks.
  std::size_t reserved_size_ = kMinCacheSize;
  std::list<Entry> entries_;  // The most recently used is first.
  std::unordered_map<PageId, std::list<Entry>::iterator> positions_;
};

}  // namespace interlock::storage
