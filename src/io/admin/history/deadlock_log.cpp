#include "admin/history/deadlock_log.hpp"

#include <algorithm>

#include "admin/history/wait_summary.hpp"
#include "base/text.hpp"

namespace interlock::admin {
namespace {

constexpr std::ptrdiff_t kMaxParticipantCount = 4;

auto identify_victim(const DeadlockReport& report) {
  return std::tie(report.time, report.cycle.front().transaction, report.cycle.front().name);
}

std::string format_request(const DeadlockParticipant& request, const std::string& host,
                           const LockspaceTable& lockspaces) {
  const std::string range = format_range(request.range.value.get_view());
  return fmt::format("{} name={}{}",
                     format_participant(describe_waiter({.node = request.node,
                                                         .transaction = request.transaction,
                                                         .label = request.label,
                                                         .requested_mode = request.requested_mode,
                                                         .host = host,
                                                         .process_id = request.process_id})),
                     format_qualified_name(lockspaces, request.name),
                     range.empty() ? "" : " range=" + quote_text(range));
}

}  // namespace

void DeadlockLog::log_new_deadlocks(const NodeInspector& inspector) {
  std::vector<CycleExcerpt> cycles;
  inspector.run_on_engine(
      [&](const Engine& engine) { cycles = copy_new_cycles(engine.get_recent_deadlocks()); });
  if (cycles.empty()) {
    return;
  }
  std::map<NodeId, Address> addresses = inspector.list_member_addresses();
  const LockspaceTable lockspaces = inspector.get_lockspaces();
  for (const CycleExcerpt& cycle : cycles) {
    std::string text = fmt::format("deadlock: request_count={}", cycle.request_count);
    for (const DeadlockParticipant& request : cycle.participants) {
      text += &request == cycle.participants.data() ? "; victim " : "; blocked by ";
      text += format_request(request, addresses[request.node].host, lockspaces);
    }
    log_.log_warning(text);
  }
}

std::vector<DeadlockLog::CycleExcerpt> DeadlockLog::copy_new_cycles(
    const std::deque<DeadlockReport>& reports) {
  std::vector<CycleExcerpt> cycles;
  for (auto report = reports.rbegin();
       report != reports.rend() && identify_victim(*report) != last_victim_; ++report) {
    if (cycles.size() == RateLimitedLog::kBurstLineCount) {
      log_.add_suppressed_lines(1);
      continue;
    }
    const auto first = report->cycle.begin();
    cycles.push_back({report->cycle.size(),
                      {first, first + std::min(std::ssize(report->cycle), kMaxParticipantCount)}});
  }
  if (!cycles.empty()) {
    last_victim_ = identify_victim(reports.back());
  }
  std::ranges::reverse(cycles);
  return cycles;
}

}  // namespace interlock::admin
