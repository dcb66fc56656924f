#include "admin/client/diagnosis.hpp"

#include <fmt/format.h>

#include "admin/client/formatting.hpp"
#include "admin/client/settings_comparison.hpp"
#include "admin/client/voter_diagnosis.hpp"
#include "base/text.hpp"
#include "membership/event_text.hpp"
#include "membership/host_fence.hpp"
#include "membership/node_history.hpp"

namespace interlock::admin {
namespace {

constexpr Duration kLongWaitAge = std::chrono::seconds(1);
constexpr Duration kStalledDiskAge = std::chrono::seconds(5);

class Diagnoser {
 public:
  explicit Diagnoser(const Survey& survey) : survey_(survey), record_(survey.newest.record) {
    for (const auto& [id, node] : survey.nodes) {
      if (node.report && node.report->is_member() && is_recorded(node.report->self)) {
        members_[id] = &*node.report;
      }
    }
  }

  Diagnosis run_checks() && {
    check_split();
    diagnose_voters(survey_, diagnosis_);
    check_disk();
    check_image_waits();
    check_disk_operations();
    check_nodes();
    check_links();
    check_leases();
    check_demotions();
    check_rebuild();
    check_host_fences();
    check_departures();
    check_recovery_handlers();
    check_limits();
    check_key_files();
    check_sockets();
    check_waits();
    check_thrashing();
    check_quiescing();
    check_cpu_protection();
    check_uniformity("mixed_versions", "run different versions",
                     [](const NodeReport& report) { return report.version; });
    check_uniformity("mixed_keys", "have different key files", [](const NodeReport& report) {
      return fmt::format("[{}]", fmt::join(report.key_identities, ","));
    });
    compare_settings(survey_, diagnosis_);
    return std::move(diagnosis_);
  }

 private:
  void add_problem(const char* code, NodeMask nodes, std::string message) {
    diagnosis_.problems.push_back({code, nodes, std::move(message)});
  }

  // A node may have joined after the newest record was read.
  bool is_recorded(MemberId member) const {
    const MemberEntry* entry = record_.find_member(get_node(member));
    return entry != nullptr && entry->id == member;
  }

  template <typename Predicate>
  NodeMask select_members(Predicate&& is_selected) const {
    NodeMask nodes = 0;
    for (const auto& [id, report] : members_) {
      nodes |= is_selected(*report) ? get_node_bit(id) : 0;
    }
    return nodes;
  }

  void check_split() {
    std::map<std::uint64_t, NodeMask> nodes_by_run_id;
    for (const auto& [id, node] : survey_.nodes) {
      if (node.report && node.report->has_lease()) {
        nodes_by_run_id[node.report->disk_run_id] |= get_node_bit(id);
      }
    }
    if (nodes_by_run_id.size() < 2) {
      return;
    }
    const NodeMask earlier_nodes = nodes_by_run_id.begin()->second;
    const NodeMask later_nodes = nodes_by_run_id.rbegin()->second;
    // The members of one record differ for a moment after a restart of their service.
    if (((earlier_nodes | later_nodes) & ~select_members(std::mem_fn(&NodeReport::has_lease))) !=
        0) {
      add_problem("split_cluster", earlier_nodes | later_nodes,
                  fmt::format("two copies of the disk image are in use, one by {} and one by {}, "
                              "and their locks do not exclude each other. Stop the disk service "
                              "of the wrong copy",
                              format_nodes(earlier_nodes), format_nodes(later_nodes)));
    }
  }

  void check_disk() {
    if (!survey_.disk.is_ok()) {
      const bool is_renewing =
          !members_.empty() && select_members(std::not_fn(&NodeReport::has_lease)) == 0;
      add_problem("disk_unavailable", 0,
                  survey_.disk.get_status().get_message() +
                      (is_renewing ? ". Every member still has its lease, so the outage has just "
                                     "begun or only this host is affected"
                                   : ". Until it is back, no grant is delivered and no node joins "
                                     "or is evicted; held locks stay held"));
    }
  }

