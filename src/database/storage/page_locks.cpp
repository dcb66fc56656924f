#include "storage/page_locks.hpp"

#include <tuple>

namespace interlock::storage {
namespace {

using namespace std::chrono_literals;

constexpr std::uint32_t kReaderVictimCost = 1'000'000;
constexpr int kMaxContentionScore = 8;
constexpr std::size_t kMaxContendedPageCount = 4096;
// Above the time for a long queue of writers. It ends the wait for a transaction that is idle.
constexpr auto kContendedPageTimeout = 2s;
constexpr auto kMinExclusiveTimeout = 2ms;
constexpr auto kMaxExclusiveTimeout = 256ms;

}  // namespace

void PageLocks::begin_transaction(bool may_write) {
  may_write_ = may_write;
  has_conflict_ = false;
  transaction_ = client_.begin_transaction(
      {.label = label_, .victim_cost = may_write ? conflict_count_ + 1 : kReaderVictimCost});
}

void PageLocks::end_transaction() noexcept {
  try {
    release_pages();
  } catch (const std::bad_alloc&) {
    transaction_ = {};  // Its destructor needs no memory, and invalidates the values.
  }
  held_pages_ = decltype(held_pages_)();  // clear() would keep a large transaction's buckets.
  write_pages_.clear();
}

void PageLocks::release_pages() {
  ReleaseOptions options;
  for (const auto& [page, held] : held_pages_) {
    options.invalidate_value |= held.mode == Mode::EX;
    if (held.mode == Mode::PW && !has_conflict_) {
      lower_contention_score(page);  // The transaction only read it.
      options.acknowledge = true;    // A release in flight would fail the next writer's try-lock.
    }
  }
  std::ignore = transaction_.end(options);  // It fails only if the locks have ended.
}

void PageLocks::record_conflict(std::span<const PageId> pages) {
  conflict_count_ += std::exchange(has_conflict_, true) ? 0 : 1;
  for (const PageId page : pages) {
    contended_pages_[page].score = kMaxContentionScore;
  }
}

LockedPage* PageLocks::find_page(PageId page) {
  const auto held = held_pages_.find(page);
  return held == held_pages_.end() ? nullptr : &held->second;
}

void PageLocks::lock_for_read(std::span<const PageId> pages) {
  for (const PageId page : pages) {
    if (may_write_ && is_contended(page) && find_page(page) == nullptr) {
      lock_contended_page(page);
    }
  }
  if (const auto refusal = raise_locks(pages, Mode::CR, {}, busy_handler_)) {
    if (refusal->retry_cause == RetryCause::limit) {
      throw LockLimitError();
    }
    throw_if_error(refusal->status, "the request to read a page");
  }
}

std::vector<LockedPage*> PageLocks::try_lock_for_read(std::span<const PageId> pages) {
  std::vector<PageId> new_pages(pages.begin(), pages.end());
  std::erase_if(new_pages, [this](PageId page) { return find_page(page) != nullptr; });
  raise_locks(new_pages, Mode::CR, {.timeout = 0ms});
  std::vector<LockedPage*> locked_pages;
  for (const PageId page : new_pages) {
    if (LockedPage* const held = find_page(page)) {
      locked_pages.push_back(held);
    }
  }
  return locked_pages;
}

void PageLocks::unlock_page(PageId page) {
  client_.release_lock(held_pages_.at(page).lock);
  held_pages_.erase(page);
}

void PageLocks::unlock_read_pages(PageId kept_page) {
  std::vector<PageId> pages;
  for (const auto& [page, held] : held_pages_) {
    if (held.mode == Mode::CR && page != kept_page) {
      pages.push_back(page);
    }
  }
  std::ranges::for_each(pages, std::bind_front(&PageLocks::unlock_page, this));
}

std::optional<PageVersion> PageLocks::peek_version(PageId page) {
  const LockRequest request =
      client_.request_one(&transaction_, {.name = get_page_lock_name(page)}, {});
  return request.is_granted() ? decode_value<PageVersion>(client_.get_value(request.lock))
                              : std::nullopt;
}

void PageLocks::repair_values(std::span<LockedPage* const> pages) {
  std::vector<PageId> invalid_pages;
  for (const LockedPage* page : pages) {
    if (!page->has_value && page->mode == Mode::CR) {
      invalid_pages.push_back(page->page);
    }
  }
  raise_locks(invalid_pages, Mode::PW, {.timeout = 0ms});
  for (const PageId page : invalid_pages) {
    if (LockedPage& held = held_pages_.at(page); held.mode == Mode::PW) {
      client_.set_value(held.lock, held.version.value());
      lower_lock(held, Mode::CR, {.acknowledge = true});
    }
  }
  client_.wait_for_conversions();
}

void PageLocks::announce_writes(std::span<const PageId> pages) {
  write_pages_.insert(write_pages_.end(), pages.begin(), pages.end());
  if (raise_locks(pages, Mode::PW, {.no_wait = true})) {
    throw Error(ErrorKind::conflict, "another transaction is writing one of the same pages");
  }
}

void PageLocks::wait_for_writers(std::span<const PageId> pages) {
  write_pages_.insert(write_pages_.end(), pages.begin(), pages.end());
  if (const auto refusal = raise_locks(pages, Mode::PW, {}, busy_handler_)) {
    throw_if_error(refusal->status, "the wait for the writer of a page");
  }
}

std::vector<LockedPage*> PageLocks::lock_for_write(std::span<const PageId> pages) {
  write_pages_.insert(write_pages_.end(), pages.begin(), pages.end());
  if (raise_locks(pages, Mode::EX, {.no_wait = true})) {
    std::vector<PageId> read_pages(pages.begin(), pages.end());
    std::erase_if(read_pages, [this](PageId page) { return find_page(page) == nullptr; });
    announce_writes(read_pages);
    wait_for_writers(pages);
    wait_for_readers(pages);
  }
  std::vector<LockedPage*> locked_pages(pages.size());
  std::ranges::transform(pages, locked_pages.begin(),
                         [this](PageId page) { return find_page(page); });
  return locked_pages;
}

// A reader of one page may need another of `pages` before it can finish. So a long wait is for one
// page only, while the others admit readers.
void PageLocks::wait_for_readers(std::span<const PageId> pages) {
  throw_if_error(transaction_.set_victim_cost(conflict_count_));
  const auto start_time = std::chrono::steady_clock::now();
  auto timeout = kMinExclusiveTimeout;
  while (const auto refusal = raise_locks(pages, Mode::EX, {.timeout = timeout})) {
    for (const PageId page : pages) {
      lower_lock(held_pages_.at(page), Mode::PW);
    }
    if (timeout == kMaxExclusiveTimeout &&
        !busy_handler_(std::chrono::steady_clock::now() - start_time)) {
      throw Error(ErrorKind::busy, "other transactions keep reading the pages to commit");
    }
    if (const auto failure = raise_locks({&refusal->page, 1}, Mode::EX, {}, busy_handler_)) {
      throw_if_error(failure->status, "the wait for the readers of a page");
    }
    timeout = std::min(2 * timeout, kMaxExclusiveTimeout);
  }
}

void PageLocks::cancel_writes() {
  for (const PageId page : std::exchange(write_pages_, {})) {
    if (LockedPage* const held = find_page(page)) {
      lower_lock(*held, Mode::CR);
    }
  }
}

void PageLocks::publish_writes(bool must_wait) {
  for (const PageId page : std::exchange(write_pages_, {})) {
    if (LockedPage& held = held_pages_.at(page); held.mode == Mode::EX) {
      client_.set_value(held.lock, held.version.value());
      lower_lock(held, Mode::CR, {.acknowledge = must_wait});
      if (is_contended(page) && contended_pages_[page].was_queued) {
        contended_pages_[page].score = kMaxContentionScore;
      }
    }
  }
  if (must_wait) {
    client_.wait_for_conversions();
  }
  conflict_count_ = 0;
  if (contended_pages_.size() > kMaxContendedPageCount) {
    contended_pages_.clear();
  }
}

std::optional<PageLocks::Refusal> PageLocks::raise_locks(std::span<const PageId> pages, Mode mode,
                                                         const RequestOptions& options,
                                                         const BusyHandler& busy_handler) {
  std::vector<PageId> requested_pages;
  std::vector<LockRequest> requests;
  for (const PageId page : pages) {
    const LockedPage* const held = find_page(page);
    if (held == nullptr || held->mode < mode) {
      requested_pages.push_back(page);
      requests.push_back(held != nullptr
                             ? LockRequest{.lock = held->lock, .mode = mode}
                             : LockRequest{.name = get_page_lock_name(page), .mode = mode});
    }
  }
  client_.request_all(&transaction_, requests, options, busy_handler);
  std::optional<Refusal> refusal;
  for (std::size_t index = 0; index < requests.size(); ++index) {
    if (requests[index].is_granted()) {
      record_grant(requested_pages[index], requests[index]);
    } else if (!refusal) {
      refusal = {requested_pages[index], requests[index].status, requests[index].retry_cause};
    }
  }
  return refusal;
}

void PageLocks::lower_lock(LockedPage& page, Mode mode, const RequestOptions& options) {
  if (page.mode > mode) {
    client_.convert_down(page.lock, mode, options);
    page.mode = mode;
  }
}

// If PW is not granted, the caller reads the page in CR like any other.
void PageLocks::lock_contended_page(PageId page) {
  const LockRequest request =
      client_.request_one(&transaction_, {.name = get_page_lock_name(page), .mode = Mode::PW},
                          {.timeout = kContendedPageTimeout});
  if (request.status == StatusCode::timeout) {
    contended_pages_.clear();
  }
  if (!request.is_granted()) {
    return;
  }
  record_grant(page, request);
  contended_pages_.at(page).was_queued = request.was_queued;
  lower_contention_score(page);
}

void PageLocks::lower_contention_score(PageId page) {
  const auto entry = contended_pages_.find(page);
  if (entry != contended_pages_.end() && --entry->second.score == 0) {
    contended_pages_.erase(entry);
  }
}

void PageLocks::record_grant(PageId page, const LockRequest& request) {
  if (LockedPage* const held = find_page(page)) {
    held->mode = request.mode;
    return;
  }
  const auto version = decode_value<PageVersion>(client_.get_value(request.lock));
  held_pages_[page] = {page, request.lock, request.mode, version.has_value(), version};
}

}  // namespace interlock::storage
