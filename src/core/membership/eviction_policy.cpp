#include "membership/eviction_policy.hpp"

#include "membership/connected_group.hpp"

namespace interlock {
namespace {

// A partition decision waits for members that pause repeatedly at most this many timeouts.
constexpr int kMaxDeferralTimeoutCount = 2;
// The winner of a partition of two members has this many timeouts to evict the other one.
constexpr int kMaxDecisionTimeoutCount = kMaxDeferralTimeoutCount + 2;
// The paths of a shared outage fail and return at different times. This is the largest difference
// that evicts nobody. It leaves time for a rebuild within the 10 s bound on a request's delay.
constexpr Duration kSharedOutageTimeout = std::chrono::seconds(7);

class EvictionDecider {
 public:
  explicit EvictionDecider(const EvictionInput& input)
      : input_(input),
        own_node_(get_node(input.own_slot.member)),
        own_bit_(get_node_bit(own_node_)),
        nodes_(input.view.nodes) {
    visit_nodes(nodes_, [&](NodeId node) {
      add_report(node, node == own_node_ ? input.own_slot : input.heartbeats.get_slot(node));
    });
  }

  // A stopped member goes first and alone, since its last report would distort the link graph.
  EvictionPlan make_plan() const {
    const NodeMask crashed_nodes = select_peers([&](NodeId node) { return has_crashed(node); });
    if (crashed_nodes != 0) {
      return plan_victims(crashed_nodes, EvictionCause::connection_refused);
    }
    if (const NodeMask stale_nodes = find_stale_nodes(); stale_nodes != 0) {
      return plan_victims(stale_nodes, EvictionCause::heartbeat_stale);
    }
    if (const NodeMask lapsed_nodes = find_lapsed_nodes(); lapsed_nodes != 0) {
      return plan_victims(lapsed_nodes, EvictionCause::lease_lapsed);
    }
    if (!has_timed_out_link_ || input_.heartbeats.has_read_gap(input_.now) ||
        !is_link_graph_reliable()) {
      return {};
    }
    const NodeMask winners = find_winning_group();
    if (std::popcount(nodes_) == 2 && established_nodes_ == nodes_ && winners != nodes_) {
      return plan_two_member_partition(winners);
    }
    return (winners & own_bit_) != 0 ? plan_victims(nodes_ & ~winners, EvictionCause::partition)
                                     : EvictionPlan{};
  }

 private:
  template <typename Predicate>
  NodeMask select_peers(Predicate&& predicate) const {
    return select_nodes(nodes_ & ~own_bit_, predicate);
  }

  void add_report(NodeId reporter, const HeartbeatSlot& slot) {
    const NodeMask reporter_bit = get_node_bit(reporter);
    established_nodes_ |= slot.is_established ? reporter_bit : 0;
    const bool is_running =
        reporter == own_node_ || input_.heartbeats.get_running_duration(reporter).has_value();
    const NodeMask reported_nodes = slot.silent_nodes | slot.refusing_nodes;
    visit_nodes(reported_nodes & nodes_ & ~reporter_bit, [&](NodeId node) {
      if (get_incarnation_number(input_.view.members[node]) > slot.epoch) {
        return;  // The report is about an earlier incarnation.
      }
      const NodeMask bit = get_node_bit(node);
      if ((slot.silent_nodes & bit) != 0) {
        broken_links_[reporter] |= bit;
        broken_links_[node] |= reporter_bit;
        has_timed_out_link_ |= (slot.timed_out_nodes & bit) != 0;
      }
      refused_nodes_[node] |= is_running && (slot.refusing_nodes & bit) != 0 ? reporter_bit : 0;
    });
  }

  // A firewall refuses connections too. So either the disk heartbeat must have stopped while no
  // running established member gets through, or so many members must be refused that `node` would
  // also lose as a running node in a partition. Those must be in this node's group, since a
  // partition into small groups leaves each node refused by most others.
  bool has_crashed(NodeId node) const {
    if (refused_nodes_[node] == 0) {
      return false;
    }
    // The firewall that cut this node off from the disk may also have caused the refusal.
    if (input_.peers.has_refused_in_own_lapse(node) &&
        is_outage_tolerated(node, input_.heartbeats.get_age(node))) {
      return false;
    }
    const NodeMask stopped_nodes = select_peers([&](NodeId peer) {
      return input_.heartbeats.get_age(peer) >= input_.timing.get_crash_threshold();
    });
    if ((stopped_nodes & get_node_bit(node)) != 0 &&
        (established_nodes_ & ~stopped_nodes & ~refused_nodes_[node]) == 0) {
      return true;
    }
    // A member that this node has heard from may be established before its slot says so.
    const NodeMask voters = established_nodes_ | (input_.own_slot.contacted_nodes & nodes_);
    const NodeMask reached_nodes =
        input_.peers.get_nodes_active_since_refusal(node, nodes_ & ~input_.own_slot.refusing_nodes);
    const NodeMask refused_nodes =
        refused_nodes_[node] & established_nodes_ & (own_bit_ | reached_nodes);
    return 2 * std::popcount(refused_nodes) > std::popcount(voters);
  }

  // Whether `node`, which has had no lease for `duration`, is within kSharedOutageTimeout.
  bool is_outage_tolerated(NodeId node, Duration duration) const {
    return input_.heartbeats.is_in_shared_outage(node) && duration < kSharedOutageTimeout;
  }

