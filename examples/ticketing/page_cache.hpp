// A write-back cache of pages, which locks keep coherent between the servers. A server keeps a
// page's lock until another server needs the page, so a hit costs no message. Not thread-safe.
//
// Invariants:
//   1. A page has only changes whose log records are durable. So it can be written, or passed on,
//      at any time, and no recovery needs an undo.
//   2. A changed page goes to the next holder with its lock. The server that changed it remains
//      responsible for its write, until it learns that some server has written that version.
//   3. A lock that blocks another server is converted down without waiting for any other lock. So
//      page locks cause no deadlock.
#pragma once

#include <limits>
#include <list>
#include <unordered_map>

#include "ticketing/event_loop.hpp"
#include "ticketing/storage.hpp"

namespace ticketing {

inline constexpr Lsn kNoLsn = std::numeric_limits<Lsn>::max();
// Of the pages that a server writes while it closes.
inline constexpr std::size_t kMaxConcurrentPageCount = 32;

struct PageCacheOptions {
  std::size_t capacity = 16384;  // In pages.
  // Makes a holder write a page, and the next one read it, instead of passing it with the grant. It
  // gains nothing, and is the benchmark's baseline: see journal/ticketing-engine.md. All servers
  // must agree on it.
  bool moves_pages_through_disk = false;
};

struct PageCacheStatistics {
  std::uint64_t received_count = 0;  // With a grant.
  std::uint64_t read_count = 0;
  std::uint64_t write_count = 0;
};

class PageCache {
 public:
  PageCache(EventLoop& loop, const PageCacheOptions& options) : loop_(loop), options_(options) {}

  // These return a page that is valid until the caller next suspends. `mode` is PR, or EX for a
  // caller that will soon update the page.
  Task<const Page*> read_page(PageId id, interlock::Mode mode);
  // `lsn` is the change's record in this server's log, or kNoLsn.
  Task<Page*> update_page(PageId id, Lsn lsn);

  // Returns when the disk has every change that the page had at the call.
  Task<> write_page(PageId id);
  // Returns when the disk has the changes of this server's log records below `lsn`.
  Task<> write_pages_below(Lsn lsn, std::size_t max_concurrency);
  // Writes and drops every page, and releases its lock.
  Task<> evict_all_pages();

  void handle_notice(const interlock::Event& event);
  const PageCacheStatistics& get_statistics() const { return statistics_; }

 private:
  struct Frame {
    Frame(EventLoop& loop, PageId id) : id(id), idle(loop) {}

    const PageId id;
    interlock::LockId lock = interlock::LockId::none;
    interlock::Mode mode = interlock::Mode::NL;  // `page` is current in PR and EX, unless is_busy.
    bool is_changed = false;                     // Since the grant.
    bool is_on_disk = false;                     // The disk is known to have `page`.
    // Of this server's changes that the disk may lack, wherever the page is now.
    Lsn oldest_unwritten_lsn = kNoLsn;
    CommitNumber newest_own_version = 0;
    bool is_busy = false;  // One coroutine awaits the lock or the disk, and the others `idle`.
    Condition idle;
    Page page;
  };

  Frame* find_frame(PageId id);
  Frame& use_frame(PageId id);
  Task<Frame*> wait_until_idle(PageId id);
  Task<Frame*> fetch_frame(PageId id, interlock::Mode mode);
  Task<> load_page(Frame& frame, interlock::Mode mode);
  Task<> convert_up(Frame& frame, interlock::Mode mode, interlock::GrantData* grant_data);
  Task<> convert_down(Frame& frame, interlock::Mode mode);
  interlock::Status submit_down_conversion(Frame& frame, interlock::Mode mode);
  Task<> write_frame(Frame& frame);
  Task<> yield_page(PageId id, interlock::Mode blocked_mode);
  Task<> evict_page(PageId id);

  EventLoop& loop_;
  const PageCacheOptions options_;
  std::list<Frame> frames_;  // The least recently used is first.
  std::unordered_map<PageId, std::list<Frame>::iterator> frames_by_page_;
  std::unordered_map<interlock::LockId, Frame*> frames_by_lock_;
  std::size_t pending_eviction_count_ = 0;
  PageCacheStatistics statistics_;
};

}  // namespace ticketing
