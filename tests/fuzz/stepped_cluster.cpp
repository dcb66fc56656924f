#include "stepped_cluster.hpp"

namespace interlock::fuzz {
namespace {

constexpr int kMaxDeliveryRoundCount = 64;
constexpr int kMaxBusyStepCount = 10'000;

}  // namespace

SteppedCluster::SteppedCluster(const EngineConfig& config) : config_(config) {
  config_.membership.cluster_id = "stepped";
  for (NodeId node = 0; node < kNodeCount; ++node) {
    restart_node(node);
    run_for(2 * config_.membership.timing.renewal_interval);
    INTERLOCK_CHECK(get_member(node) != MemberId::none, "node={} did not join", node);
  }
}

void SteppedCluster::restart_node(NodeId node) {
  config_.membership.node = node;
  config_.membership.address = fmt::format("node-{}:1", node);
  ++config_.membership.random_seed;
  engines_[node] = std::make_unique<Engine>(config_, now_);
  refused_senders_[node].clear();
}

void SteppedCluster::collect_output(NodeId node) {
  Engine& engine = get_engine(node);
  for (int step_count = 0;; ++step_count) {
    INTERLOCK_CHECK(step_count < kMaxBusyStepCount, "node={} never becomes idle", node);
    visit_nodes(engine.get_outbox().get_pending_nodes(),
                [&](NodeId destination) { enqueue_messages(node, destination); });
    engine.get_events().clear();
    if (!engine.get_control_requests().empty()) {
      for (const ControlRequest& request : std::exchange(engine.get_control_requests(), {})) {
        engine.receive_control_reply(disk_.execute(request));
      }
    } else if (!engine.get_log_requests().empty()) {
      for (const LogRequest& request : std::exchange(engine.get_log_requests(), {})) {
        engine.receive_log_reply(disk_.is_fenced(get_member(node))
                                     ? LogReply{request.id, LogOutcome::fenced}
                                     : log_device_.execute_request(request));
      }
    } else if (engine.get_next_deadline() <= now_) {
      engine.run_timers();
    } else {
      return;
    }
  }
}

void SteppedCluster::enqueue_messages(NodeId source, NodeId destination) {
  Engine& engine = get_engine(source);
  const MemberId receiver = engine.get_membership().get_view().members[destination];
  std::string_view bytes = engine.get_outbox().take_bytes(destination);
  while (!bytes.empty() && destination < kNodeCount) {
    const std::size_t size = get_message_size(bytes);
    links_[source][destination].push_back(
        {get_member(source), receiver, std::string(bytes.substr(0, size))});
    bytes.remove_prefix(size);
  }
}

std::string* SteppedCluster::find_next_message(NodeId source, NodeId destination) {
  std::deque<Message>& link = links_[source][destination];
  return link.empty() ? nullptr : &link.front().bytes;
}

bool SteppedCluster::deliver_next_message(NodeId source, NodeId destination) {
  std::deque<Message>& link = links_[source][destination];
  if (link.empty() || get_member(destination) == MemberId::none) {
    return false;
  }
  Message message = std::move(link.front());
  link.pop_front();
  if (interceptor_) {
    interceptor_(destination, message.bytes);
  }
  if (message.receiver == get_member(destination)) {
    static_cast<void>(receive_messages(message.sender, destination, message.bytes));
  }
  return true;
}

void SteppedCluster::deliver_all_messages() {
  bool has_delivered = true;
  for (int round = 0; round < kMaxDeliveryRoundCount && has_delivered; ++round) {
    has_delivered = false;
    for (NodeId link = 0; link < kNodeCount * kNodeCount; ++link) {
      while (deliver_next_message(link / kNodeCount, link % kNodeCount)) {
        has_delivered = true;
      }
    }
  }
}

Status SteppedCluster::inject_messages(NodeId source, NodeId destination, std::string_view bytes) {
  if (source == destination || get_member(source) == MemberId::none ||
      get_member(destination) == MemberId::none) {
    return {StatusCode::io_error, "there is no session"};
  }
  return receive_messages(get_member(source), destination, bytes);
}

Status SteppedCluster::receive_messages(MemberId sender, NodeId destination,
                                        std::string_view bytes) {
  if (refused_senders_[destination].contains(sender)) {
    return {StatusCode::io_error, "the session has ended"};
  }
  Status status = get_engine(destination).receive_messages(sender, bytes);
  if (!status.is_ok()) {
    refused_senders_[destination].insert(sender);
  }
  collect_output(destination);
  return status;
}

void SteppedCluster::advance_time(Duration duration) {
  now_ += duration;
  for (NodeId node = 0; node < kNodeCount && engines_[node]; ++node) {
    get_engine(node).set_time(now_);
    collect_output(node);
  }
}

void SteppedCluster::run_for(Duration duration) {
  for (const MonotonicTime end_time = now_ + duration; now_ < end_time;) {
    advance_time(config_.membership.timing.renewal_interval);
    deliver_all_messages();
  }
}

}  // namespace interlock::fuzz
