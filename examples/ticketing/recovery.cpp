#include "ticketing/recovery.hpp"

#include <algorithm>

#include "ticketing/lock_names.hpp"
#include "ticketing/log.hpp"
#include "ticketing/redo.hpp"

namespace ticketing {
namespace {

using interlock::CompletionQueue;
using interlock::Event;
using interlock::LockId;
using interlock::Mode;
using interlock::NodeId;
using interlock::StatusCode;

constexpr std::size_t kMaxConcurrentRebuildCount = 256;
constexpr std::size_t kProvisionalUnrecoveredCount = 256;
// The handler must not wait for a recovery, since that may be its own next task. Even NL waits on
// a frozen name.
constexpr interlock::RequestOptions kNullLockOptions = {.timeout = std::chrono::milliseconds(20)};
constexpr interlock::RequestOptions kConversionOptions = {.fail_if_retained = true};

class Recovery {
 public:
  Recovery(EventLoop& loop, NodeId server, const TestOptions& test_options)
      : loop_(loop), server_(server), test_options_(test_options), logs_(loop) {}

  Task<RecoveryResult> replay_log() {
    co_await logs_.read_new_records();
    reach_fault_point(FaultPoint::before_adoption, logs_.get_tickets(server_));
    const std::optional<LockId> log_lock = co_await adopt_lock(get_log_lock_name(server_));
    if (!log_lock) {
      co_return result_;  // This incarnation never opened the log, and a later one has.
    }
    co_await logs_.read_new_records();
    co_await rebuild_pages();
    co_await truncate_log(loop_, server_, logs_.get_end_lsn(server_));
    release_lock(*log_lock);
    reach_fault_point(FaultPoint::before_recovery_completion, logs_.get_tickets(server_));
    co_return result_;
  }

 private:
  // The pages that no member has come first, since transactions may be waiting for them.
  Task<> rebuild_pages() {
    const std::vector<PageId> ids = list_changed_pages();
    std::vector<PageId> held_ids;
    const auto rebuild_free_page = [&](std::size_t index) -> Task<> {
      const std::optional<LockId> lock = co_await adopt_lock(get_page_lock_name(ids[index]));
      if (lock) {
        co_await rebuild_page(ids[index], *lock);
      } else {
        held_ids.push_back(ids[index]);
      }
    };
    co_await run_concurrently(ids.size(), kMaxConcurrentRebuildCount, rebuild_free_page);
    const auto rebuild_held_page = [&](std::size_t index) -> Task<> {
      const LockId lock = co_await take_lock(get_page_lock_name(held_ids[index]));
      co_await rebuild_page(held_ids[index], lock);
    };
    co_await run_concurrently(held_ids.size(), kMaxConcurrentRebuildCount, rebuild_held_page);
  }

  // The most changed page is first.
  std::vector<PageId> list_changed_pages() {
    std::map<PageId, std::size_t> change_counts;
    for (const Ticket& ticket : logs_.get_tickets(server_)) {
      visit_pages(ticket.booking, [&](PageId id) { ++change_counts[id]; });
      ++result_.replayed_record_count;
    }
    std::vector<PageId> ids;
    ids.reserve(change_counts.size());
    for (const auto& entry : change_counts) {
      ids.push_back(entry.first);
    }
    std::ranges::stable_sort(ids, std::greater(), [&](PageId id) { return change_counts[id]; });
    return ids;
  }

  // Under `lock`, each change that the page ever had is on the disk or in a log.
  Task<> rebuild_page(PageId id, LockId lock) {
    Page page;
    Task<> page_read = loop_.read_disk(get_page_offset(id), page);
    co_await logs_.read_new_records();
    co_await page_read;
    const Page old_page = page;
    logs_.visit_tickets(id, [&](const Ticket& ticket) { redo_booking(ticket, id, page); });
    result_.rebuilt_page_count += page != old_page;
    const CommitNumber version = loop_.issue_commit_number();
    set_page_version(page, version);
    co_await loop_.write_disk_durably(get_page_offset(id), page);
    exit_on_error(loop_.get_node().confirm_page_written(get_page_lock_name(id), version));
    const interlock::ReleaseData data = {.page = interlock::PageImage{page, version, true}};
    release_lock(lock, {.release_data = &data});
    logs_.visit_tickets(id, [&](const Ticket& ticket) {
      test_options_.on_fault_point(FaultPoint::after_page_rebuild, ticket.booking, server_);
    });
  }

