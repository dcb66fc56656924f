// What the engine's thread shares among the clients of its node.
#pragma once

#include "dispatch/adopted_locks.hpp"
#include "dispatch/delegation_publisher.hpp"
#include "dispatch/disk_operations.hpp"
#include "dispatch/grant_data_table.hpp"
#include "dispatch/lockspace_pages.hpp"
#include "dispatch/process_table.hpp"
#include "dispatch/recent_ends.hpp"
#include "dispatch/recovery_handlers.hpp"
#include "dispatch/upgrade_publisher.hpp"
#include "protocol/fair_share.hpp"

namespace interlock::detail {

// What a node refuses after `interlock quiesce`, unless its recovery handler has work.
enum class QuiescePhase : std::uint8_t { none, refusing_transactions, refusing_locks };

struct DispatchContext {
  // Sets the engine's time from the clock.
  void update_time();
  void publish_heartbeat();
  // Whether the heartbeat has ever been NodePage::max_silence old.
  bool has_exceeded_max_silence() const;
  // Makes the capacities, and then the new completions, visible to clients.
  void publish_completions();
  // Sets NodePage::is_leaving from `is_leaving` and `quiesce_phase`.
  void publish_leaving_flag();
  // A holder can attach a page in any phase, and its write needs a lock.
  bool is_refusing_locks() const {
    return quiesce_phase == QuiescePhase::refusing_locks && !engine.has_running_recovery() &&
           !engine.has_unwritten_page();
  }
  // Counts the locks of the clients, and as one more, the acknowledgements that they await.
  std::uint64_t count_client_locks(const Statistics& statistics) const;
  // The same for `interlock quiesce`. It omits NL locks once none of them can be converted up.
  std::uint64_t count_locks_in_use(const Statistics& statistics) const;
  void remove_port(const Port& port);
  MembershipReply get_membership() const;
  // Calls run(), and returns its work_count after the first unit. Each unit counts as an
  // operation, since the end of one transaction releases up to a slice of them.
  std::size_t measure_extra_work(auto&& run) {
    const std::uint64_t prior_count = work_count;
    run();
    return std::max<std::uint64_t>(work_count - prior_count, 1) - 1;
  }
  // Sets the fields of `page` that clients read after the stop, unless that has been published.
  void record_final_state();

  Engine& engine;
  NodePage& page;
  DiskOperations disk;
  MonotonicTime now;
  PortTable ports;
  std::vector<std::unique_ptr<ClientState>> clients;  // By ID; null for an unused one.
  CommitNumbers commit_numbers{engine, page};
  GrantDataTable grant_data{engine, ports, now};
  ActiveSessions active_sessions{commit_numbers};
  LockspacePages lockspace_pages{engine, page};
  RecoveryHandlers recovery_handlers{engine, ports};
  AdoptedLocks adopted_locks;
  RecentEnds recent_ends;
  DelegationPublisher publisher{engine, page.delegations, active_sessions};
  UpgradePublisher upgrades{engine};
  std::function<void()> route_events;  // See Dispatcher::route_events().
  std::uint64_t work_count = 0;        // Ended or prepared locks, and KiB of pages.
  Duration longest_silence{};
  MonotonicTime deferral_deadline = kNever;  // The earliest one in a client's WriteBarrier.
  std::deque<CompletedWrite> completed_writes{};
  ProcessTable processes{};
  bool is_leaving = false;
  QuiescePhase quiesce_phase = QuiescePhase::none;
  // The sending and answering of a request cost the engines three times as much as its dispatch.
  FairShare fair_share{/*cost_factor=*/4};
  QualifiedNameBuffer name_buffer{};  // Of the running operation.
};

}  // namespace interlock::detail
