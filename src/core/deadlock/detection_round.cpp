#include "deadlock/detection_round.hpp"

#include "deadlock/victim_selector.hpp"

namespace interlock::deadlock {

DetectionRound::DetectionRound(RoundContext& context, const WaitQuery& query, NodeMask participants)
    : context_(context), id_(query.round), participants_(participants) {
  runner_.start_task(run_round(query.is_complete));
}

void DetectionRound::run_slice(MonotonicTime now) {
  progress_time_ = now;
  runner_.run_slice();
}

template <typename Message>
void DetectionRound::send_query(NodeMask nodes, const Message& message) {
  context_.outbox.broadcast(nodes, message);
  awaited_nodes_ |= nodes;
  visit_nodes(nodes, [this](NodeId node) { ++awaited_report_counts_[node]; });
}

bool DetectionRound::accept_report(MonotonicTime now, NodeId sender, bool is_last) {
  if (awaited_report_counts_[sender] == 0) {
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
  while (awaited_nodes_ != 0) {
    co_await runner_.end_slice();
  }
  is_waiting_ = false;
}

Task DetectionRound::run_round(bool is_complete) {
  co_await collect_waits(is_complete);
  co_await collect_holds();
  co_await graph_.build_edges();
  std::vector<VertexList> cycles;
  VictimSelector selector(graph_, runner_);
  co_await selector.select_victims(cycles);
  for (VertexList& members : cycles) {
    co_await send_confirmations(std::move(members));
  }
  co_await wait_for_reports();
}

Task DetectionRound::collect_waits(bool is_complete) {
  send_query(participants_, WaitQuery{id_, is_complete});
  co_await wait_for_reports();
  if (filter_.get_omitted_count() != 0) {
    co_await collect_omitted_waits();
  }
  auto chunks = std::move(wait_chunks_);
  // The exact count keeps the tables of a small round on the heap, where they cost no system call.
  std::size_t wait_count = 0;
  for (const auto& chunk : chunks) {
    wait_count += chunk.second.size();
  }
  table_.reserve_waits(wait_count);
  for (auto& chunk : chunks) {
    for (const WaitEntry& entry : chunk.second) {
      table_.add_wait(chunk.first, entry);
      co_await runner_.count_steps(kRecordStepCount);
    }
    chunk.second = PageVector<WaitEntry>();
  }
}

Task DetectionRound::collect_omitted_waits() {
  if (OmittedWaitQuery query = filter_.make_transaction_query(id_); !query.is_empty()) {
    co_await query_omitted_waits(std::move(query));
  }
  // No report is awaited, so wait_chunks_ does not change between slices.
  for (const auto& chunk : wait_chunks_) {
    for (const WaitEntry& entry : chunk.second) {
      filter_.add_wait(entry);
    }
    co_await runner_.count_steps(chunk.second.size());
  }
  // An empty query still tells the members that the cluster has waits.
  co_await query_omitted_waits(filter_.make_position_query(id_));
}

Task DetectionRound::query_omitted_waits(OmittedWaitQuery query) {
  send_query(participants_, query);
  // Includes the local member's work for the query, so that the pause accounts for it.
  const std::uint64_t wait_count = filter_.get_omitted_count() / std::popcount(participants_);
  co_await runner_.count_steps(query.is_empty() ? 0 : wait_count * kRecordStepCount);
  co_await wait_for_reports();
}

Task DetectionRound::collect_holds() {
  const PageVector<ReportedTransaction>& transactions = table_.get_transactions();
  HoldQuery query{id_};
  for (const ReportedTransaction& transaction : transactions) {
    query.transactions.push_back(transaction.summary.id);
    if (query.transactions.size() == kMaxChunkSize || &transaction == &transactions.back()) {
      send_query(participants_, query);
      // Includes the local member's work for the query, so that the pause accounts for it.
      co_await runner_.count_steps(query.transactions.size() *
                                   (kRecordStepCount + std::popcount(participants_)));
      query.transactions.clear();
    }
  }
  co_await wait_for_reports();
  auto chunks = std::move(hold_chunks_);
  for (auto& chunk : chunks) {
    for (const LockEntry& entry : chunk.second) {
      table_.add_hold(chunk.first, entry);
      co_await runner_.count_steps(kRecordStepCount);
    }
    chunk.second = PageVector<LockEntry>();
  }
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender, WaitReport report) {
  if (!accept_report(now, sender, report.is_last)) {
    return;
  }
  filter_.add_report(report);
  if (!report.entries.empty()) {
    wait_chunks_.emplace_back(sender, std::move(report.entries));
  }
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender, HoldReport report) {
  if (accept_report(now, sender, report.is_last) && !report.entries.empty()) {
    hold_chunks_.emplace_back(sender, std::move(report.entries));
  }
}

Task DetectionRound::send_confirmations(VertexList members) {
  const auto cycle_index = static_cast<std::uint32_t>(cycles_.size());
  Cycle& cycle = cycles_.emplace_back();
  cycle.members = std::move(members);
  cycle.unconfirmed_count = cycle.members.size();
  cycle.texts.resize(cycle.members.size());
  for (std::size_t begin = 0; begin < cycle.members.size(); begin += kMaxChunkSize) {
    const std::size_t end = std::min(begin + kMaxChunkSize, cycle.members.size());
    NodeMask nodes = 0;
    for (std::size_t index = begin; index < end; ++index) {
      nodes |= get_node_bit(graph_.get_lock(cycle.members[index]).node);
    }
    visit_nodes(nodes, [&](NodeId node) {
      ConfirmationQuery query{id_, cycle_index};
      for (std::uint32_t index = begin; index < end; ++index) {
        const Vertex member = cycle.members[index];
        if (graph_.get_lock(member).node == node) {
          query.checks.push_back({index, graph_.get_lock(member).lock,
                                  graph_.get_kind(member) != VertexKind::held_lock});
        }
      }
      send_query(get_node_bit(node), query);
    });
    // Includes the work for the replies, which are processed on arrival.
    co_await runner_.count_steps((end - begin) * 2 * kRecordStepCount +
                                 std::popcount(nodes) * 2 * kRecordStepCount);
  }
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender,
                                    const ConfirmationReport& report) {
  if (report.cycle_index >= cycles_.size() || !accept_report(now, sender, true)) {
    return;
  }
  Cycle& cycle = cycles_[report.cycle_index];
  for (const LockText& text : report.unchanged_locks) {
    // A name is never empty, so an empty name marks an unconfirmed member.
    if (text.member_index >= cycle.texts.size() || text.name.empty() ||
        !cycle.texts[text.member_index].name.empty()) {
      continue;
    }
    cycle.texts[text.member_index] = {std::string(text.name), std::string(text.label)};
    if (--cycle.unconfirmed_count == 0) {
      cancel_victim(report.cycle_index);
    }
  }
}

void DetectionRound::cancel_victim(std::uint32_t cycle_index) {
  Cycle& cycle = cycles_[cycle_index];
  if (has_matching_names(cycle) &&
      context_.victims.begin_cancel(list_needed_requests(cycle), context_.latest_round_number)) {
    const ReportedLock& victim = graph_.get_lock(cycle.members.front());
    cycle.is_cancel_in_flight = true;
    send_query(get_node_bit(victim.node), CancelCommand{id_, cycle_index, victim.lock});
  }
}

// The member that follows a request is on the same resource, unless two names had one hash.
bool DetectionRound::has_matching_names(const Cycle& cycle) const {
  for (std::size_t index = 0; index < cycle.members.size(); ++index) {
    if (graph_.is_request(cycle.members[index]) &&
        cycle.texts[index].name != cycle.texts[(index + 1) % cycle.members.size()].name) {
      return false;
    }
  }
  return true;
}

std::vector<RequestKey> DetectionRound::list_needed_requests(const Cycle& cycle) const {
  std::vector<RequestKey> requests;
  for (const Vertex member : cycle.members) {
    if (graph_.get_kind(member) != VertexKind::held_lock) {
      const ReportedLock& lock = graph_.get_lock(member);
      requests.emplace_back(lock.node, lock.lock.lock, lock.lock.version);
    }
  }
  return requests;
}

void DetectionRound::receive_report(MonotonicTime now, NodeId sender, const CancelReport& report) {
  if (report.cycle_index >= cycles_.size() || !cycles_[report.cycle_index].is_cancel_in_flight ||
      !accept_report(now, sender, true)) {
    return;
  }
  Cycle& cycle = cycles_[report.cycle_index];
  context_.victims.end_cancel(list_needed_requests(cycle));
  if (report.is_cancelled) {
    record_deadlock(now, cycle);
  }
  cycle = Cycle();
}

void DetectionRound::record_deadlock(MonotonicTime now, Cycle& cycle) {
  DeadlockReport report{WallTime(now.time_since_epoch() + context_.wall_clock_offset)};
  for (std::size_t index = 0; index < cycle.members.size(); ++index) {
    const Vertex member = cycle.members[index];
    if (graph_.is_request(member)) {
      const ReportedLock& lock = graph_.get_lock(member);
      MemberText& text = cycle.texts[index];
      report.cycle.push_back({lock.node, graph_.get_transaction(member).summary.id,
                              std::move(text.label), std::move(text.name), lock.held_mode,
                              lock.requested_mode});
    }
  }
  if (context_.recent_deadlocks.size() == kMaxRecentDeadlockCount) {
    context_.recent_deadlocks.pop_front();
  }
  context_.recent_deadlocks.push_back(std::move(report));
}

}  // namespace interlock::deadlock
