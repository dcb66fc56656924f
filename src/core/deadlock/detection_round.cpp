#include "deadlock/detection_round.hpp"

#include <algorithm>

namespace interlock::deadlock {
namespace {

using namespace std::chrono_literals;

// A round is stalled once it has had no report for this long.
constexpr Duration kStallTimeout = 30ms;
// After this much waiting, reports no longer delay that: a slow link can deliver them steadily.
constexpr Duration kMaxTotalWaitDuration = 400ms;
constexpr Duration kMinSlowRoundTrip = 100ms;
// The age at which a stalled round lets another overlap it.
constexpr Duration kOverlapDelay = 200ms;
constexpr std::size_t kMinLargeEntryCount = 20'000;
constexpr Duration kJobPollInterval = 250us;
// The steps that a job counts for each reported lock, which lengthen the pause after the round.
constexpr std::uint64_t kJobStepCount = kRecordStepCount;

}  // namespace

void RoundContext::release_analysis(SharedAnalysis analysis) const {
  if (needs_executor(*analysis)) {
    config.job_executor(Job([analysis = std::move(analysis)]() mutable { analysis.reset(); }));
  }
}

DetectionRound::DetectionRound(RoundContext& context, MonotonicTime now, const WaitQuery& query,
                               NodeMask participants)
    : context_(context), id_(query.round), participants_(participants), start_time_(now) {
  pacer_.begin_round(now, query.is_paced);
  runner_.start_task(run_round(query));
}

void DetectionRound::run_slice(MonotonicTime now) {
  progress_time_ = now;
  const MonotonicTime resume_time = pacer_.run_slice(now, runner_);
  run_time_ = std::max(run_time_, resume_time);
}

MonotonicTime DetectionRound::get_stall_time() const {
  if (!is_blocked()) {
    return kNever;
  }
  const Duration wait_limit = std::max(kMaxTotalWaitDuration - total_wait_duration_, Duration());
  return std::min(progress_time_, wait_start_time_ + wait_limit) + kStallTimeout;
}

MonotonicTime DetectionRound::get_overlap_time() const {
  return is_large() ? kNever : start_time_ + kOverlapDelay;
}

bool DetectionRound::is_large() const {
  return analysis_->get_entry_count() >= kMinLargeEntryCount;
}

void DetectionRound::remove_participants(NodeMask nodes) {
  participants_ &= ~nodes;
  awaited_nodes_ &= ~nodes;
  if (has_selected_victims_) {
    analysis_->get_plan().acknowledge_cancels(nodes);
  }
}

template <typename Report, typename Query>
void DetectionRound::send_query(NodeMask nodes, const Query& query) {
  nodes &= participants_;
  context_.outbox.broadcast(nodes, query);
  awaited_nodes_ |= nodes;
  awaited_type_ = Report::kType;
  visit_nodes(nodes, [this](NodeId node) { ++awaited_report_counts_[node]; });
}

bool DetectionRound::accept_report(MonotonicTime now, NodeId sender, MessageType type,
                                   bool is_last) {
  if (type != awaited_type_ || (awaited_nodes_ & get_node_bit(sender)) == 0) {
    return false;
  }
  progress_time_ = now;
  if (is_last && --awaited_report_counts_[sender] == 0) {
    awaited_nodes_ &= ~get_node_bit(sender);
  }
  return true;
}

Task DetectionRound::wait_for_reports() {
  is_waiting_ = true;
  wait_start_time_ = progress_time_;
  while (awaited_nodes_ != 0) {
    co_await runner_.end_slice();
  }
  total_wait_duration_ += progress_time_ - wait_start_time_;
  is_waiting_ = false;
}

// No report is awaited, so nothing else uses the analysis until the job has ended.
Task DetectionRound::run_job(void (RoundAnalysis::*job)()) {
  if (context_.needs_executor(*analysis_)) {
    Job task(std::bind_front(job, analysis_));
    std::future<void> result = task.get_future();
    context_.config.job_executor(std::move(task));
    while (result.wait_for(0s) != std::future_status::ready) {
      run_time_ = progress_time_ + kJobPollInterval;
      co_await runner_.end_slice();
    }
    result.get();
  } else {
    std::invoke(job, analysis_);
  }
  co_await runner_.count_steps(analysis_->get_entry_count() * kJobStepCount);
}

Task DetectionRound::run_round(WaitQuery query) {
  co_await collect_waits(query);
  if (is_superseded_ && is_large()) {
    co_return;
  }
  if (filter_.get_omitted_count() != 0) {
    co_await collect_omitted_waits();
  }
  co_await run_job(&RoundAnalysis::index_waits);
  co_await collect_holds();
  co_await run_job(&RoundAnalysis::find_locks_on_cycles);
  has_found_cycle_ = analysis_->has_cycle();
  if (has_found_cycle_) {
    co_await confirm_locks();
    co_await run_job(&RoundAnalysis::select_victims);
    co_await cancel_victims();
    send_thrashing_notice();
  }
}

Task DetectionRound::collect_waits(WaitQuery query) {
  const NodeMask slow_nodes = context_.slow_nodes & participants_;
  const NodeMask last_nodes = std::has_single_bit(slow_nodes) ? slow_nodes : 0;
  query.participants = participants_;
  query.unfiltered_nodes = last_nodes != 0 ? participants_ : slow_nodes;
  send_query<WaitReport>(~last_nodes, query);
  co_await wait_for_reports();
  query.is_final = has_all_locks(~last_nodes);
  final_nodes_ = query.is_final ? last_nodes : 0;
  query_time_ = progress_time_;
  send_query<WaitReport>(last_nodes, query);
  co_await wait_for_reports();
}

bool DetectionRound::has_all_locks(NodeMask nodes) const {
  return (nodes & participants_ & (nodes_with_omitted_waits_ | ~nodes_with_reported_holds_)) == 0;
}

Task DetectionRound::collect_omitted_waits() {
  if (OmittedWaitQuery query = filter_.make_transaction_query(id_); !query.is_empty()) {
    co_await query_omitted_waits(std::move(query));
  }
  // No report is awaited, so the chunks do not change between slices.
  for (const auto& chunk : analysis_->get_wait_chunks()) {
    for (const WaitEntry& entry : chunk.second) {
      filter_.add_wait(entry);
    }
    co_await runner_.count_steps(chunk.second.size());
  }
  // An empty query still tells the members that the cluster has waits.
  co_await query_omitted_waits(filter_.make_position_query(id_));
}

Task DetectionRound::query_omitted_waits(OmittedWaitQuery query) {
  const NodeMask queried_nodes = query.is_empty() ? 0 : nodes_with_omitted_waits_;
  context_.outbox.broadcast(participants_ & ~queried_nodes, OmittedWaitQuery{id_});
  send_query<WaitReport>(queried_nodes, query);
  // Includes the local member's work for the query, so that the pause accounts for it.
  const std::uint64_t wait_count =
      filter_.get_omitted_count() / std::max(1, std::popcount(participants_));
  co_await runner_.count_steps(query.is_empty() ? 0 : wait_count * kRecordStepCount);
  co_await wait_for_reports();
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender, WaitReport report) {
  if (accept_report(now, sender, WaitReport::kType, report.is_last)) {
    const NodeMask node = get_node_bit(sender);
    if ((answering_nodes_ & node) == 0) {
      answering_nodes_ |= node;
      context_.slow_nodes &= ~node;
      context_.slow_nodes |= now - query_time_ >= kMinSlowRoundTrip ? node : 0;
    }
    nodes_with_omitted_waits_ |= report.omitted_count != 0 ? node : 0;
    nodes_with_reported_holds_ |= report.has_all_holds ? node : 0;
    filter_.add_report(report);
    analysis_->add_holds(sender, std::move(report.holds));
    analysis_->add_waits(sender, std::move(report.entries));
  }
}

Task DetectionRound::collect_holds() {
  const HugePageVector<ReportedTransaction>& transactions =
      analysis_->get_table().get_transactions();
  HoldQuery query{id_};
  if (!transactions.empty()) {
    context_.outbox.broadcast(participants_ & nodes_with_reported_holds_, query);
  }
  for (const ReportedTransaction& transaction : transactions) {
    query.transactions.push_back(transaction.summary.id);
    if (query.transactions.size() == kMaxChunkSize || &transaction == &transactions.back()) {
      send_query<HoldReport>(~nodes_with_reported_holds_, query);
      // Includes the local member's work for the query, so that the pause accounts for it.
      co_await runner_.count_steps(query.transactions.size() *
                                   (kRecordStepCount + std::popcount(participants_)));
      query.transactions.clear();
    }
  }
  co_await wait_for_reports();
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender, HoldReport report) {
  if (accept_report(now, sender, HoldReport::kType, report.is_last)) {
    analysis_->add_holds(sender, std::move(report.entries));
  }
}

Task DetectionRound::send_chunks(const LocksByNode& locks, ChunkSender send_chunk) {
  NodeMask remaining_nodes = participants_;
  for (std::size_t offset = 0; remaining_nodes != 0; offset += kMaxChunkSize) {
    for (NodeId node = 0; node < kMaxNodeCount; ++node) {
      if (offset >= locks[node].size()) {
        remaining_nodes &= ~get_node_bit(node);
        continue;
      }
      const std::size_t size = std::min(kMaxChunkSize, locks[node].size() - offset);
      (this->*send_chunk)(node, LockSpan(locks[node]).subspan(offset, size));
      // Includes the work for the reply, which is processed on arrival.
      co_await runner_.count_steps(size * kRecordStepCount);
    }
  }
}

Task DetectionRound::confirm_locks() {
  co_await send_chunks(analysis_->get_locks_on_cycles(), &DetectionRound::send_confirmation_query);
  co_await wait_for_reports();
  co_await context_.victims.exclude_registered_victims(runner_, *analysis_, id_.number);
  visit_nodes(~participants_, [this](NodeId node) { analysis_->discard_confirmations(node); });
}

void DetectionRound::send_confirmation_query(NodeId node, LockSpan locks) {
  ConfirmationQuery query{id_};
  query.checks.reserve(locks.size());
  for (const std::uint32_t index : locks) {
    query.checks.push_back(analysis_->make_check(index));
  }
  if (early_confirmed_nodes_ == get_node_bit(node)) {
    analysis_->add_confirmation(node, early_confirmations_.answer_query(query));
  } else {
    send_query<ConfirmationReport>(get_node_bit(node), query);
  }
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender,
                                    const EarlyConfirmation& report) {
  if (final_nodes_ == get_node_bit(sender) &&
      accept_report(now, sender, WaitReport::kType, false)) {
    early_confirmed_nodes_ = final_nodes_;
    early_confirmations_.add_confirmations(report);
  }
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender, ConfirmationReport report) {
  if (accept_report(now, sender, ConfirmationReport::kType, true)) {
    analysis_->add_confirmation(sender, std::move(report));
  }
}

Task DetectionRound::cancel_victims() {
  has_selected_victims_ = true;
  analysis_->get_plan().acknowledge_cancels(~participants_);
  co_await context_.victims.register_victims(runner_, analysis_, id_.number);
  co_await send_chunks(analysis_->get_victims(), &DetectionRound::send_cancel_command);
  co_await wait_for_reports();
  co_await context_.victims.finish_cancels(runner_, analysis_, context_.latest_round_number);
}

void DetectionRound::send_cancel_command(NodeId node, LockSpan victims) {
  CancelCommand command{id_, context_.nodes_in_term};
  command.victims.reserve(victims.size());
  for (const Vertex victim : victims) {
    if (analysis_->get_plan().is_victim(victim)) {
      command.victims.push_back(analysis_->get_table().get_locks()[victim].lock);
    }
  }
  sent_victim_count_ += command.victims.size();
  send_query<CancelReport>(get_node_bit(node), command);
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender, const CancelReport& report) {
  if (!accept_report(now, sender, CancelReport::kType, true)) {
    return;
  }
  uncancelled_count_ += report.uncancelled_victims.size();
  const WaitTable& table = analysis_->get_table();
  for (const LockVersion lock : report.uncancelled_victims) {
    if (const Vertex victim = table.find_wait({lock, sender}); victim < table.get_wait_count()) {
      analysis_->get_plan().drop_victim(victim);
    }
  }
  if (++cancel_report_counts_[sender] * kMaxChunkSize >= analysis_->get_victims()[sender].size()) {
    analysis_->get_plan().acknowledge_cancels(get_node_bit(sender));
    record_deadlocks(now, sender);
  }
}

void DetectionRound::record_deadlocks(MonotonicTime now, NodeId victim_node) {
  const WallTime time(now.time_since_epoch() + context_.config.wall_clock_offset);
  for (VictimCycle& cycle : analysis_->get_victim_cycles()) {
    if (analysis_->get_table().get_locks()[cycle.victim_index].node == victim_node &&
        analysis_->get_plan().is_victim(cycle.victim_index)) {
      append_deadlock_report(context_.recent_deadlocks, {time, std::move(cycle.participants)});
    }
  }
}

void DetectionRound::send_thrashing_notice() {
  if (!has_cancelled_victim() || analysis_->get_chained_count() < kThrashingChainedCount ||
      context_.recent_deadlocks.empty()) {
    return;
  }
  const std::vector<DeadlockParticipant>& cycle = context_.recent_deadlocks.back().cycle;
  context_.outbox.broadcast(
      participants_,
      ThrashingNotice{progress_time_ - start_time_, analysis_->get_chained_count(),
                      static_cast<std::uint32_t>(cycle.size()), cycle.front().transaction,
                      cycle.front().label, cycle.front().name});
}

}  // namespace interlock::deadlock
