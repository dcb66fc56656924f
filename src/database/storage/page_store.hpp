// Serializable transactions on the pages of a volume.
#pragma once

#include "storage/page_locks.hpp"
#include "storage/redo_log.hpp"

namespace interlock::storage {

struct StoreOptions {
  std::string lock_prefix;  // The same for every user of the volume.
  std::string label;        // Of the transactions, for operators.
  bool may_format = true;
  std::size_t cache_size = 8192;  // In pages. At least kMinCacheSize.
  BusyHandler busy_handler = [](std::chrono::nanoseconds) { return false; };
  // Called when a commit has all its page locks, and has written nothing. It may throw Error.
  std::function<void()> validate_commit = [] {};
};

struct PageWrite {
  PageId page = 0;
  // The version from which the new content derives. Empty if the page was not read.
  std::optional<std::uint64_t> version;
};

// A commit that has its locks and its space. Destroying it cancels the commit.
struct PreparedCommit {
  Commit commit;
  std::vector<LockedPage*> locked_pages;
  RedoLog::PreparedRecord record;
};

// Returns the number of frames that a file with the root page `root` needs.
using FrameCounter = std::function<std::uint64_t(const PageBytes& root)>;

// One session's access to a volume: it joins the page locks, the cache and the redo log. Between
// transactions it holds only NL locks, and it has no thread. Not thread-safe.
class PageStore {
 public:
  // `node` and `disk` must outlive it.
  PageStore(Node& node, Disk& disk, const StoreOptions& options);

  LockClient& get_client() { return client_; }
  Catalog& get_catalog() { return catalog_; }
  RedoLog& get_log() { return log_; }
  PageLocks& get_locks() { return locks_; }

  // Locks `page` and returns its current version, which is valid until the next call. A cache miss
  // also loads the result of `list_read_ahead`, which has fewer than kMinCacheSize pages.
  const Frame& read_page(PageId page,
                         const std::function<std::vector<PageId>()>& list_read_ahead = {});
  // Loads those of `pages`, at most kMinCacheSize, that are not in the cache.
  void load_pages(std::vector<LockedPage*> pages);
  // Whether the disk has these versions. The caller excludes commits of `pages`.
  bool has_versions(std::span<const LoggedPage> pages);
  // Locks the distinct pages of `writes`, and fails if the disk has another version of one that was
  // read. read_content(index, bytes) supplies writes[index].
  PreparedCommit prepare_commit(std::span<const PageWrite> writes, std::uint64_t stamp,
                                std::function<void(std::size_t, PageBytes&)> read_content);
  // The pages stay locked in CR. It fails only with ErrorKind::io, and the outcome is then unknown.
  // `has_peeked_page` says that other sessions call peek_version() on a page.
  void store_commit(PreparedCommit& prepared, bool has_peeked_page);
  // Frees the extents of the file `root_page` beyond get_frame_count(its current root). The caller
  // holds the file's access lock in EX, since any other transaction may still use those extents.
  void trim_file(PageId root_page, const FrameCounter& get_frame_count);
  // Trims each file but `own_root_page` whose access lock is granted within `timeout`.
  void trim_other_files(PageId own_root_page, std::chrono::nanoseconds timeout,
                        const FrameCounter& get_frame_count);

 private:
  void publish_commit(const Commit& commit, std::span<LockedPage* const> pages,
                      bool has_peeked_page);
  std::vector<IndexEntry> set_versions(Commit& commit, std::span<const PageWrite> writes);

  LockClient client_;
  const Layout layout_;
  Catalog catalog_;
  PageReader reader_;
  RedoLog log_;
  PageCache cache_;
  PageLocks locks_;
  const std::function<void()> validate_commit_;
};

}  // namespace interlock::storage
