// Finds the page of a held lock, or the reason why there is none.
#pragma once

#include <set>

#include "pages/page_store.hpp"

namespace interlock {

// A read passes through these steps until one decides:
//
//   1. fetch   The lock has a stamp: a copy with it, here or at its writer, is `current`.
//   2. probe   No node has a guard: the page is `on_disk`.
//   3. survey  Each member sends the copy with the stamp, or else its unwritten one.
//
// Only an equal stamp makes a page `current`. Before the first step, a read waits for the lease.
//
// A node has at most kMaxUnansweredCount queries of this one, expired ones included, so no backlog
// of useless answers delays new reads. The other reads wait here. The newest is sent first, since
// under overload the oldest would expire before its answer. Not thread-safe.
class PageReader {
 public:
  PageReader(NodeContext& context, PageLocks& locks, PageStore& store)
      : context_(context), locks_(locks), store_(store) {}

  // Ends with one call of `callback`: PageState::unknown at `deadline`.
  void start_read(const std::string& name, std::optional<PageStamp> stamp, MonotonicTime deadline,
                  PageCallback callback);
  // `page` may be null, and `query` 0.
  void handle_page(MemberId sender, std::uint64_t query, const std::string& name,
                   const SharedPage& page);
  // For a new epoch. Repeats the steps that await a departed member, or may lack a new one.
  void install_view(const View& previous_view);
  MonotonicTime get_next_deadline() const {
    return ready_nodes_ != 0 ? context_.now : get_step_deadline();
  }
  void run_timers();

 private:
  // A probe of a frozen resource may wait for the recovery that is reading.
  static constexpr Duration kProbeTimeout = std::chrono::milliseconds(200);

  static constexpr Duration kLeaseCheckInterval = std::chrono::milliseconds(20);
  static constexpr std::size_t kMaxUnansweredCount = 64;

  enum class Step : std::uint8_t { lease, fetch, probe, survey };

  struct Read {
    std::string name;
    std::optional<PageStamp> stamp;
    MonotonicTime deadline;
    PageCallback callback;
    Step step = Step::fetch;
    MonotonicTime step_deadline;
    NodeMask awaited_nodes = 0;
    LockId probe = LockId::none;
    SharedPage newest_page;
  };
  // By query. Each step has a new one, so that no answer to an earlier step counts.
  using Reads = std::map<std::uint64_t, Read>;

  struct Peer {
    std::map<std::uint64_t, PageStamp> unanswered_queries;
    std::set<std::uint64_t> unsent_queries;  // Each is in reads_.
  };

  MonotonicTime get_step_deadline() const {
    return deadlines_.empty() ? kNever : deadlines_.begin()->first;
  }
  void start_first_step(Read read);
  // Queues the query of `entry` for each of its awaited nodes.
  void submit_query(Reads::iterator entry);
  void send_queries(NodeId node);
  void continue_read(MemberId sender, std::uint64_t query, const SharedPage& page);
  Reads::iterator begin_step(Read read, Step step, MonotonicTime step_deadline);
  Read take_read(Reads::iterator entry);
  // A demoted writer may be silent, and the disk or another member may have its page.
  bool can_fetch(PageStamp stamp) const;
  void start_fetch(Read read, PageStamp stamp);
  void start_probe(Read read);
  void start_survey(Read read);
  void finish_survey(const Read& read) const;

  NodeContext& context_;
  PageLocks& locks_;
  PageStore& store_;
  Reads reads_;
  std::set<std::pair<MonotonicTime, std::uint64_t>> deadlines_;
  std::array<Peer, kMaxNodeCount> peers_;
  NodeMask ready_nodes_ = 0;  // send_queries() has work left for them.
  std::uint64_t last_query_ = 0;
};

}  // namespace interlock
