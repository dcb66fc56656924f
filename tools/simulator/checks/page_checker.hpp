// The true state of each page, of the disk and of the nodes' logs, against which grants are
// checked.
#pragma once

#include <map>
#include <set>

#include "lock/mode.hpp"
#include "pages/page.hpp"
#include "simulator/cluster/scheduler.hpp"

namespace interlock::simulator {

// Each change raises the version by one, and is logged before it is attached. Without recovery
// handlers a failure may lose versions, whose numbers then recur with other bytes. Methods throw
// Violation, and need that the caller holds the page's lock under a valid lease.
class PageChecker {
 public:
  struct Content {
    std::uint64_t version = 0;
    std::string bytes;
  };

  PageChecker(std::size_t page_count, bool has_recovery_handlers)
      : pages_(page_count), has_recovery_handlers_(has_recovery_handlers) {}

  // Returns what an application derives from `result`, or nothing if it must try again.
  std::optional<Content> check_read(std::size_t index, const PageResult& result) const {
    const PageRecord& page = pages_[index];
    if (result.state == PageState::unknown || result.state == PageState::awaits_recovery) {
      return std::nullopt;
    }
    Content content = select_base(page, result);
    if ((has_recovery_handlers_ || result.state == PageState::current) &&
        content.bytes != page.latest.bytes) {
      throw Violation("page", "page {} has version={} with state={}, expected version={}", index,
                      content.version, static_cast<int>(result.state), page.latest.version);
    }
    return content;
  }

  // Redoes the logs of `failed_members` alone, as a recovery handler does.
  Content check_recovery(std::size_t index, const PageResult& result,
                         const std::set<MemberId>& failed_members) const {
    const PageRecord& page = pages_[index];
    std::uint64_t version = select_base(page, result).version;
    while (version < page.latest.version && failed_members.contains(page.writers.at(version + 1))) {
      ++version;
    }
    if (version != page.latest.version) {
      throw Violation("page", "the recovery of page {} reaches version={}, expected version={}",
                      index, version, page.latest.version);
    }
    return page.latest;
  }

  Content record_change(std::size_t index, MemberId writer, std::uint64_t base_version,
                        std::size_t size) {
    PageRecord& page = pages_[index];
    page.latest = {base_version + 1, fmt::format("{:<{}}", ++change_count_, size)};
    page.writers[page.latest.version] = writer;
    return page.latest;
  }
  void record_disk_write(std::size_t index, const Content& content) {
    pages_[index].disk = content;
  }
  // Whether the log of `member` has a change that the disk lacks.
  bool has_unwritten_change(std::size_t index, MemberId member) const {
    const PageRecord& page = pages_[index];
    return std::any_of(page.writers.upper_bound(page.disk.version), page.writers.end(),
                       [member](const auto& entry) { return entry.second == member; });
  }
  // This one needs no lock.
  void check_written_event(std::size_t index, std::uint64_t version) const {
    if (has_recovery_handlers_ && pages_[index].disk.version < version) {
      throw Violation("page", "page {} was reported written with version={}, but the disk has {}",
                      index, version, pages_[index].disk.version);
    }
  }

  // `number` is the node's commit number at a grant of `mode`, which is PR or EX.
  void check_commit_number(std::size_t index, Mode mode, CommitNumber number) const {
    const PageRecord& page = pages_[index];
    const CommitNumber expected = mode == Mode::EX ? page.commit_number : page.write_commit_number;
    if (number < expected) {
      throw Violation("commit_number", "a grant of page {} has {:#x}, expected at least {:#x}",
                      index, number, expected);
    }
  }
  void record_commit_number(std::size_t index, Mode mode, CommitNumber number) {
    PageRecord& page = pages_[index];
    page.commit_number = std::max(page.commit_number, number);
    page.write_commit_number = mode == Mode::EX ? number : page.write_commit_number;
  }

 private:
  struct PageRecord {
    Content latest;
    Content disk;
    std::map<std::uint64_t, MemberId> writers;  // By version.
    CommitNumber commit_number = 0;
    CommitNumber write_commit_number = 0;
  };

  static Content select_base(const PageRecord& page, const PageResult& result) {
    const bool uses_copy = result.page && (result.state == PageState::current ||
                                           result.page->version > page.disk.version);
    return uses_copy ? Content{result.page->version, result.page->bytes} : page.disk;
  }

  std::vector<PageRecord> pages_;
  const bool has_recovery_handlers_;
  std::uint64_t change_count_ = 0;
};

}  // namespace interlock::simulator