  void check_image_waits() {
    std::map<std::string, NodeMask> nodes_by_reason;
    for (const auto& [id, node] : survey_.nodes) {
      if (survey_.disk.is_ok() && node.report && node.report->image_wait &&
          !node.report->has_lease()) {
        nodes_by_reason[node.report->image_wait->reason] |= get_node_bit(id);
        waiting_nodes_ |= get_node_bit(id);
      }
    }
    for (const auto& [reason, nodes] : nodes_by_reason) {
      add_problem("image_unconfirmed", nodes,
                  fmt::format("the disk is not used, and no lock is granted, on {}: {}",
                              format_nodes(nodes), escape_bytes(reason)));
    }
  }

  void check_nodes() {
    NodeMask incompatible_nodes = 0;
    for (const auto& [id, node] : survey_.nodes) {
      incompatible_nodes |=
          node.error.find(kVersionRefusal) != std::string::npos ? get_node_bit(id) : 0;
    }
    if (incompatible_nodes != 0) {
      add_problem("incompatible_version", incompatible_nodes,
                  fmt::format("this command cannot query the version that runs on {}; use that "
                              "version's command, or stop and upgrade every process together",
                              format_nodes(incompatible_nodes)));
    } else if (members_.empty()) {
      const NodeMask listed_nodes = record_.get_member_nodes();
      add_problem(
          "no_members", 0,
          listed_nodes == 0
              ? "no node runs as a member"
              : fmt::format("no member answers; the record of epoch {} lists {}. If they "
                            "are down, start every node that is not kept out, or start some and "
                            "run `interlock confirm-image`",
                            record_.epoch, format_nodes(listed_nodes)));
    }
    for (const auto& [id, node] : survey_.nodes) {
      if (members_.contains(id) || (incompatible_nodes & get_node_bit(id)) != 0) {
        continue;
      }
      const std::string silence = fmt::format("node {} at {} does not answer ({})", id,
                                              format_address(node.address), node.error);
      if (node.report) {
        add_problem(
            "not_member", get_node_bit(id),
            fmt::format("node {} runs but is not a member: {}", id,
                        (waiting_nodes_ & get_node_bit(id)) != 0 ? "see image_unconfirmed"
                                                                 : describe_state(*node.report)));
      } else if (survey_.is_member(id)) {
        add_problem("member_unreachable", get_node_bit(id), silence + describe_peer_view(id));
      } else {
        add_problem("node_down", get_node_bit(id), silence + describe_absence(id));
      }
    }
  }

  static std::string describe_state(const NodeReport& report) {
    return report.is_member() ? "it has not yet seen its eviction"
                              : fmt::format("{}, {}", get_member_state_name(report.state),
                                            escape_bytes(report.state_reason));
  }

  // A member without a lease reads no heartbeats, so it does not know their age.
  std::string describe_peer_view(NodeId node) const {
    std::string text;
    for (const auto& [id, report] : members_) {
      for (const MemberHealth& health : report->member_health) {
        if (get_node(health.member) != node) {
          continue;
        }
        text = fmt::format("; node {} last heard from it {} ago", id,
                           format_duration(health.peer_silence));
        if (report->has_lease()) {
          return fmt::format("{}, and its disk heartbeat is {} old", text,
                             format_duration(health.heartbeat_age));
        }
      }
    }
    return text;
  }

  std::string describe_absence(NodeId node) const {
    if (record_.epoch == 0) {
      return "";
    }
    std::string text = " and is not a member";
    if ((record_.excluded_nodes & get_node_bit(node)) != 0) {
      return text + "; an operator keeps it out until `interlock admit`";
    }
    const auto& events = (survey_.disk.is_ok() ? survey_.disk->record : record_).events;
    const auto last = std::find_if(events.rbegin(), events.rend(), [node](const auto& event) {
      return get_node(event.member) == node && event.is_departure();
    });
    if (last != events.rend()) {
      text += fmt::format(": {} at {}", get_membership_event_type_name(last->type),
                          format_time(last->time));
      if (last->type == MembershipEventType::evicted) {
        text += fmt::format(", cause={}", get_eviction_cause_name(last->evidence.cause));
      }
    }
    return text;
  }

  void check_links() {
    for (const auto& [id, report] : members_) {
      for (const MemberHealth& health : report->member_health) {
        const NodeId peer = get_node(health.member);
        if (members_.contains(peer) && is_recorded(health.member) &&
            health.peer_silence > record_.timing.suspicion_timeout / 2) {
          add_problem("link_down", get_node_bit(id) | get_node_bit(peer),
                      fmt::format("node {} has received nothing from node {} for {}", id, peer,
                                  format_duration(health.peer_silence)));
        }
      }
    }
  }

