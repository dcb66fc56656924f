#include "ticketing/page_cache.hpp"

#include "ticketing/lock_names.hpp"

namespace ticketing {

using interlock::CompletionQueue;
using interlock::Event;
using interlock::EventType;
using interlock::LockId;
using interlock::Mode;

Task<const Page*> PageCache::read_page(PageId id, Mode mode) {
  const Frame* frame = co_await fetch_frame(id, mode);
  co_return &frame->page;
}

Task<Page*> PageCache::update_page(PageId id, Lsn lsn) {
  Frame* frame = co_await fetch_frame(id, Mode::EX);
  frame->is_dirty = true;
  frame->oldest_unwritten_lsn = std::min(frame->oldest_unwritten_lsn, lsn);
  co_return &frame->page;
}

Task<> PageCache::write_page(PageId id) {
  Frame* frame = co_await fetch_frame(id, Mode::EX);
  co_await write_frame(*frame);
}

Task<> PageCache::write_pages_below(Lsn lsn) {
  std::vector<PageId> ids;
  for (const Frame& frame : frames_) {
    if (frame.oldest_unwritten_lsn < lsn) {
      ids.push_back(frame.id);
    }
  }
  const auto write_if_needed = [&](std::size_t index) -> Task<> {
    if (const Frame* frame = find_frame(ids[index]); frame && frame->oldest_unwritten_lsn < lsn) {
      co_await write_page(ids[index]);
    }
  };
  co_await run_concurrently(ids.size(), kMaxConcurrentPageCount, write_if_needed);
}

Task<> PageCache::evict_all_pages() {
  std::vector<PageId> ids;
  for (const Frame& frame : frames_) {
    ids.push_back(frame.id);
  }
  const auto evict_one_page = [&](std::size_t index) { return evict_page(ids[index]); };
  co_await run_concurrently(ids.size(), kMaxConcurrentPageCount, evict_one_page);
}

void PageCache::handle_notice(const Event& event) {
  const auto entry = frames_by_lock_.find(event.lock);
  // A notice for a lock in NL predates its down-conversion.
  if (event.type == EventType::blocking && entry != frames_by_lock_.end() &&
      entry->second->mode != Mode::NL) {
    loop_.spawn(yield_page(entry->second->id, event.mode));
  }
}

PageCache::Frame* PageCache::find_frame(PageId id) {
  const auto entry = frames_by_page_.find(id);
  return entry == frames_by_page_.end() ? nullptr : &*entry->second;
}

// Makes the frame the most recently used, or creates it.
PageCache::Frame& PageCache::use_frame(PageId id) {
  if (const auto entry = frames_by_page_.find(id); entry != frames_by_page_.end()) {
    frames_.splice(frames_.end(), frames_, entry->second);
    return *entry->second;
  }
  while (frames_.size() >= options_.capacity + pending_eviction_count_) {
    frames_.splice(frames_.end(), frames_, frames_.begin());
    loop_.spawn(evict_page(frames_.back().id));
  }
  return *frames_by_page_.emplace(id, frames_.emplace(frames_.end(), loop_, id)).first->second;
}

// Returns null if the page is not cached by then.
Task<PageCache::Frame*> PageCache::wait_until_idle(PageId id) {
  Frame* frame = find_frame(id);
  for (; frame != nullptr && frame->is_busy; frame = find_frame(id)) {
    co_await frame->idle.wait();
  }
  co_return frame;
}

// The coroutine that has converted the lock uses the page first, and then those that have waited,
// in order. A blocking notice waits among them, so each grant serves at least one transaction.
Task<PageCache::Frame*> PageCache::fetch_frame(PageId id, Mode mode) {
  co_await wait_until_idle(id);
  Frame& frame = use_frame(id);
  if (frame.mode < mode) {
    frame.is_busy = true;
    co_await convert_up(frame, mode);
    ++statistics_.read_count;
    co_await loop_.read_disk(get_page_offset(id), frame.page);
    frame.is_busy = false;
    frame.idle.notify_all();
  }
  co_return &frame;
}

Task<> PageCache::convert_up(Frame& frame, Mode mode) {
  // Conversions have priority, so a new request above NL could starve on a hot page.
  const auto request_null_lock = [&](CompletionQueue& queue, void* context) {
    return queue.request_lock(nullptr, get_page_lock_name(frame.id), Mode::NL, {}, context);
  };
  const auto request_conversion = [&](CompletionQueue& queue, void* context) {
    return queue.request_conversion(frame.lock, mode, {}, context);
  };
  if (frame.mode == Mode::PR) {
    convert_down(frame, Mode::NL);  // Two conversions from PR to EX would deadlock.
  }
  for (unsigned failure_count = 0; frame.mode != mode;) {
    Event event;
    if (frame.lock == LockId::none) {
      event = co_await loop_.request_lock(request_null_lock);
    } else {
      event = co_await loop_.request_lock(request_conversion);
    }
    if (event.type == EventType::granted) {
      frame.lock = event.lock;
      frame.mode = event.mode;
      frames_by_lock_.emplace(frame.lock, &frame);
    } else {
      co_await loop_.back_off(failure_count++);
    }
  }
}

void PageCache::convert_down(Frame& frame, Mode mode) {
  exit_on_error(loop_.get_lock_queue().request_conversion(frame.lock, mode, {}, nullptr));
  frame.mode = mode;
}

Task<> PageCache::write_frame(Frame& frame) {
  if (frame.is_dirty) {
    frame.is_busy = true;
    ++statistics_.write_count;
    co_await loop_.write_disk_durably(get_page_offset(frame.id), frame.page);
    frame.is_dirty = false;
    frame.is_busy = false;
    frame.idle.notify_all();
  }
  frame.oldest_unwritten_lsn = kNoLsn;
}

Task<> PageCache::yield_page(PageId id, Mode blocked_mode) {
  Frame* frame = co_await wait_until_idle(id);
  const Mode mode = blocked_mode == Mode::PR ? Mode::PR : Mode::NL;
  if (frame != nullptr && frame->mode > mode) {
    co_await write_frame(*frame);
    convert_down(*frame, mode);
  }
}

Task<> PageCache::evict_page(PageId id) {
  ++pending_eviction_count_;
  if (Frame* frame = co_await wait_until_idle(id)) {
    co_await write_frame(*frame);
    exit_on_error(loop_.get_lock_queue().release(frame->lock, {}, nullptr));
    frames_by_lock_.erase(frame->lock);
    frames_.erase(frames_by_page_.extract(id).mapped());
  }
  --pending_eviction_count_;
}

}  // namespace ticketing