  // Takes EX ahead of every waiter, and in place of a retained lock. Returns nothing if a member
  // holds the name, and LockId::none if the handler needs no lock.
  Task<std::optional<LockId>> adopt_lock(std::string name) {
    const auto request = [&](CompletionQueue& queue, void* context) {
      return queue.adopt_lock(nullptr, name, Mode::EX, context);
    };
    for (unsigned attempt_index = 0;; ++attempt_index) {
      const Event event = co_await loop_.request_lock(request);
      if (event.status == StatusCode::ok) {
        co_return event.lock;
      }
      if (event.status == StatusCode::conflict) {
        co_return std::nullopt;
      }
      if (event.retry_cause == interlock::RetryCause::limit && is_provisional()) {
        co_return LockId::none;
      }
      co_await loop_.back_off(attempt_index);
    }
  }

  // After a long crash loop, a member joins without a lease, and may be refused every lock. The
  // handler is the oldest member, so no other has a lock either.
  bool is_provisional() {
    const interlock::Node& node = loop_.get_node();
    return !node.is_lease_valid() &&
           node.get_membership().unrecovered.size() >= kProvisionalUnrecoveredCount;
  }

  // Takes EX from the member that holds the name. A refused adoption has notified that member, but
  // only a queued conversion gets a page that the members keep passing on. Only an adoption gets
  // one whose holder fails too, or whose name a second failure has frozen.
  Task<LockId> take_lock(std::string name) {
    LockId lock = LockId::none;
    const auto request_null_lock = [&](CompletionQueue& queue, void* context) {
      return queue.request_lock(nullptr, name, Mode::NL, kNullLockOptions, context);
    };
    const auto request_conversion = [&](CompletionQueue& queue, void* context) {
      return queue.request_conversion(lock, Mode::EX, kConversionOptions, context);
    };
    for (;;) {
      const std::optional<LockId> adopted_lock = co_await adopt_lock(name);
      if (adopted_lock) {
        co_return *adopted_lock;
      }
      Event event = co_await loop_.request_lock(request_null_lock);
      if (event.status == StatusCode::ok) {
        lock = event.lock;
        event = co_await loop_.request_lock(request_conversion);
      }
      if (event.status == StatusCode::ok) {
        co_return lock;
      }
      release_lock(std::exchange(lock, LockId::none));
      co_await loop_.back_off(0);
    }
  }

  void release_lock(LockId lock, const interlock::ReleaseOptions& options = {}) {
    if (lock != LockId::none) {
      exit_on_error(loop_.get_lock_queue().release(lock, options, nullptr));
    }
  }

  void reach_fault_point(FaultPoint point, const std::deque<Ticket>& tickets) const {
    for (const Ticket& ticket : tickets) {
      test_options_.on_fault_point(point, ticket.booking, server_);
    }
  }

  EventLoop& loop_;
  const NodeId server_;
  const TestOptions& test_options_;
  LogReader logs_;
  RecoveryResult result_;
};

}  // namespace

Task<RecoveryResult> recover_server(EventLoop& loop, interlock::Incarnation fenced_server,
                                    const TestOptions& test_options) {
  RecoveryResult result;
  if (fenced_server.node < kMaxServerCount) {
    Recovery recovery(loop, fenced_server.node, test_options);
    result = co_await recovery.replay_log();
  }
  exit_on_error(loop.get_node().complete_recovery(fenced_server));
  co_return result;
}

}  // namespace ticketing
