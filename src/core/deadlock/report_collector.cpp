#include "deadlock/report_collector.hpp"

#include <algorithm>

namespace interlock::deadlock {
namespace {

constexpr Duration kMinSlowRoundTrip = std::chrono::milliseconds(100);
constexpr std::size_t kMinLargeEntryCount = 20'000;
// A focused round asks for no more names after this many queries, or this many reported locks.
constexpr int kMaxNameQueryCount = 16;
constexpr std::size_t kMaxFocusedEntryCount = 16'384;

}  // namespace

ReportCollector::ReportCollector(RoundState& round, const WaitQuery& query)
    : RoundTask(round, query.round) {
  round.pacer.begin_round(round.progress_time, query.is_paced);
  runner_.start_task(collect_all_locks(query));
}

ReportCollector::ReportCollector(RoundState& round, const FocusQuery& query)
    : RoundTask(round, query.round), is_focused_(true) {
  runner_.start_task(collect_focused_locks(query));
}

bool ReportCollector::is_large() const { return get_entry_count() >= kMinLargeEntryCount; }

Task ReportCollector::collect_all_locks(WaitQuery query) {
  co_await collect_waits(query);
  if (is_abandoned_ || (is_superseded_ && is_large())) {
    co_return;
  }
  if (filter_.get_omitted_count() != 0) {
    co_await collect_omitted_waits();
  }
  if (!is_abandoned_ && reports_->get_wait_count() != 0) {
    co_await collect_holds();
    co_await divide_reports();
  }
}

Task ReportCollector::collect_focused_locks(FocusQuery query) {
  send_query<WaitReport>(round_.participants, query);
  co_await wait_for_reports();
  for (int count = 0; count < kMaxNameQueryCount && get_entry_count() < kMaxFocusedEntryCount &&
                      !closure_.has_unlisted_transactions();
       ++count) {
    query.name_hashes = closure_.take_unqueried_names();
    if (query.name_hashes.empty()) {
      break;
    }
    send_query<WaitReport>(round_.participants, query);
    co_await wait_for_reports();
  }
  if (!closure_.has_unlisted_transactions()) {
    closure_.exclude_incomplete_transactions(*reports_);
    co_await divide_reports();
  }
}

Task ReportCollector::collect_waits(WaitQuery query) {
  const NodeMask slow_nodes = context_.slow_nodes & round_.participants;
  const NodeMask last_nodes = std::has_single_bit(slow_nodes) ? slow_nodes : 0;
  query.participants = round_.participants;
  query.unfiltered_nodes = last_nodes != 0 ? round_.participants : slow_nodes;
  send_query<WaitReport>(~last_nodes, query);
  co_await wait_for_reports();
  query.is_final = has_all_locks(~last_nodes);
  final_nodes_ = query.is_final ? last_nodes : 0;
  query_time_ = round_.progress_time;
  send_query<WaitReport>(last_nodes, query);
  co_await wait_for_reports();
}

bool ReportCollector::has_all_locks(NodeMask nodes) const {
  return (nodes & round_.participants &
          (nodes_with_omitted_waits_ | ~nodes_with_reported_holds_)) == 0;
}

Task ReportCollector::collect_omitted_waits() {
  if (OmittedWaitQuery query = filter_.make_transaction_query(id_); !query.is_empty()) {
    co_await query_omitted_waits(std::move(query));
  }
  // No report is awaited, so the chunks do not change between slices.
  for (const auto& chunk : reports_->get_wait_chunks()) {
    for (const WaitEntry& entry : chunk.second) {
      filter_.add_wait(entry);
    }
    co_await runner_.count_steps(chunk.second.size());
  }
  // An empty query still tells the members that the cluster has waits.
  co_await query_omitted_waits(filter_.make_position_query(id_));
}

Task ReportCollector::query_omitted_waits(OmittedWaitQuery query) {
  const NodeMask queried_nodes = query.is_empty() ? 0 : nodes_with_omitted_waits_;
  context_.outbox.broadcast(round_.participants & ~queried_nodes, OmittedWaitQuery{id_});
  send_query<WaitReport>(queried_nodes, query);
  // Includes the local member's work for the query, so that the pause accounts for it.
  const std::uint64_t wait_count =
      filter_.get_omitted_count() / std::max(1, std::popcount(round_.participants));
  co_await runner_.count_steps(query.is_empty() ? 0 : wait_count * kRecordStepCount);
  co_await wait_for_reports();
}

void ReportCollector::record_first_answer(MonotonicTime now, NodeId sender) {
  if (const NodeMask node = get_node_bit(sender); (answering_nodes_ & node) == 0) {
    answering_nodes_ |= node;
    context_.slow_nodes &= ~node;
    context_.slow_nodes |= now - query_time_ >= kMinSlowRoundTrip ? node : 0;
  }
}

void ReportCollector::convert_times(MonotonicTime now, WaitReport& report) const {
  const WallTime send_time = report.send_time.value;
  if (send_time == WallTime()) {
    return;  // The protocol version is below 9.
  }
  const Duration correction = context_.convert_member_time(send_time, start_time_, now) - send_time;
  for (WaitEntry& entry : report.entries) {
    entry.queued_time.value += correction;
    entry.dispatch_time.value += correction;
    if (std::optional<WallTime>& time = entry.survival_time.value) {
      *time += correction;
    }
  }
}

void ReportCollector::receive_report(MonotonicTime now, NodeId sender, WaitReport report) {
  if (!accept_report(now, sender, WaitReport::kType, report.is_last)) {
    return;
  }
  convert_times(now, report);
  if (is_focused_) {
    closure_.add_report(report);
  } else {
    record_first_answer(now, sender);
    nodes_with_omitted_waits_ |= report.omitted_count != 0 ? get_node_bit(sender) : 0;
    nodes_with_reported_holds_ |= report.has_all_holds ? get_node_bit(sender) : 0;
    blocking_lock_counts_[sender] =
        std::max(blocking_lock_counts_[sender], report.blocking_lock_count);
    filter_.add_report(report);
  }
  reports_->add_holds(sender, std::move(report.holds));
  reports_->add_waits(sender, std::move(report.entries));
}

void ReportCollector::receive_report(MonotonicTime now, NodeId sender,
                                     const EarlyConfirmation& report) {
  if (final_nodes_ == get_node_bit(sender) &&
      accept_report(now, sender, WaitReport::kType, false)) {
    round_.early_confirmed_nodes = final_nodes_;
    round_.early_confirmations.add_confirmations(report);
  }
}

// In a round that may have several parts, a member sends all its blocking locks unless they
// outnumber the waits. That is cheaper than a search for each waiting transaction of the cluster.
Task ReportCollector::collect_holds() {
  context_.outbox.broadcast(round_.participants & nodes_with_reported_holds_, HoldQuery{id_});
  const NodeMask queried_nodes = round_.participants & ~nodes_with_reported_holds_;
  const std::size_t wait_count = reports_->get_wait_count();
  NodeMask unfiltered_nodes = 0;
  visit_nodes(
      2 * wait_count > context_.config.part_lock_count ? queried_nodes : 0, [&](NodeId node) {
        unfiltered_nodes |= blocking_lock_counts_[node] <= wait_count ? get_node_bit(node) : 0;
      });
  if (unfiltered_nodes != queried_nodes) {
    co_await query_transaction_holds(queried_nodes & ~unfiltered_nodes);
  }
  send_query<HoldReport>(unfiltered_nodes, HoldQuery{.round = id_, .includes_all = true});
  co_await wait_for_reports();
}

Task ReportCollector::query_transaction_holds(NodeMask nodes) {
  std::function<void()> job = std::bind_front(&RoundReports::list_transactions, reports_);
  co_await run_job(get_entry_count(), std::move(job));
  const HugePageVector<TransactionId>& transactions = reports_->get_transactions();
  HoldQuery query{id_};
  for (const TransactionId& transaction : transactions) {
    query.transactions.push_back(transaction);
    if (query.transactions.size() == kMaxChunkSize || &transaction == &transactions.back()) {
      send_query<HoldReport>(nodes, query);
      // Includes the local member's work for the query, so that the pause accounts for it.
      co_await runner_.count_steps(query.transactions.size() *
                                   (kRecordStepCount + std::popcount(round_.participants)));
      query.transactions.clear();
    }
  }
}

void ReportCollector::receive_report(MonotonicTime now, NodeId sender, HoldReport report) {
  if (accept_report(now, sender, HoldReport::kType, report.is_last)) {
    reports_->add_holds(sender, std::move(report.entries));
  }
}

// One part needs only a list of the entries, which is not worth a job.
Task ReportCollector::divide_reports() {
  const std::size_t part_lock_count = context_.config.part_lock_count;
  std::function<void()> job =
      std::bind_front(&RoundReports::divide_entries, reports_, part_lock_count);
  co_await run_job(get_entry_count() > part_lock_count ? get_entry_count() : 0, std::move(job));
}

}  // namespace interlock::deadlock
