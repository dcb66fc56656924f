#include "deadlock/round_part.hpp"

#include <algorithm>

namespace interlock::deadlock {
namespace {

constexpr std::uint64_t kSurvivorStepCount = 2;  // Of one access to the SurvivorTable.

}  // namespace

RoundPart::RoundPart(RoundState& round, RoundId id, SharedAnalysis analysis)
    : RoundTask(round, id), analysis_(std::move(analysis)) {
  runner_.start_task(resolve_cycles());
}

void RoundPart::remove_participants(NodeMask nodes) {
  stop_awaiting(nodes);
  if (has_selected_victims_) {
    analysis_->get_plan().acknowledge_cancels(nodes);
  }
}

Task RoundPart::resolve_cycles() {
  co_await run_analysis(&RoundAnalysis::find_locks_on_cycles);
  has_cycle_ = analysis_->has_cycle();
  if (has_cycle_) {
    co_await confirm_locks();
    co_await mark_survivors();
    co_await run_analysis(&RoundAnalysis::select_victims);
    co_await cancel_victims();
  }
}

Task RoundPart::run_analysis(void (RoundAnalysis::*job)()) {
  return run_job(analysis_->get_entry_count(), std::bind_front(job, analysis_));
}

Task RoundPart::send_chunks(const LocksByNode& locks, ChunkSender send_chunk) {
  NodeMask remaining_nodes = round_.participants;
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

Task RoundPart::confirm_locks() {
  // A victim whose cancel has been acknowledged fails any later confirmation.
  observer_ = {id_.number, round_.early_confirmed_nodes != 0
                               ? round_.first_victim_list
                               : context_.victims.get_finished_count()};
  co_await send_chunks(analysis_->get_locks_on_cycles(), &RoundPart::send_confirmation_query);
  co_await wait_for_reports();
  co_await context_.victims.exclude_registered_victims(runner_, *analysis_, observer_);
  visit_nodes(~round_.participants,
              [this](NodeId node) { analysis_->discard_confirmations(node); });
}

void RoundPart::send_confirmation_query(NodeId node, LockSpan locks) {
  ConfirmationQuery query{id_};
  query.checks.reserve(locks.size());
  for (const std::uint32_t index : locks) {
    query.checks.push_back(analysis_->make_check(index));
  }
  if (round_.early_confirmed_nodes == get_node_bit(node)) {
    analysis_->add_confirmation(node, round_.early_confirmations.answer_query(query));
  } else {
    send_query<ConfirmationReport>(get_node_bit(node), query);
  }
}

void RoundPart::receive_report(MonotonicTime now, NodeId sender, ConfirmationReport report) {
  if (accept_report(now, sender, ConfirmationReport::kType, true)) {
    analysis_->add_confirmation(sender, std::move(report));
  }
}

Task RoundPart::mark_survivors() {
  if (context_.survivors.is_empty()) {
    co_return;
  }
  for (const Vertex request : analysis_->get_requests_on_cycles()) {
    analysis_->raise_survival_time(request, context_.survivors.find_survival_time(
                                                analysis_->get_table().get_locks()[request]));
    co_await runner_.count_steps(kSurvivorStepCount);
  }
}

// Covers the cancels that were acknowledged after mark_survivors(). VictimRegistry has covered the
// unacknowledged ones.
Task RoundPart::drop_new_survivors() {
  for (const auto& victims : analysis_->get_victims()) {
    for (const Vertex victim : victims) {
      if (const ReportedLock& lock = analysis_->get_table().get_locks()[victim];
          context_.survivors.find_survival_time(lock) > lock.survival_time) {
        analysis_->get_plan().drop_victim(victim);
      }
      co_await runner_.count_steps(kSurvivorStepCount);
    }
  }
}

Task RoundPart::cancel_victims() {
  has_selected_victims_ = true;
  analysis_->get_plan().acknowledge_cancels(~round_.participants);
  co_await context_.victims.register_victims(runner_, analysis_, observer_);
  co_await drop_new_survivors();
  cancel_start_time_ = round_.progress_time;
  co_await send_chunks(analysis_->get_victims(), &RoundPart::send_cancel_command);
  co_await wait_for_reports();
  if (has_many_survivors()) {
    co_await record_many_survivors();
  }
  co_await context_.victims.finish_cancels(runner_, analysis_, context_.latest_round_number);
}

void RoundPart::send_cancel_command(NodeId node, LockSpan victims) {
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

void RoundPart::receive_report(MonotonicTime now, NodeId sender, const CancelReport& report) {
  if (!accept_report(now, sender, CancelReport::kType, true)) {
    return;
  }
  if (const WallTime time = report.cancel_time.value; time != WallTime()) {
    cancel_times_[sender] = context_.convert_member_time(time, cancel_start_time_, now);
  }
  uncancelled_count_ += report.uncancelled_victims.size();
  const WaitTable& table = analysis_->get_table();
  for (const LockVersion lock : report.uncancelled_victims) {
    if (const Vertex victim = table.find_wait({lock, sender}); victim < table.get_wait_count()) {
      analysis_->get_plan().drop_victim(victim);
    }
  }
  if (++cancel_report_counts_[sender] * kMaxChunkSize >= analysis_->get_victims()[sender].size()) {
    if (!has_many_survivors()) {
      for (const Survivor survivor : analysis_->get_survivors()) {
        record_survivor(now, survivor, get_node_bit(sender));
      }
      analysis_->get_plan().acknowledge_cancels(get_node_bit(sender));
    }
    record_deadlocks(now, sender);
  }
}

bool RoundPart::has_many_survivors() const {
  return context_.outbox.get_protocol_version() >= 9 &&
         analysis_->get_survivors().size() > context_.config.part_lock_count;
}

// Does nothing unless the victim is on one of `victim_nodes`, and was cancelled at protocol
// version 9.
void RoundPart::record_survivor(MonotonicTime now, Survivor survivor, NodeMask victim_nodes) {
  const HugePageVector<ReportedLock>& locks = analysis_->get_table().get_locks();
  if (const NodeId node = locks[survivor.victim].node;
      (victim_nodes & get_node_bit(node)) != 0 && cancel_times_[node] != WallTime() &&
      analysis_->get_plan().is_victim(survivor.victim)) {
    context_.survivors.add_survivor(now, locks[survivor.request], cancel_times_[node]);
  }
}

// A cancel counts as unacknowledged until its survivors are recorded, so no round misses them.
Task RoundPart::record_many_survivors() {
  for (const Survivor survivor : analysis_->get_survivors()) {
    record_survivor(round_.progress_time, survivor, round_.participants);
    co_await runner_.count_steps(kSurvivorStepCount);
  }
  analysis_->get_plan().acknowledge_cancels(round_.participants);
}

void RoundPart::record_deadlocks(MonotonicTime now, NodeId victim_node) {
  const WallTime time = context_.get_wall_time(now);
  for (VictimCycle& cycle : analysis_->get_victim_cycles()) {
    if (analysis_->get_table().get_locks()[cycle.victim_index].node == victim_node &&
        analysis_->get_plan().is_victim(cycle.victim_index)) {
      append_deadlock_report(context_.recent_deadlocks, {time, std::move(cycle.participants)});
    }
  }
}

}  // namespace interlock::deadlock
