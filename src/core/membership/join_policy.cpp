#include "membership/join_policy.hpp"

#include <fmt/core.h>

#include "base/text.hpp"
#include "membership/event_text.hpp"
#include "membership/node_history.hpp"
#include "membership/record_changes.hpp"

namespace interlock {
namespace {

// Each join costs a handshake with every member, and a rebuild. Without this limit a mass start
// overloads the members until their links time out.
constexpr int kMaxUnestablishedCount = 8;
}  // namespace

JoinDecision JoinPolicy::decide_join(MonotonicTime now, const MembershipRecord& record) {
  if (!start_time_) {
    start_time_ = now;
  }
  const auto record_heartbeat_wait = [this] {
    heartbeat_wait_ = std::max({heartbeat_wait_, timing_.suspicion_timeout, timing_.lease_period});
  };
  if (std::optional<std::string> conflict = find_join_conflict(record, config_)) {
    return {JoinAction::fail, std::move(*conflict)};
  }
  if (JoinDecision decision = decide_version_change(now, record);
      decision.action != JoinAction::join) {
    record_heartbeat_wait();
    return decision;
  }
  if ((record.excluded_nodes & get_node_bit(config_.node)) != 0) {
    return {JoinAction::wait,
            fmt::format("an operator keeps node {} out until `interlock admit`", config_.node)};
  }
  if (const MemberEntry* previous = record.find_member(config_.node)) {
    if (JoinDecision decision = decide_replacement(now, *previous);
        decision.action != JoinAction::join) {
      record_heartbeat_wait();
      return decision;
    }
  } else if (const Duration delay = get_rejoin_delay(record, config_.node);
             delay != Duration::zero()) {
    rejoin_wait_ = std::max(rejoin_wait_, delay);
    if (JoinDecision decision = needs_disk_check(record, config_.node)
                                    ? decide_disk_check(now, delay)
                                    : decide_rejoin(now, record, delay);
        decision.action != JoinAction::join) {
      return decision;
    }
  }
  if (count_unestablished_members(record) >= kMaxUnestablishedCount) {
    record_heartbeat_wait();
    return {JoinAction::wait, "waiting for the nodes that joined last to reach the other members"};
  }
  bool has_running_member = false;
  visit_nodes(record.get_member_nodes() & ~get_node_bit(config_.node), [&](NodeId node) {
    has_running_member |= !has_stopped(now, node, timing_.suspicion_timeout);
  });
  if (auto reason = unfence_policy_.find_wait_reason(now, record, has_running_member)) {
    record_heartbeat_wait();
    const bool needs_eviction = !has_running_member &&
                                record.find_member(config_.node) != nullptr &&
                                unfence_policy_.needs_fence_of_member(record);
    return {needs_eviction ? JoinAction::evict_previous : JoinAction::wait, std::move(*reason)};
  }
  return {};
}

void JoinPolicy::record_probe_result(MemberId member, bool is_reachable) {
  if (probed_members_[get_node(member)] == member) {
    (is_reachable ? reached_nodes_ : failed_nodes_) |= get_node_bit(get_node(member));
  }
}

void JoinPolicy::request_probes(const MembershipRecord& record) {
  for (const MemberEntry& member : record.members) {
    const NodeId node = get_node(member.id);
    if (std::exchange(probed_members_[node], member.id) != member.id) {
      reached_nodes_ &= ~get_node_bit(node);
      failed_nodes_ &= ~get_node_bit(node);
      probe_requests_.push_back({member.id, member.address});
    }
  }
}

// A probe that succeeds after a failure shows that the partition has healed. If no probe has
// failed, the fault may be one that probes cannot detect, so `delay` applies.
JoinDecision JoinPolicy::decide_rejoin(MonotonicTime now, const MembershipRecord& record,
                                       Duration delay) {
  request_probes(record);
  NodeMask unreached_nodes = 0;  // Running members only.
  visit_nodes(record.get_member_nodes() & ~reached_nodes_, [&](NodeId node) {
    const bool may_run = heartbeats_.get_age(node) < timing_.suspicion_timeout;
    unreached_nodes |= may_run ? get_node_bit(node) : 0;
  });
  if (const NodeMask unreachable_nodes = unreached_nodes & failed_nodes_; unreachable_nodes != 0) {
    return {JoinAction::wait,
            fmt::format("node {} cannot reach node {}, and waits for that before it rejoins; "
                        "`interlock admit` ends the wait",
                        config_.node, std::countr_zero(unreachable_nodes))};
  }
  const bool has_healed = unreached_nodes == 0 && (failed_nodes_ & reached_nodes_) != 0;
  if (has_healed || now >= start_time_.value_or(now) + delay) {
    return {};
  }
  return {JoinAction::wait,
          fmt::format("the members could not reach node {}, so it waits {} ms before it rejoins; "
                      "`interlock admit` ends the wait",
                      config_.node, delay / std::chrono::milliseconds(1))};
}

JoinDecision JoinPolicy::decide_disk_check(MonotonicTime now, Duration delay) const {
  if (trial_lease_.get_valid_duration(now) >= delay) {
    return {};
  }
  return {JoinAction::wait,
          fmt::format("node {} could not keep its lease, so it rejoins once the disk has answered "
                      "it in time for {} ms; `interlock admit` ends the wait",
                      config_.node, delay / std::chrono::milliseconds(1))};
}

// A full stop may leave members of an incompatible version in the record. The join evicts them.
JoinDecision JoinPolicy::decide_version_change(MonotonicTime now,
                                               const MembershipRecord& record) const {
  NodeMask running_nodes = 0;
  NodeMask awaited_nodes = 0;
  visit_nodes(find_incompatible_nodes(record, config_.protocol_range), [&](NodeId node) {
    running_nodes |= is_running(node) ? get_node_bit(node) : 0;
    awaited_nodes |= has_stopped(now, node, timing_.suspicion_timeout) ? 0 : get_node_bit(node);
  });
  if (running_nodes != 0) {
    return {JoinAction::fail,
            fmt::format("this node supports protocol versions {} to {}, and the running nodes {} "
                        "use version {}. Finalize their upgrade, or stop them before you start "
                        "this one",
                        config_.protocol_range.minimum, config_.protocol_range.maximum,
                        format_node_list(running_nodes), record.protocol_version)};
  }
  if (awaited_nodes != 0) {
    return {JoinAction::wait,
            fmt::format("waiting for the disk heartbeats of nodes {} to stop, since they have an "
                        "incompatible protocol version",
                        format_node_list(awaited_nodes))};
  }
  return {};
}

// Delayed writes of a dead process also advance the slot, but they do not keep arriving.
bool JoinPolicy::is_running(NodeId node) const {
  return heartbeats_.get_running_duration(node) >= timing_.suspicion_timeout;
}

bool JoinPolicy::has_stopped(MonotonicTime now, NodeId node, Duration required_age) const {
  return heartbeats_.is_current(now) && heartbeats_.get_age(node) >= required_age;
}

int JoinPolicy::count_unestablished_members(const MembershipRecord& record) const {
  int count = 0;
  visit_nodes(record.get_member_nodes(), [&](NodeId node) {
    count += !heartbeats_.get_slot(node).is_established &&
                     heartbeats_.get_age(node) < timing_.lease_period
                 ? 1
                 : 0;
  });
  return count;
}

JoinDecision JoinPolicy::decide_replacement(MonotonicTime now, const MemberEntry& previous) const {
  if (is_running(config_.node)) {
    return {
        JoinAction::fail,
        fmt::format("another process is running as node {} at {} (incarnation {})", config_.node,
                    escape_bytes(previous.address), get_incarnation_number(previous.id))};
  }
  // Two processes cannot listen at one address, so the same address already suggests a crash.
  const Duration required_age =
      previous.address == config_.address ? timing_.lease_period : timing_.suspicion_timeout;
  if (has_stopped(now, config_.node, required_age)) {
    return {};
  }
  return {JoinAction::wait,
          fmt::format("waiting for the disk heartbeat of incarnation {} of node {} to stop",
                      get_incarnation_number(previous.id), config_.node)};
}

}  // namespace interlock
