#include "storage/page_store.hpp"

#include <fmt/core.h>

#include "storage/file_locks.hpp"

namespace interlock::storage {

PageStore::PageStore(Node& node, Disk& disk, const StoreOptions& options)
    : client_(node, options.lock_prefix),
      layout_(open_layout(disk, client_, options.may_format)),
      catalog_(disk, client_, layout_),
      reader_(disk, catalog_, layout_),
      log_(disk, client_, catalog_, reader_, layout_),
      cache_(disk, client_, reader_, options.cache_size),
      locks_(client_, options.label, options.busy_handler),
      validate_commit_(options.validate_commit) {
  client_.set_limit_handler([this] { cache_.halve_capacity(); });
}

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
  std::vector<LockedPage*> pages = {&locked};
  pages.insert(pages.end(), extra_pages.begin(), extra_pages.end());
  load_pages(std::move(pages));
  for (const LockedPage* extra : extra_pages) {
    locks_.unlock_page(extra->page);
  }
  return *cache_.find_page(locked);
}

void PageStore::load_pages(std::vector<LockedPage*> pages) {
  std::erase_if(pages, [this](LockedPage* page) { return cache_.find_page(*page) != nullptr; });
  cache_.load_pages(pages);
  locks_.repair_values(pages);
}

bool PageStore::has_versions(std::span<const LoggedPage> pages) {
  bool is_equal = true;
  for_each_batch(pages, [&](std::span<const LoggedPage> batch) {
    std::vector<PageId> page_ids(batch.size());
    std::ranges::transform(batch, page_ids.begin(), &LoggedPage::page);
    is_equal = is_equal &&
               std::ranges::equal(batch, reader_.read_pages(page_ids), {}, &LoggedPage::version,
                                  [](const LocatedFrame& found) { return found.frame.version; });
  });
  return is_equal;
}

PreparedCommit PageStore::prepare_commit(
    std::span<const PageWrite> writes, std::uint64_t stamp,
    std::function<void(std::size_t, PageBytes&)> read_content) {
  std::vector<PageId> pages(writes.size());
  std::ranges::transform(writes, pages.begin(), &PageWrite::page);
  std::vector<LockedPage*> locked_pages = locks_.lock_for_write(pages);
  validate_commit_();
  Commit commit{.stamp = stamp, .read_page = std::move(read_content)};
  for (const PageId page : pages) {
    commit.pages.push_back({.page = page});
  }
  RedoLog::PreparedRecord record =
      log_.prepare_record(commit, [&] { return set_versions(commit, writes); });
  return {std::move(commit), std::move(locked_pages), std::move(record)};
}

void PageStore::store_commit(PreparedCommit& prepared, bool has_peeked_page) try {
  log_.append_record(std::move(prepared.record));
  publish_commit(prepared.commit, prepared.locked_pages, has_peeked_page);
} catch (const Error& error) {
  throw Error(ErrorKind::io, std::string("the outcome of the commit is unknown: ") + error.what());
}

void PageStore::trim_file(PageId root_page, const FrameCounter& get_frame_count) {
  const Frame root = reader_.read_pages({&root_page, 1}).front().frame;
  if (root.page == root_page && log_.checkpoint_all()) {
    catalog_.shrink_extents(root_page, get_frame_count(root.bytes));
  }
}

void PageStore::trim_other_files(PageId own_root_page, std::chrono::nanoseconds timeout,
                                 const FrameCounter& get_frame_count) {
  const std::map<OwnerId, ExtentMap> extents = catalog_.read_all_extents();
  std::vector<PageId> root_pages;
  for (const auto& [owner, map] : extents) {
    if (owner >= layout_.get_first_root() && owner != own_root_page) {
      root_pages.push_back(owner);
    }
  }
  // These roots are read without a lock, and only select the files to lock.
  for (const auto& [location, root] : reader_.read_pages(root_pages)) {
    if (root.page == 0 || extents.at(root.page).get_frame_count() <= get_frame_count(root.bytes)) {
      continue;
    }
    Transaction transaction = client_.begin_auxiliary_transaction();
    const LockRequest request{.name = get_access_lock_name(root.page), .mode = Mode::EX};
    if (client_.request_one(&transaction, request, {.timeout = timeout}).is_granted()) {
      trim_file(root.page, get_frame_count);
    }
    throw_if_error(transaction.end());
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

// Each new version follows the one on the disk, whatever a value block says. Returns the log's
// index. After a failure the pages are still in EX, so the transaction's end invalidates their
// values.
std::vector<IndexEntry> PageStore::set_versions(Commit& commit, std::span<const PageWrite> writes) {
  VersionSurvey survey = reader_.survey_versions(
      std::span(commit.pages).first(std::min<std::size_t>(writes.size(), kSegmentSize)));
  std::vector<std::size_t> unverified_indexes;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    const auto found = survey.versions.find(writes[index].page);
    const std::optional<PageVersion>& value = locks_.find_page(writes[index].page)->version;
    // The survey is not exact, so it can only confirm a version that is known otherwise.
    const std::optional<std::uint64_t> expected =
        !writes[index].version && value ? value->logged.version : writes[index].version;
    if (found != survey.versions.end() && expected == found->second) {
      commit.pages[index].version = found->second + 1;
    } else {
      unverified_indexes.push_back(index);
    }
  }
  for_each_batch(std::span(unverified_indexes), [&](std::span<const std::size_t> batch) {
    std::vector<PageId> pages;
    for (const std::size_t index : batch) {
      pages.push_back(writes[index].page);
    }
    const std::vector<LocatedFrame> frames = reader_.read_pages(pages);
    auto next_frame = frames.begin();
    for (const std::size_t index : batch) {
      const std::uint64_t version = next_frame++->frame.version;
      if (const std::uint64_t read_version = writes[index].version.value_or(version);
          read_version != version) {
        throw Error(ErrorKind::io,
                    fmt::format("nothing was committed: the transaction has read version {} of "
                                "page {}, and the disk has version {}",
                                read_version, writes[index].page, version));
      }
      commit.pages[index].version = version + 1;
    }
  });
  return std::move(survey.index);
}

}  // namespace interlock::storage