  void check_leases() {
    const NodeMask nodes = select_members(std::not_fn(&NodeReport::has_lease));
    NodeMask provisional_nodes = 0;
    for (const MemberEntry& member : record_.members) {
      provisional_nodes |= member.is_provisional ? get_node_bit(get_node(member.id)) & nodes : 0;
    }
    if (provisional_nodes != 0) {
      add_problem("provisional_member", provisional_nodes,
                  fmt::format("no grant is delivered on {} until fewer departures await recovery",
                              format_nodes(provisional_nodes)));
    }
    if (const NodeMask lapsed_nodes = nodes & ~provisional_nodes) {
      const bool has_known_cause = !survey_.disk.is_ok() || (lapsed_nodes & ~waiting_nodes_) == 0;
      add_problem("lease_lapsed", lapsed_nodes,
                  fmt::format("the lease has lapsed on {}: no grant is delivered there until a "
                              "renewal reaches the disk{}",
                              format_nodes(lapsed_nodes),
                              has_known_cause ? "" : ". Check the path to it, and its MTU"));
    }
  }

  void check_demotions() {
    for (const MemberEntry& member : record_.members) {
      if (member.is_demoted()) {
        const NodeId node = get_node(member.id);
        diagnosis_.warnings.push_back(
            {"demoted", get_node_bit(node),
             fmt::format("node {} is demoted (cause={}): it keeps its locks, but masters no "
                         "resource until {}",
                         node, get_demotion_cause_name(member.demotion_cause),
                         describe_promotion(node))});
      }
    }
  }

  std::string describe_promotion(NodeId node) const {
    if ((record_.drained_nodes & get_node_bit(node)) != 0) {
      return fmt::format("`interlock undrain {}`", node);
    }
    return fmt::format("it has been healthy for {}{}",
                       format_duration(get_promotion_delay(record_, node)),
                       record_.needs_recovery() ? " and every recovery is complete" : "");
  }

  // The member in the earliest phase is the one for which the others wait.
  void check_rebuild() {
    const NodeReport* slowest = nullptr;
    for (const auto& [id, report] : members_) {
      if (slowest == nullptr || report->rebuild_phase < slowest->rebuild_phase) {
        slowest = report;
      }
    }
    if (slowest == nullptr || slowest->rebuild_phase == RebuildPhase::complete) {
      return;
    }
    if (slowest->rebuild_age == Duration::zero()) {
      add_problem("rebuild_incomplete", 0,
                  fmt::format("the rebuild of epoch {} continues in the background, and delays no "
                              "request",
                              slowest->record.epoch));
    } else {
      add_problem("rebuild_incomplete", slowest->awaited_nodes,
                  fmt::format("the rebuild of epoch {} has run for {}, and its phase `{}` waits "
                              "for {}",
                              slowest->record.epoch, format_duration(slowest->rebuild_age),
                              get_rebuild_phase_name(slowest->rebuild_phase),
                              describe_rebuild_wait(*slowest)));
    }
  }

  static std::string describe_rebuild_wait(const NodeReport& report) {
    switch (report.rebuild_phase) {
      case RebuildPhase::fencing:
        return (report.awaited_nodes != 0 ? format_nodes(report.awaited_nodes) + ", for " : "") +
               "the disk to fence the former members, and for their leases to expire";
      case RebuildPhase::recovering:
        return "the recovery of the former members";
      case RebuildPhase::resuming:
        return "the purge of the former members' locks";
      default:
        return report.awaited_nodes != 0 ? format_nodes(report.awaited_nodes) : "local work";
    }
  }

  void check_host_fences() {
    for (const HostFence& fence : record_.host_fences) {
      if (fence.state != HostFenceState::pending) {
        continue;
      }
      const NodeId node = get_node(fence.member);
      const auto agent = std::find_if(survey_.local_settings.begin(), survey_.local_settings.end(),
                                      [key = fmt::format("node.{}.fence_agent", node)](
                                          const Setting& setting) { return setting.key == key; });
      std::string progress = fence.attempt_count == 0 ? "; no member has started it" : "";
      if (fence.last_outcome != 0) {
        progress += fmt::format("; attempt {} {}",
                                fence.attempt_count - (fence.runner != MemberId::none ? 1 : 0),
                                describe_agent_outcome(fence.last_outcome));
      }
      if (fence.runner != MemberId::none) {
        progress +=
            fmt::format("; node {} runs attempt {}", get_node(fence.runner), fence.attempt_count);
      }
      add_problem(
          "fence_agent_pending", get_node_bit(node),
          fmt::format("no lock of node {0} ends until its fence agent{1} succeeds{2}. If you have "
                      "made sure that its host cannot write, run `interlock confirm-fence {0}`",
                      node, agent != survey_.local_settings.end() ? " " + agent->value : "",
                      progress));
    }
  }

