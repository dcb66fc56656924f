#include "ticketing/page_cache.hpp"

#include <memory>

#include "ticketing/lock_names.hpp"

namespace ticketing {

using interlock::CompletionQueue;
using interlock::Event;
using interlock::EventType;
using interlock::LockId;
using interlock::Mode;
using interlock::PageState;

Task<const Page*> PageCache::read_page(PageId id, Mode mode) {
  const Frame* frame = co_await fetch_frame(id, mode);
  co_return &frame->page;
}

Task<Page*> PageCache::update_page(PageId id, Lsn lsn) {
  Frame* frame = co_await fetch_frame(id, Mode::EX);
  frame->is_changed = true;
  frame->is_on_disk = false;
  frame->newest_own_version = loop_.issue_commit_number();
  set_page_version(frame->page, frame->newest_own_version);
  frame->oldest_unwritten_lsn = std::min(frame->oldest_unwritten_lsn, lsn);
  co_return &frame->page;
}

Task<> PageCache::write_page(PageId id) {
  Frame* frame = co_await fetch_frame(id, Mode::EX);
  co_await write_frame(*frame);
}

Task<> PageCache::write_pages_below(Lsn lsn, std::size_t max_concurrency) {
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
  co_await run_concurrently(ids.size(), max_concurrency, write_if_needed);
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
  if (event.type == EventType::page_written) {
    Frame* frame = find_frame(EventLoop::get_tag_number(event.context));
    if (frame != nullptr && frame->newest_own_version <= event.page_version) {
      frame->oldest_unwritten_lsn = kNoLsn;
    }
    return;
  }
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
    co_await load_page(frame, mode);
    frame.is_busy = false;
    frame.idle.notify_all();
  }
  co_return &frame;
}

Task<> PageCache::load_page(Frame& frame, Mode mode) {
  interlock::GrantData grant = {.page_buffer = frame.page, .page_state = PageState::on_disk};
  co_await convert_down(frame, Mode::NL);  // Two conversions from PR to EX would deadlock.
  for (;;) {
    co_await convert_up(frame, mode, options_.moves_pages_through_disk ? nullptr : &grant);
    frame.is_on_disk = false;
    if (grant.page_state != PageState::awaits_recovery && grant.page_state != PageState::unknown) {
      break;
    }
    co_await convert_down(frame, Mode::NL);  // The recovery needs the lock.
    co_await loop_.back_off(1);
  }
  if (grant.page_state == PageState::current) {
    ++statistics_.received_count;
    co_return;
  }
  ++statistics_.read_count;
  const auto disk_page = std::make_unique_for_overwrite<Page>();
  co_await loop_.read_disk(get_page_offset(frame.id), *disk_page);
  if (grant.page_state == PageState::on_disk || get_page_version(*disk_page) > grant.page_version) {
    frame.page = *disk_page;
    frame.is_on_disk = true;
  }
}

Task<> PageCache::convert_up(Frame& frame, Mode mode, interlock::GrantData* grant_data) {
  // Conversions have priority, so a new request above NL could starve on a hot page.
  const auto request_null_lock = [&](CompletionQueue& queue, void* context) {
    return queue.request_lock(nullptr, get_page_lock_name(frame.id), Mode::NL, {}, context);
  };
  const auto request_conversion = [&](CompletionQueue& queue, void* context) {
    return queue.request_conversion(frame.lock, mode, {.grant_data = grant_data}, context);
  };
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

// Waits only if the page has to be written first.
Task<> PageCache::convert_down(Frame& frame, Mode mode) {
  if (frame.mode <= mode) {
    co_return;
  }
  if (options_.moves_pages_through_disk) {
    co_await write_frame(frame);
  }
  interlock::Status status = submit_down_conversion(frame, mode);
  if (status.get_code() == interlock::StatusCode::retryable && frame.is_changed) {
    co_await write_frame(frame);  // The node has no memory for another unwritten page.
    status = submit_down_conversion(frame, mode);
  }
  exit_on_error(status);
  frame.mode = mode;
  frame.is_changed = false;
}

// An unchanged page that is on the disk is attached too, which saves the next holder a read.
interlock::Status PageCache::submit_down_conversion(Frame& frame, Mode mode) {
  const interlock::ReleaseData data = {
      .page = interlock::PageImage{frame.page, get_page_version(frame.page), frame.is_on_disk}};
  const bool attaches_page = !options_.moves_pages_through_disk && frame.mode == Mode::EX &&
                             (frame.is_changed || frame.is_on_disk);
  return loop_.get_lock_queue().request_conversion(
      frame.lock, mode, {.release_data = attaches_page ? &data : nullptr},
      EventLoop::make_tag(frame.id));
}

Task<> PageCache::write_frame(Frame& frame) {
  if (!frame.is_on_disk) {
    frame.is_busy = true;
    ++statistics_.write_count;
    co_await loop_.write_disk_durably(get_page_offset(frame.id), frame.page);
    frame.is_on_disk = true;
    frame.is_busy = false;
    frame.idle.notify_all();
  }
  frame.oldest_unwritten_lsn = kNoLsn;
  if (!options_.moves_pages_through_disk) {
    exit_on_error(loop_.get_node().confirm_page_written(get_page_lock_name(frame.id),
                                                        get_page_version(frame.page)));
  }
}

Task<> PageCache::yield_page(PageId id, Mode blocked_mode) {
  if (Frame* frame = co_await wait_until_idle(id)) {
    co_await convert_down(*frame, blocked_mode == Mode::PR ? Mode::PR : Mode::NL);
  }
}

Task<> PageCache::evict_page(PageId id) {
  ++pending_eviction_count_;
  Frame* frame = co_await wait_until_idle(id);
  if (frame != nullptr && frame->oldest_unwritten_lsn != kNoLsn) {
    frame = co_await fetch_frame(id, Mode::EX);
    co_await write_frame(*frame);
  }
  if (frame != nullptr) {
    co_await convert_down(*frame, Mode::NL);
    exit_on_error(loop_.get_lock_queue().release(frame->lock, {}, nullptr));
    frames_by_lock_.erase(frame->lock);
    frames_.erase(frames_by_page_.extract(id).mapped());
  }
  --pending_eviction_count_;
}

}  // namespace ticketing
