#include "dispatch/dispatch_context.hpp"

#include "posix/clock.hpp"

namespace interlock::detail {

void DispatchContext::update_time() {
  now = posix::read_boot_clock();
  engine.set_time(now);
}

void DispatchContext::publish_heartbeat() {
  // Each store costs every waiting client a cache miss.
  if (now - page.heartbeat_time.load() >= kHeartbeatInterval / 4) {
    const MonotonicTime previous_time = page.heartbeat_time.exchange(now);
    longest_silence = std::max(longest_silence, posix::read_boot_clock() - previous_time);
  }
}

bool DispatchContext::has_exceeded_max_silence() const {
  return std::max(longest_silence, posix::read_boot_clock() - page.heartbeat_time.load()) >=
         page.max_silence;
}

MembershipReply DispatchContext::get_membership() const {
  const View& view = engine.get_membership().get_view();
  MembershipReply reply{
      .epoch = view.epoch,
      .is_rebuilding = engine.get_rebuild_progress().phase != RebuildPhase::complete};
  static_assert(std::tuple_size_v<decltype(reply.incarnations)> >=
                kMaxNodeCount + kMaxDepartureCount);
  visit_nodes(view.nodes,
              [&](NodeId node) { reply.incarnations[reply.total_count++] = view.members[node]; });
  reply.member_count = reply.total_count;
  for (const Departure& departure : view.departures) {
    if (!departure.is_graceful || departure.needs_recovery) {
      reply.incarnations[reply.total_count++] = departure.member;
    }
  }
  return reply;
}

void DispatchContext::record_final_state() {
  if (!page.stop.is_stopped()) {
    page.final_statistics = engine.get_statistics();
    page.final_membership = get_membership();
  }
}

void DispatchContext::publish_completions() {
  if (const bool is_full = engine.is_page_memory_full();
      is_full != page.is_page_memory_full.load(std::memory_order_relaxed)) {
    page.is_page_memory_full = is_full;
  }
  if (const std::uint32_t version = engine.get_membership().get_view().protocol_version;
      version != page.protocol_version.load(std::memory_order_relaxed)) {
    page.protocol_version = version;
  }
  commit_numbers.publish_number();
  if (quiesce_phase != QuiescePhase::none) [[unlikely]] {
    publish_leaving_flag();
    engine.begin_handover();  // A promotion or a rejoin may have given it resources again.
  }
  lockspace_pages.publish_pages();
  ports.publish_completions();
}

void DispatchContext::publish_leaving_flag() {
  page.is_leaving =
      is_leaving || (quiesce_phase != QuiescePhase::none && !engine.has_running_recovery());
}

std::uint64_t DispatchContext::count_client_locks(const Statistics& statistics) const {
  return statistics.lock_count - std::min(statistics.lock_count, statistics.orphan_count) +
         (engine.has_pending_acknowledgement() ? 1 : 0);
}

std::uint64_t DispatchContext::count_locks_in_use(const Statistics& statistics) const {
  const std::uint64_t count = count_client_locks(statistics);
  return is_refusing_locks() && engine.get_pending_request_count() == 0
             ? count - std::min<std::uint64_t>(count, engine.get_null_lock_count())
             : count;
}

void DispatchContext::remove_port(const Port& port) {
  upgrades.revoke_offer(port.upgrade_key);
  recovery_handlers.get_feed(port.owner).remove_port(port);
  grant_data.remove_port(port.id);
  ports.remove_port(port.id);
}

}  // namespace interlock::detail
