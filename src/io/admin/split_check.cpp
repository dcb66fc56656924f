#include "admin/split_check.hpp"

#include <fmt/format.h>

#include <bit>

#include "admin/client/record_client.hpp"
#include "admin/node_exchange.hpp"
#include "base/status_macros.hpp"
#include "config/key_file.hpp"
#include "posix/signals.hpp"
#include "protocol/codec.hpp"
#include "transport/socket.hpp"

namespace interlock::admin {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSplitCheckTimeout = 300ms;
// For a node whose answer is required, which may be slow, and for the record.
constexpr Duration kRequiredAnswerTimeout = 2s;
// A running node reaches a restarted service within this time, and proves an older image older.
constexpr Duration kReconnectionTime = 1s;
constexpr Duration kQueryInterval = 10ms;
constexpr Duration kDiskPollInterval = 50ms;
constexpr Duration kWaitLogDelay = 2s;

// Returns whether `node` belongs to this host, is stopped, and has never used an image. A refused
// connection proves none of that: a firewall also causes it.
bool is_unused_local_node(const ClusterConfig& config, const NodeConfig& node,
                          const MembershipRecord& record) {
  const bool has_all_events = record.events.empty() || record.events.front().epoch == 1;
  const auto is_own_event = [&node](const MembershipEvent& event) {
    return get_node(event.member) == node.id && event.type == MembershipEventType::joined;
  };
  if (!has_all_events || std::ranges::any_of(record.events, is_own_event) ||
      !transport::is_free_loopback_address(node.address)) {
    return false;
  }
  const Result<disk::ImagePosition> position =
      disk::StateFile(disk::get_state_file(node.pid_file), config.cluster_id).load_position();
  return position.is_ok() && position->image_id == 0;
}

// Returns the other nodes, with an entry for each address that one may have. The current file
// has the nodes that were added or moved since this one started.
std::vector<NodeConfig> list_possible_peers(const NodeInspector& inspector) {
  std::vector<NodeConfig> peers;
  const auto add_peer = [&](const NodeConfig& node) {
    if (node.id != inspector.node && std::ranges::none_of(peers, [&](const NodeConfig& peer) {
          return peer.id == node.id && peer.address == node.address;
        })) {
      peers.push_back(node);
    }
  };
  if (const Result<ClusterConfig> current = inspector.load_current_config();
      current.is_ok() && current->cluster_id == inspector.config.cluster_id) {
    std::ranges::for_each(current->nodes, add_peer);
  }
  std::ranges::for_each(inspector.config.nodes, add_peer);
  return peers;
}

// Decides one request of the RunGate, in as many attempts as that needs.
class RunVerifier {
 public:
  RunVerifier(const NodeInspector& inspector, const disk::RunGate::Request& request,
              std::stop_token stop_token)
      : inspector_(inspector), request_(request), stop_token_(std::move(stop_token)) {
    for (const NodeConfig& node : peers_) {
      undecided_nodes_ |= get_node_bit(node.id);
    }
  }

  std::uint64_t get_request_number() const { return request_.number; }
  Duration get_age() const { return std::chrono::steady_clock::now() - start_time_; }

  Status find_verdict() {
    query_nodes(undecided_nodes_ | unadmitted_members_, 0);
    INTERLOCK_RETURN_IF_ERROR(verify_reports());
    INTERLOCK_RETURN_IF_ERROR(verify_awaited_nodes());
    INTERLOCK_RETURN_IF_ERROR(verify_member_admissions());
    // These nodes have no lease, and must not get one from their run without finding this node.
    NodeMask reporting_nodes = 0;
    for (const auto& [node, report] : reports_) {
      reporting_nodes |= get_node_bit(node);
    }
    query_nodes(reporting_nodes, get_run_id());
    return verify_reports();
  }

  // Shows `verdict` in the node's status reports.
  void publish_verdict(const Status& verdict) {
    wait_.reason = verdict.get_message();
    inspector_.image_wait->set_wait(verdict.is_ok() ? std::nullopt : std::optional(wait_));
  }

 private:
  std::uint64_t get_run_id() const { return request_.identity.position.run_id; }

  // A former host may be silent for ever. Meanwhile the node could join from its new address, and
  // evict this one.
  Duration get_answer_timeout(const NodeConfig& peer) const {
    const bool is_current = &*std::ranges::find(peers_, peer.id, &NodeConfig::id) == &peer;
    return is_current && (wait_.awaited_nodes & get_node_bit(peer.id)) != 0
               ? kRequiredAnswerTimeout
               : optional_answer_timeout_;
  }

