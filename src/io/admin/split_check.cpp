#include "admin/split_check.hpp"

#include <fmt/core.h>

#include <bit>

#include "admin/client/record_client.hpp"
#include "admin/node_exchange.hpp"
#include "base/status_macros.hpp"
#include "config/key_file.hpp"
#include "disk/blocking_read.hpp"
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
constexpr Duration kWaitLogDelay = 2s;

Result<disk::StoredState> load_node_state(const ClusterConfig& config, const NodeConfig& node) {
  return disk::StateFile(disk::get_state_file(node.pid_file), config.cluster_id).load_state();
}

// Returns whether `node` belongs to this host, is stopped, and has never used an image. A refused
// connection proves none of that: a firewall also causes it.
bool is_unused_local_node(const ClusterConfig& config, const NodeConfig& node) {
  if (!transport::is_free_loopback_address(node.address)) {
    return false;
  }
  const Result<disk::StoredState> state = load_node_state(config, node);
  return state.is_ok() && state->position.image_id == 0;
}

// Returns whether the served image continues `position`, which `node` has seen, without a
// relocation.
Result<bool> is_position_continued(const ClusterConfig& config, NodeId node,
                                   const disk::ImagePosition& position) {
  disk::PositionTracker positions;
  positions.record_position(position);
  disk::NbdChannel channel(config, disk::ExportKind::data, make_member_id(node, 0),
                           kRequiredAnswerTimeout, positions);
  std::array<char, 1> buffer{};
  const int error = disk::run_blocking_read(channel, 0, buffer);
  if (error == disk::kDisconnectedError) {
    return Status(StatusCode::retryable, channel.get_failure_cause());
  }
  return error == 0 && !channel.get_identity().is_relocated;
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
    if (request_.identity.is_relocated && get_seen_image_id() != 0) {
      inspector_.disk_positions.record_pending_move();
    }
    if (inspector_.disk_positions.get_agreed_run_id() != get_run_id()) {
      return {StatusCode::retryable, "this node's state file is being written"};
    }
    query_nodes(undecided_nodes_ | unadmitted_members_ | (is_run_in_use_ ? 0 : requesting_nodes_),
                0);
    INTERLOCK_RETURN_IF_ERROR(verify_reports());
    INTERLOCK_RETURN_IF_ERROR(verify_required_answers());
    INTERLOCK_RETURN_IF_ERROR(verify_member_admissions());
    // These nodes have no lease, and must not get one from their run without finding this node.
    NodeMask reporting_nodes = 0;
    for (const auto& [node, report] : reports_) {
      reporting_nodes |= get_node_bit(node);
    }
    query_nodes(reporting_nodes, get_run_id());
    return verify_reports();
  }

 private:
  std::uint64_t get_run_id() const { return request_.identity.position.run_id; }
  std::uint64_t get_seen_image_id() const {
    return inspector_.disk_positions.get_position().image_id;
  }

  bool is_image_unchanged() const {
    return get_seen_image_id() != 0 && !request_.identity.is_relocated &&
           !inspector_.disk_positions.is_move_pending();
  }

  // A former host may be silent for ever. Meanwhile the node could join from its new address, and
  // evict this one.
  Duration get_answer_timeout(const NodeConfig& peer) const {
    const bool is_current = &*std::ranges::find(peers_, peer.id, &NodeConfig::id) == &peer;
    return is_current ? answer_timeout_ : optional_answer_timeout_;
  }

  void query_nodes(NodeMask nodes, std::uint64_t claimed_run_id) {
    const ClusterConfig& config = inspector_.config;
    const StatusQuery query{.includes_keys = false, .claimed_disk_run_id = claimed_run_id};
    reports_.clear();
    if (nodes == 0) {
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
    const auto answers = exchange_messages(config.key_file, load_current_keys(config.key_file).keys,
                                           requests, answer_timeout_, stop_token_);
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

  // Only a request for this run is agreement. Any other node may yet start on another image.
  void record_answer(NodeId node, NodeReport report) {
    is_run_in_use_ |= report.disk_run_id == get_run_id();
    unadmitted_members_ &= ~get_node_bit(node);
    if (report.requested_disk_run_id == get_run_id()) {
      if (report.is_member() && report.disk_run_id != get_run_id()) {
        unadmitted_members_ |= get_node_bit(node);
      }
      requesting_nodes_ |= get_node_bit(node);
      undecided_nodes_ &= ~get_node_bit(node);
      return;
    }
    // A node that has agreed earlier may have returned to the original since.
    undecided_nodes_ |= get_node_bit(node);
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
    const bool is_renewed =
        now - lease_start_time_ >= 2 * report.record.timing.lease_period + answer_timeout_;
    // A later attempt must not take the silence of `node` for a crash.
    if (is_renewed && get_seen_image_id() != 0) {
      inspector_.disk_positions.record_pending_move();
    }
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

  // On an unchanged image, a single node must be able to continue. On a new or relocated one, the
  // first node needs the agreement of all others, since they may continue on the original. So does
  // one that cannot tell whether the others have moved to a copy: it has no state file, or has
  // agreed to that move, or has found a node on the copy.
  Status verify_required_answers() {
    const std::uint64_t seen_image_id = get_seen_image_id();
    if (undecided_nodes_ == 0 || is_run_in_use_) {
      return {};
    }
    if (is_image_unchanged()) {
      return verify_local_positions();
    }
    const Result<StoredRecord> stored =
        RecordClient(inspector_.config, kRequiredAnswerTimeout).read_record();
    if (!stored.is_ok()) {
      return {StatusCode::retryable, stored.get_status().get_message()};
    }
    Status verdict = stored->revision == 0 ? verify_new_image()
                     : seen_image_id == 0  ? verify_unknown_image(stored->record)
                                           : verify_move(stored->record, seen_image_id);
    if (!verdict.is_ok()) {
      answer_timeout_ = kRequiredAnswerTimeout;
    }
    return verdict;
  }

  // A member writes no heartbeat until its own check ends, which a required answer can delay. A
  // joining node would evict it meanwhile, so it lets the members go first.
  Status verify_member_admissions() {
    if (unadmitted_members_ == 0 || is_image_unchanged() ||
        inspector_.disk_positions.get_connected_run_id() != 0) {
      return {};
    }
    const MonotonicTime now = std::chrono::steady_clock::now();
    member_deadline_ =
        std::min(member_deadline_, now + 2 * kRequiredAnswerTimeout + kReconnectionTime);
    return now < member_deadline_ ? Status(StatusCode::retryable,
                                           "the members are still checking this run of the service")
                                  : Status();
  }

  // The state file of a silent node on this host can prove that the image was reverted.
  Status verify_local_positions() const {
    const auto get_order = [](const disk::ImagePosition& position) {
      return std::tuple(position.run_id, position.flush_count, position.sequence);
    };
    disk::ImagePosition newest = inspector_.disk_positions.get_position();
    const NodeConfig* newest_node = nullptr;
    for (const NodeConfig& node : peers_) {
      if ((undecided_nodes_ & get_node_bit(node.id)) == 0 ||
          !transport::has_loopback_host(node.address)) {
        continue;
      }
      if (const Result<disk::StoredState> state = load_node_state(inspector_.config, node);
          state.is_ok() && state->position.image_id == request_.identity.position.image_id &&
          get_order(state->position) > get_order(newest)) {
        newest = state->position;
        newest_node = &node;
      }
    }
    if (newest_node == nullptr) {
      return {};
    }
    const Result<bool> is_continued =
        is_position_continued(inspector_.config, newest_node->id, newest);
    if (!is_continued.is_ok() || *is_continued) {
      return is_continued.get_status();
    }
    return {
        StatusCode::retryable,
        fmt::format(
            "the state file of {} records changes that the image lacks. Put the current image back "
            "or accept this one. If that node has used a clone, stop it and delete the file",
            describe_node(newest_node->id))};
  }

  Status verify_new_image() const {
    for (const NodeConfig& node : peers_) {
      if ((undecided_nodes_ & get_node_bit(node.id)) != 0 &&
          !is_unused_local_node(inspector_.config, node)) {
        return {StatusCode::retryable,
                fmt::format("the image is new, and {} may use another one. Start that node with "
                            "this disk.address and key, or make sure that it is stopped and remove "
                            "it from the configuration",
                            describe_node(node.id))};
      }
    }
    return {};
  }

  Status verify_unknown_image(const MembershipRecord& record) {
    for (const NodeConfig& node : peers_) {
      if ((undecided_nodes_ & ~record.excluded_nodes & get_node_bit(node.id)) != 0 &&
          (request_.identity.is_relocated || !is_unused_local_node(inspector_.config, node)) &&
          !is_local_node_on_this_image(node)) {
        return make_wait_verdict(
            request_.identity.is_relocated
                ? "this node has no state file, the image may have been copied or moved, and {} "
                  "may still use the original"
                : "this node has no state file, and {} may use a copy of the image",
            node.id);
      }
    }
    return {};
  }

  // Such a node can move to a copy only with the agreement of this one.
  bool is_local_node_on_this_image(const NodeConfig& node) {
    if (!transport::has_loopback_host(node.address)) {
      return false;
    }
    const Result<disk::StoredState> state = load_node_state(inspector_.config, node);
    if (!state.is_ok() || state->position.image_id == 0 || state->is_move_pending) {
      return false;
    }
    auto& [verified_position, is_continued] = local_verdicts_[node.id];
    if (verified_position != state->position) {
      const Result<bool> result =
          is_position_continued(inspector_.config, node.id, state->position);
      verified_position = result.is_ok() ? state->position : disk::ImagePosition{};
      is_continued = result.is_ok() && *result;
    }
    return is_continued;
  }

  Status verify_move(const MembershipRecord& record, std::uint64_t seen_image_id) const {
    // An acceptance removes every member, so those of another image have passed this check on it.
    const bool is_accepted_copy =
        request_.identity.is_relocated && seen_image_id != request_.identity.position.image_id;
    const NodeMask moved_nodes = is_accepted_copy ? record.get_member_nodes() : 0;
    const NodeMask awaited_nodes = undecided_nodes_ & ~record.excluded_nodes & ~moved_nodes;
    if (awaited_nodes == 0) {
      return {};
    }
    return make_wait_verdict(
        request_.identity.is_relocated
            ? "the image was copied or moved, and {} may still use the original"
            : "this node has last found a copied or moved image, which {} may use",
        static_cast<NodeId>(std::countr_zero(awaited_nodes)));
  }

  // `cause_format` has one field, for the description of `node`.
  Status make_wait_verdict(std::string_view cause_format, NodeId node) const {
    return {
        StatusCode::retryable,
        fmt::format("{}. Restart that node with this disk.address and key, or make sure that it "
                    "is stopped and run `interlock evict {} --keep-out`",
                    fmt::format(fmt::runtime(cause_format), describe_node(node)), node)};
  }

  std::string describe_node(NodeId node) const {
    return fmt::format("node {} at {}", node,
                       format_address(std::ranges::find(peers_, node, &NodeConfig::id)->address));
  }

  const NodeInspector& inspector_;
  const disk::RunGate::Request request_;
  const std::stop_token stop_token_;
  const std::vector<NodeConfig> peers_ = list_possible_peers(inspector_);
  std::map<NodeId, Address> answering_addresses_;  // Of each node's latest query, if answered.
  const MonotonicTime start_time_ = std::chrono::steady_clock::now();
  // A member writes no heartbeat while it waits, so each optional wait stays below this.
  const Duration suspicion_timeout_ = inspector_.config.timing.suspicion_timeout;
  const Duration optional_answer_timeout_ =
      std::min(kSplitCheckTimeout, suspicion_timeout_ * 3 / 10);
  Duration answer_timeout_ = optional_answer_timeout_;
  NodeMask requesting_nodes_ = 0;         // They request the same run, and may be admitted first.
  NodeMask undecided_nodes_ = 0;          // They may use another run.
  std::map<NodeId, NodeReport> reports_;  // The latest answers that name another run.
  bool is_run_in_use_ = false;            // Another node has passed this check for the run.
  MonotonicTime lease_start_time_ = kNever;  // Since when every attempt has found another lease.
  NodeMask unadmitted_members_ = 0;  // They request the same run, and have not connected to it.
  MonotonicTime member_deadline_ = kNever;
  // The latest results of is_position_continued(), with their arguments.
  std::map<NodeId, std::pair<disk::ImagePosition, bool>> local_verdicts_;
};

void decide_requests(const NodeInspector& inspector, spdlog::logger& logger,
                     const std::stop_token& stop_token) {
  disk::RunGate& gate = *inspector.disk_positions.get_run_gate();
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
    } catch (const std::system_error& error) {  // Such as a lack of descriptors.
      verdict = {StatusCode::retryable, error.what()};
    }
    if (stop_token.stop_requested()) {  // It has ended the queries like a timeout.
      return;
    }
    gate.report_verdict(*request, verdict);
    if (!verdict.is_ok()) {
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

SplitCheck::SplitCheck(const NodeInspector& inspector, spdlog::logger& logger)
    : thread_(posix::start_thread_without_signals(
          [&inspector, &logger, stop_token = stop_source_.get_token()] {
            pthread_setname_np(pthread_self(), "interlock-split");
            decide_requests(inspector, logger, stop_token);
          })) {}

void SplitCheck::stop() {
  stop_source_.request_stop();
  if (thread_.joinable()) {
    thread_.join();
  }
}

}  // namespace interlock::admin