  // A member that neither renews nor sends messages has failed, whatever outages this node has had
  // meanwhile, unless that holds for most members, as after the restart of a switch.
  NodeMask find_stale_nodes() const {
    const HeartbeatMonitor& heartbeats = input_.heartbeats;
    const Duration timeout = input_.timing.suspicion_timeout;
    const NodeMask stale_nodes = select_peers([&](NodeId node) {
      const Duration age = heartbeats.get_age(node);
      return age >= timeout && !is_outage_tolerated(node, age);
    });
    const NodeMask silent_nodes = select_peers([&](NodeId node) {
      return heartbeats.get_total_age(node) >= timeout &&
             input_.peers.get_silence(input_.now, node) >= timeout;
    });
    const bool is_minority =
        2 * std::popcount(silent_nodes & ~stale_nodes) <= std::popcount(nodes_);
    return stale_nodes | (is_minority ? silent_nodes : 0);
  }

  // A score rises only while this node keeps its own lease. On a disk that is slow for everybody
  // that may be chance, so this node also needs a clear margin, or most members must keep theirs.
  NodeMask find_lapsed_nodes() const {
    const auto select_scores = [&](Duration minimum) {
      return select_peers(
          [&](NodeId node) { return input_.heartbeats.get_lapse_score(node) >= minimum; });
    };
    const bool is_disk_healthy =
        input_.renewal_latency <= input_.timing.lease_period / 2 ||
        2 * std::popcount(select_scores(Duration(1))) <= std::popcount(nodes_);
    const NodeMask lapsed_nodes =
        is_disk_healthy ? select_scores(input_.timing.suspicion_timeout * 3 / 2) : 0;
    return select_nodes(lapsed_nodes, [&](NodeId node) {
      return !is_outage_tolerated(node, input_.heartbeats.get_lapse_score(node));
    });
  }

  // The links of a paused member look broken until some time after it resumes. While a partition
  // heals, only some slots show it, and the graph can then exclude a node of the winning side.
  bool is_link_graph_reliable() const {
    const Duration timeout = input_.timing.suspicion_timeout;
    const NodeMask unstable_nodes = select_peers([&](NodeId node) {
      const HeartbeatMonitor& heartbeats = input_.heartbeats;
      return heartbeats.get_running_duration(node).value_or(Duration::zero()) < timeout / 2 ||
             (heartbeats.get_recovering_links(node) & nodes_) != 0;
    });
    return unstable_nodes == 0 || get_link_failure_duration() >= kMaxDeferralTimeoutCount * timeout;
  }

  Duration get_link_failure_duration() const {
    Duration failure_duration{};
    visit_nodes(nodes_, [&](NodeId node) {
      failure_duration =
          std::max(failure_duration, input_.heartbeats.get_link_failure_duration(node));
    });
    return failure_duration;
  }

  // The established members decide among themselves, so no number of others displaces one.
  NodeMask find_winning_group() const {
    const NodeMask core = find_largest_connected_group(broken_links_, established_nodes_);
    NodeMask unestablished_nodes = nodes_ & ~established_nodes_;
    visit_nodes(core, [&](NodeId node) { unestablished_nodes &= ~broken_links_[node]; });
    return core | find_largest_connected_group(broken_links_, unestablished_nodes);
  }

  // One broken link does not show which host drops large packets, so the winner must first exchange
  // some with the disk. If it keeps running without evicting the other member, that one wins.
  EvictionPlan plan_two_member_partition(NodeMask winners) const {
    const auto winner = static_cast<NodeId>(std::countr_zero(winners));
    const HeartbeatMonitor& heartbeats = input_.heartbeats;
    const Duration undecided_duration =
        std::min(heartbeats.get_running_duration(winner).value_or(Duration::zero()),
                 get_link_failure_duration());
    if (winner != own_node_ &&
        undecided_duration < kMaxDecisionTimeoutCount * input_.timing.suspicion_timeout) {
      return {};
    }
    EvictionPlan plan = plan_victims(nodes_ & ~own_bit_, EvictionCause::partition);
    plan.needs_path_check = winner == own_node_ && !plan.evictions.empty();
    return plan;
  }

  EvictionPlan plan_victims(NodeMask victims, EvictionCause cause) const {
    EvictionPlan plan;
    NodeMask refused_nodes = 0;
    visit_nodes(victims, [&](NodeId node) {
      refused_nodes |= refused_nodes_[node];
      plan.evictions.push_back({input_.view.members[node],
                                {.cause = cause,
                                 .was_established = (established_nodes_ & get_node_bit(node)) != 0,
                                 .heartbeat_age = input_.heartbeats.get_age(node),
                                 .peer_silence = input_.peers.get_silence(input_.now, node),
                                 .unreachable_nodes = broken_links_[node],
                                 .refused_nodes = refused_nodes_[node]}});
    });
    // Refused members poll the disk, so they learn of a crash before the others do.
    const NodeMask proposers = (refused_nodes & own_bit_) != 0 ? refused_nodes : nodes_;
    plan.proposer_rank = std::popcount(proposers & ~victims & (own_bit_ - 1));
    return plan;
  }

  const EvictionInput& input_;
  const NodeId own_node_;
  const NodeMask own_bit_;
  const NodeMask nodes_;
  NodeMask established_nodes_ = 0;
  BrokenLinks broken_links_{};
  std::array<NodeMask, kMaxNodeCount> refused_nodes_{};  // Element i: those that node i refused.
  bool has_timed_out_link_ = false;
};

}  // namespace

EvictionPlan decide_evictions(const EvictionInput& input) {
  return input.heartbeats.is_current(input.now) ? EvictionDecider(input).make_plan()
                                                : EvictionPlan{};
}

}  // namespace interlock