  // A member writes no heartbeat while it waits. So once the wait has ended for one node, the
  // others must not wait out kRequiredAnswerTimeout, or it evicts them.
  bool should_stop_query(MonotonicTime query_time, bool has_required_answers) {
    if (stop_token_.stop_requested() || gate_.is_obsolete(request_)) {
      return true;
    }
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (!has_required_answers || now < disk_poll_time_ + kDiskPollInterval) {
      return false;
    }
    const Status verdict = verify_awaited_nodes();
    if (!verdict.is_ok()) {
      publish_verdict(verdict);
    }
    return verdict.is_ok() && now >= query_time + optional_answer_timeout_;
  }

  void query_nodes(NodeMask nodes, std::uint64_t claimed_run_id) {
    const ClusterConfig& config = inspector_.config;
    const StatusQuery query{.includes_keys = false, .claimed_disk_run_id = claimed_run_id};
    if (nodes == 0) {
      reports_.clear();
      return;
    }
    std::vector<NodeRequest> requests;
    std::vector<NodeId> targets;
    for (const NodeConfig& peer : peers_) {
      const auto known = answering_addresses_.find(peer.id);
      if ((nodes & get_node_bit(peer.id)) != 0 &&
          (known == answering_addresses_.end() || known->second == peer.address)) {
        const QueryHeader header{.cluster_id = config.cluster_id, .node = peer.id};
        requests.push_back(
            {peer.address, encode(header) + encode(query), get_answer_timeout(peer)});
        targets.push_back(peer.id);
      }
    }
    const auto answers = exchange_messages(
        config.key_file, load_current_keys(config.key_file).keys, requests, kRequiredAnswerTimeout,
        std::bind_front(&RunVerifier::should_stop_query, this, std::chrono::steady_clock::now(),
                        wait_.awaited_nodes != 0));
    reports_.clear();
    visit_nodes(nodes, [&](NodeId node) {
      answering_addresses_.erase(node);
      NodeReport report;
      for (std::size_t index = 0; index < targets.size() && report.version.empty(); ++index) {
        if (targets[index] == node) {
          report = decode_answer<NodeReport>(answers[index]);
        }
        if (!report.version.empty()) {
          answering_addresses_[node] = requests[index].address;
        }
      }
      record_answer(node, std::move(report));
    });
  }

  // Only a request for this run is agreement. A node that agrees and then reaches another run must
  // await this one in turn.
  void record_answer(NodeId node, NodeReport report) {
    unadmitted_members_ &= ~get_node_bit(node);
    if (report.requested_disk_run_id == get_run_id()) {
      if (report.is_member()) {
        const bool is_admitted = report.disk_run_id == get_run_id();
        is_run_in_use_ |= is_admitted;
        unadmitted_members_ |= is_admitted ? 0 : get_node_bit(node);
      }
      undecided_nodes_ &= ~get_node_bit(node);
      return;
    }
    if (report.requested_disk_run_id != 0) {
      reports_[node] = std::move(report);
    }
  }

  Status verify_reports() {
    for (const auto& [node, report] : reports_) {
      if (report.has_lease()) {
        return make_split_verdict(node, report);
      }
    }
    lease_start_time_ = kNever;
    for (const auto& [node, report] : reports_) {
      if (!is_run_in_use_ && get_age() < get_claim_delay(node, report)) {
        return {StatusCode::retryable,
                fmt::format("{} has not reached this run of the service", describe_node(node))};
      }
    }
    return {};
  }

  // The time that `node` gets to reach this run, or to obtain a lease from its own. A claim
  // restarts that node's delay, so two nodes cannot keep revoking each other's admissions. The
  // lower ID claims first, unless the position of `node` could prove this image older.
  Duration get_claim_delay(NodeId node, const NodeReport& report) const {
    const Duration delay = std::min(kReconnectionTime, suspicion_timeout_ * 6 / 10);
    const bool is_same_image = report.disk_position.image_id == request_.identity.position.image_id;
    return is_same_image || node < inspector_.node ? delay : delay * 3 / 4;
  }