  void check_departures() {
    const View view = record_.make_view();
    const MemberId handler = view.select_recoverer(view.nodes_with_recovery_handler);
    for (const Departure& departure : record_.departures) {
      std::string awaited = "the rebuild is complete";
      if (departure.needs_recovery && handler != MemberId::none) {
        awaited = fmt::format("the recovery handler on node {} completes", get_node(handler));
      } else if (departure.needs_recovery && departure.had_recovery_handler) {
        awaited = "a node with a recovery handler joins; no member has one";
      }
      add_problem("recovery_pending", get_node_bit(get_node(departure.member)),
                  fmt::format("the locks of node {} (incarnation {}) stay in force until {}",
                              get_node(departure.member), get_incarnation_number(departure.member),
                              awaited));
    }
  }

  void check_recovery_handlers() {
    const NodeMask nodes = record_.make_view().nodes_with_recovery_handler &
                           select_members(std::not_fn(&NodeReport::has_membership_subscriber));
    if (nodes != 0) {
      // The node retains its events for a later subscriber, so only a departure makes this a
      // problem.
      (record_.departures.empty() ? diagnosis_.warnings : diagnosis_.problems)
          .push_back({"no_recovery_handler", nodes,
                      fmt::format("has_recovery_handler is set on {}, but no queue there has "
                                  "called subscribe_membership(), so a recovery would wait",
                                  format_nodes(nodes))});
    }
  }

  void check_limits() {
    for (const auto& [id, report] : members_) {
      if (report->exhausted_descriptor_limit != 0) {
        add_problem(
            "limit_reached", get_node_bit(id),
            fmt::format("node {} is near its limit of {} open files, and refuses new sessions", id,
                        report->exhausted_descriptor_limit));
      }
      for (const auto& [statistic, count, limit] :
           {std::tuple("lock_count", report->application_lock_count, report->max_lock_count),
            std::tuple("transaction_count", get_default_transaction_count(*report),
                       report->max_transaction_count)}) {
        if (count >= limit) {
          add_problem("limit_reached", get_node_bit(id),
                      fmt::format("node {} has reached max_{}={}, and refuses new requests", id,
                                  statistic, limit));
        }
      }
      check_lockspace_quotas(id, *report);
    }
  }

  static std::uint64_t get_default_transaction_count(const NodeReport& report) {
    return report.lockspaces.value.empty() ? report.get_statistic("transaction_count")
                                           : report.lockspaces.value.front().transaction_count;
  }

  // A quota is meant to be reached, so that is no problem of the cluster.
  void check_lockspace_quotas(NodeId id, const NodeReport& report) {
    for (const LockspaceReport& lockspace : report.lockspaces.value) {
      for (const auto& [quota, count, limit] :
           {std::tuple("lock", lockspace.lock_count, lockspace.max_lock_count),
            std::tuple("transaction", lockspace.transaction_count, lockspace.max_transaction_count),
            std::tuple("pending_request", lockspace.pending_request_count,
                       lockspace.max_pending_request_count)}) {
        if (count >= limit && lockspace.name != kDefaultLockspaceName) {
          diagnosis_.warnings.push_back(
              {"quota_reached", get_node_bit(id),
               fmt::format("lockspace {} has reached max_{}_count={} on node {}",
                           escape_bytes(lockspace.name), quota, limit, id)});
        }
      }
    }
  }

  void check_key_files() {
    for (const auto& [id, node] : survey_.nodes) {
      if (node.report && !node.report->key_file_error.empty()) {
        add_problem(
            "key_file_unusable", get_node_bit(id),
            fmt::format("node {} keeps the keys that it last read, and could not restart: {}", id,
                        escape_bytes(node.report->key_file_error)));
      }
    }
  }

