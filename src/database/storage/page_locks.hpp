// Two-phase locking of pages for the consecutive transactions of one session.
#pragma once

#include "storage/page_cache.hpp"

namespace interlock::storage {

// CR reads a page, and EX commits it. PW announces a commit: it admits readers, but no second
// writer, so one of two writers that have read a page fails at once instead of in a deadlock.
// A page that has caused such a conflict is *contended*. Later transactions read it in PW, so
// they queue for it and do not fail. Not thread-safe.
class PageLocks {
 public:
  PageLocks(LockClient& client, std::string label, BusyHandler busy_handler)
      : client_(client), label_(std::move(label)), busy_handler_(std::move(busy_handler)) {}

  Transaction& get_transaction() { return transaction_; }
  const BusyHandler& get_busy_handler() const { return busy_handler_; }

  // `may_write` is a prediction, which affects only the waiting and the choice of victims.
  void begin_transaction(bool may_write);
  // A page that is still held in EX may be in an unfinished commit, and loses its value block.
  void end_transaction() noexcept;
  // Makes `pages` contended, and the next transaction a less likely deadlock victim.
  void record_conflict(std::span<const PageId> pages);
  bool is_contended(PageId page) const { return contended_pages_.contains(page); }

  // Results are valid until the page is unlocked.
  LockedPage* find_page(PageId page);
  void lock_for_read(std::span<const PageId> pages);
  // Returns those of `pages` that were not held, and could be locked without waiting.
  std::vector<LockedPage*> try_lock_for_read(std::span<const PageId> pages);
  std::size_t get_locked_page_count() const { return held_pages_.size(); }
  void unlock_page(PageId page);
  // Releases the pages that are held in CR.
  void unlock_read_pages(PageId kept_page);
  // Returns the latest published version of `page`, if it is known. Never waits for a commit.
  std::optional<PageVersion> peek_version(PageId page);
  // Stores the page's version in each value block that has none, unless that would have to wait.
  // Otherwise a page that is only read would miss every cache forever.
  void repair_values(std::span<LockedPage* const> pages);

  // Raises `pages` to PW. It is a conflict if another transaction has announced one of them.
  void announce_writes(std::span<const PageId> pages);
  // The same for pages that the transaction has not read, so that it can wait instead.
  void wait_for_writers(std::span<const PageId> pages);
  // After ErrorKind::busy from any of the three, call cancel_writes() before anything else.
  std::vector<LockedPage*> lock_for_write(std::span<const PageId> pages);
  // Both convert every lock of lock_for_write() to CR. The second publishes the pages' versions,
  // and with `must_wait` returns only when every later peek_version() sees them.
  void cancel_writes();
  void publish_writes(bool must_wait);

 private:
  struct Contention {
    int score = 0;  // A conflict or a commit after a wait restores it. The entry ends at 0.
    bool was_queued = false;
  };

  struct Refusal {
    PageId page = 0;
    StatusCode status = StatusCode::ok;
    RetryCause retry_cause = RetryCause::none;
  };

  // Raises the locks that are below `mode`, and returns one of those that were not granted.
  std::optional<Refusal> raise_locks(std::span<const PageId> pages, Mode mode,
                                     const RequestOptions& options,
                                     const BusyHandler& busy_handler = {});
  void lower_lock(LockedPage& page, Mode mode, const RequestOptions& options = {});
  void lock_contended_page(PageId page);
  void release_pages();
  void lower_contention_score(PageId page);
  void wait_for_readers(std::span<const PageId> pages);
  void record_grant(PageId page, const LockRequest& request);

  LockClient& client_;
  const std::string label_;
  const BusyHandler busy_handler_;
  Transaction transaction_;
  bool may_write_ = false;
  std::unordered_map<PageId, LockedPage> held_pages_;
  std::vector<PageId> write_pages_;
  std::unordered_map<PageId, Contention> contended_pages_;
  std::uint32_t conflict_count_ = 0;  // Since the latest commit.
  bool has_conflict_ = false;         // In this transaction.
};

}  // namespace interlock::storage