  // After a restart of a single service, a lease from its previous run lasts for one more period.
  Status make_split_verdict(NodeId node, const NodeReport& report) {
    const MonotonicTime now = std::chrono::steady_clock::now();
    lease_start_time_ = std::min(lease_start_time_, now);
    const Duration answer_timeout =
        wait_.awaited_nodes != 0 ? kRequiredAnswerTimeout : optional_answer_timeout_;
    const bool is_renewed =
        now - lease_start_time_ >= 2 * report.record.timing.lease_period + answer_timeout;
    return {is_renewed ? StatusCode::io_error : StatusCode::retryable,
            is_renewed
                ? fmt::format("{} uses another copy of the disk image than the one at {}, so its "
                              "locks would not exclude those of node {}. Correct disk.address, or "
                              "stop the other copy's service and nodes. A separate cluster needs "
                              "its own node addresses",
                              describe_node(node), format_address(inspector_.config.disk.address),
                              inspector_.node)
                : fmt::format("{} has a lease from another run of a disk service",
                              describe_node(node))};
  }

  // Checks the invariant of split_check.hpp, and sets wait_.awaited_nodes.
  Status verify_awaited_nodes() {
    const NodeMask nodes =
        gate_.get_awaited_scope() == disk::AwaitedScope::no_node ? 0 : undecided_nodes_;
    if (nodes != 0 && !is_run_in_use_) {
      INTERLOCK_RETURN_IF_ERROR(poll_disk());
    }
    wait_.awaited_nodes = 0;
    for (const NodeConfig& peer : peers_) {
      if (!is_run_in_use_ && (nodes & ~record_.excluded_nodes & get_node_bit(peer.id)) != 0 &&
          !is_unused_local_node(inspector_.config, peer, record_)) {
        wait_.awaited_nodes |= get_node_bit(peer.id);
      }
    }
    return wait_.awaited_nodes == 0 ? Status() : make_wait_verdict();
  }

  // Reads the keep-outs. A changing heartbeat is a member's voucher, which needs no link to it.
  Status poll_disk() {
    disk_poll_time_ = std::chrono::steady_clock::now();
    if (!disk_) {
      disk_.emplace(inspector_.config, kRequiredAnswerTimeout);
    }
    Result<StoredRecord> stored = disk_->read_record();
    const Result<std::vector<std::string>> heartbeats =
        stored.is_ok() ? disk_->read_heartbeats() : stored.get_status();
    if (!heartbeats.is_ok()) {
      return {StatusCode::retryable, heartbeats.get_status().get_message()};
    }
    if (disk_->get_run_id() != get_run_id()) {
      disk_.reset();
      return {StatusCode::retryable, "the disk service has restarted"};
    }
    is_run_in_use_ |= !heartbeats_.empty() && heartbeats_ != *heartbeats;
    heartbeats_ = *heartbeats;
    record_ = std::move(stored->record);
    wait_.record_revision = stored->revision;
    wait_.record = record_.copy_without_events();
    return {};
  }

  // A member writes no heartbeat until its own check ends, which a required answer can delay. A
  // joining node would evict it meanwhile, so it lets the members go first.
  Status verify_member_admissions() {
    if (unadmitted_members_ == 0 || inspector_.disk_positions->get_connected_run_id() != 0) {
      return {};
    }
    const MonotonicTime now = std::chrono::steady_clock::now();
    member_deadline_ =
        std::min(member_deadline_, now + 2 * kRequiredAnswerTimeout + kReconnectionTime);
    return now < member_deadline_ ? Status(StatusCode::retryable,
                                           "the members are still checking this run of the service")
                                  : Status();
  }

  Status make_wait_verdict() const {
    std::vector<std::string> descriptions;
    visit_nodes(wait_.awaited_nodes, [&](NodeId node) {
      descriptions.push_back(
          describe_node(node) +
          (reports_.contains(node) ? " (which has reached another run of a disk service)" : ""));
    });
    const bool is_single = descriptions.size() == 1;
    const bool is_new_image = wait_.record_revision == 0;
    std::string_view cause = "no running member vouches for the image";
    std::string_view risk = "may have used a newer one";
    if (is_new_image) {
      cause = "the image is new";
      risk = "may use another one";
    } else if (request_.identity.is_relocated) {
      cause = "the image may have been copied or moved";
      risk = "may still use the original";
    } else if (gate_.get_continuity().is_on_original) {
      cause = "the disk service has restarted while this node had no contact with it";
      risk = "may have used a newer image";
    }
    // A new image has no record that could store a keep-out.
    const std::string keep_out = is_new_image
                                     ? ""
                                     : fmt::format(", or `interlock evict {} --keep-out`{}",
                                                   std::countr_zero(wait_.awaited_nodes),
                                                   is_single ? "" : " and the same for the others");
    return {StatusCode::retryable,
            fmt::format("{}, and {} {}. Start {} with this disk.address and key. Otherwise make "
                        "sure that {} stopped and that this image is the newest, and run "
                        "`interlock confirm-image`{}",
                        cause, fmt::join(descriptions, ", "), risk,
                        is_single ? "that node" : "those nodes", is_single ? "it is" : "they are",
                        keep_out)};
  }