  void check_disk_operations() {
    if (const NodeMask nodes = select_members([](const NodeReport& report) {
          return report.disk_operation_age >= kStalledDiskAge && report.has_lease();
        })) {
      add_problem("disk_stalled", nodes,
                  fmt::format("disk operations of {} have waited for over {} s, although the "
                              "service answers. Check the storage that holds the image",
                              format_nodes(nodes), kStalledDiskAge / std::chrono::seconds(1)));
    }
  }

  void check_sockets() {
    for (const auto& [id, report] : members_) {
      if (!report->missing_socket_file.empty()) {
        add_problem("socket_missing", get_node_bit(id),
                    fmt::format("no new client can reach node {}, since its socket {} is missing. "
                                "Restart the node",
                                id, escape_bytes(report->missing_socket_file)));
      }
    }
  }

  void check_waits() {
    std::uint64_t waiting_count = 0;
    const LockEntry* oldest = nullptr;
    for (const auto& [id, report] : members_) {
      waiting_count += report->waiting_count;
      const std::optional<LockEntry>& wait = report->oldest_wait;
      if (wait && (oldest == nullptr || wait->wait_age > oldest->wait_age)) {
        oldest = &*wait;
      }
    }
    if (oldest != nullptr && oldest->wait_age >= kLongWaitAge) {
      diagnosis_.warnings.push_back(
          {"long_wait", get_node_bit(oldest->node),
           fmt::format(
               "{} queued; the oldest has waited {} for {} on {}. `interlock blockers` "
               "shows who holds it",
               format_count(waiting_count, "request"), format_duration(oldest->wait_age),
               get_mode_name(oldest->requested_mode.value_or(Mode::NL)),
               escape_bytes(survey_.newest.record.lockspaces.value.remove_tag(oldest->name)))});
    }
  }

  void check_cpu_protection() {
    NodeMask nodes = 0;
    for (const auto& [id, report] : members_) {
      nodes |= report->cpu_protection == CpuProtection::none ? get_node_bit(id) : 0;
    }
    if (nodes != 0) {
      diagnosis_.warnings.push_back(
          {"no_cpu_protection", nodes,
           fmt::format("{} may not use real-time priority, so thousands of runnable sessions can "
                       "cause an eviction. Set LimitRTPRIO=1 and permit sched_setattr",
                       format_nodes(nodes))});
    }
  }

  void check_quiescing() {
    if (const NodeMask nodes =
            select_members([](const NodeReport& report) { return report.is_quiescing.value; })) {
      diagnosis_.warnings.push_back(
          {"quiesced", nodes,
           fmt::format(
               "new transactions are refused on {}, until a restart or `interlock unquiesce`",
               format_nodes(nodes))});
    }
  }

  void check_thrashing() {
    const NodeMask nodes =
        select_members([](const NodeReport& report) { return !report.thrashing_deadlock.empty(); });
    if (nodes != 0) {
      const NodeReport& report = *members_.at(std::countr_zero(nodes));
      diagnosis_.warnings.push_back(
          {"thrashing", nodes,
           fmt::format("a thrashing period has lasted {} on {}: transactions that both wait and "
                       "block are refused. It began after {}",
                       format_duration(report.thrashing_age), format_nodes(nodes),
                       report.thrashing_deadlock)});
    }
  }

  void check_uniformity(const char* code, std::string_view difference,
                        std::string (*get_value)(const NodeReport&)) {
    std::map<std::string, NodeMask> nodes_by_value;
    for (const auto& [id, report] : members_) {
      nodes_by_value[get_value(*report)] |= get_node_bit(id);
    }
    std::vector<std::string> groups;
    groups.reserve(nodes_by_value.size());
    for (const auto& [value, nodes] : nodes_by_value) {
      groups.push_back(fmt::format("{} on {}", escape_bytes(value), format_nodes(nodes)));
    }
    if (groups.size() > 1) {
      diagnosis_.warnings.push_back(
          {code, 0, fmt::format("the members {}: {}", difference, fmt::join(groups, "; "))});
    }
  }

  const Survey& survey_;
  const MembershipRecord& record_;
  std::map<NodeId, const NodeReport*> members_;  // Those that answered.
  NodeMask waiting_nodes_ = 0;                   // Those with the problem image_unconfirmed.
  Diagnosis diagnosis_;
};

}  // namespace

Diagnosis diagnose_cluster(const Survey& survey) { return Diagnoser(survey).run_checks(); }

}  // namespace interlock::admin