  std::string describe_node(NodeId node) const {
    return fmt::format("node {} at {}", node,
                       format_address(std::ranges::find(peers_, node, &NodeConfig::id)->address));
  }

  const NodeInspector& inspector_;
  const disk::RunGate& gate_ = *inspector_.disk_positions->get_run_gate();
  const disk::RunGate::Request request_;
  const std::stop_token stop_token_;
  const std::vector<NodeConfig> peers_ = list_possible_peers(inspector_);
  std::map<NodeId, Address> answering_addresses_;  // Of each node's latest query, if answered.
  const MonotonicTime start_time_ = std::chrono::steady_clock::now();
  // A member writes no heartbeat while it waits, so each optional wait stays below this.
  const Duration suspicion_timeout_ = inspector_.config.timing.suspicion_timeout;
  const Duration optional_answer_timeout_ =
      std::min(kSplitCheckTimeout, suspicion_timeout_ * 3 / 10);
  NodeMask undecided_nodes_ = 0;             // They may use another run.
  std::map<NodeId, NodeReport> reports_;     // The latest answers that name another run.
  bool is_run_in_use_ = false;               // A running member vouches for the run.
  MonotonicTime lease_start_time_ = kNever;  // Since when every attempt has found another lease.
  NodeMask unadmitted_members_ = 0;  // They request the same run, and have not connected to it.
  MonotonicTime member_deadline_ = kNever;
  ImageWait wait_{.image_id = request_.identity.position.image_id};
  // These four are set by poll_disk().
  std::optional<RecordClient> disk_;
  MonotonicTime disk_poll_time_;
  MembershipRecord record_;
  std::vector<std::string> heartbeats_;
};

void decide_requests(const NodeInspector& inspector, spdlog::logger& logger,
                     const std::stop_token& stop_token) {
  disk::RunGate& gate = *inspector.disk_positions->get_run_gate();
  std::optional<RunVerifier> verifier;
  std::string logged_message;
  while (const std::optional<disk::RunGate::Request> request = gate.wait_for_request(stop_token)) {
    if (!verifier || verifier->get_request_number() != request->number) {
      verifier.emplace(inspector, *request, stop_token);
      logged_message.clear();
    }
    Status verdict;
    try {
      verdict = verifier->find_verdict();
    } catch (const std::runtime_error& error) {  // Such as a lack of descriptors.
      verdict = {StatusCode::retryable, error.what()};
    }
    if (stop_token.stop_requested()) {  // It has ended the queries like a timeout.
      return;
    }
    if (gate.is_obsolete(*request)) {
      continue;
    }
    verifier->publish_verdict(verdict);
    gate.report_verdict(*request, verdict);
    if (verdict.is_ok()) {
      verifier.reset();  // Closes its connection to the service.
    } else {
      const bool is_lasting = verifier->get_age() >= kWaitLogDelay;
      if (is_lasting &&
          std::exchange(logged_message, verdict.get_message()) != verdict.get_message()) {
        logger.warn("this node does not use the disk: {}", logged_message);
      }
      std::this_thread::sleep_for(is_lasting ? 10 * kQueryInterval : kQueryInterval);
    }
  }
}

}  // namespace

SplitCheck::SplitCheck(const NodeInspector& inspector, spdlog::logger& logger) {
  if (inspector.disk_positions != nullptr) {
    thread_ = posix::start_thread_without_signals(
        [&inspector, &logger, stop_token = stop_source_.get_token()] {
          pthread_setname_np(pthread_self(), "interlock-split");
          decide_requests(inspector, logger, stop_token);
        });
  }
}

void SplitCheck::stop() {
  stop_source_.request_stop();
  if (thread_.joinable()) {
    thread_.join();
  }
}

}  // namespace interlock::admin
