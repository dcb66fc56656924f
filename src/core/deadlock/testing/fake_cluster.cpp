#include "deadlock/testing/fake_cluster.hpp"

#include <unordered_set>

namespace interlock::deadlock {

FakeCluster::FakeCluster(NodeMask members, std::uint32_t max_unfiltered_wait_count) {
  const DetectorConfig config{
      .max_unfiltered_wait_count = max_unfiltered_wait_count,
      .max_inline_lock_count = kMaxInlineLockCount,
      .part_lock_count = kPartLockCount,
      .job_executor = [this](Job job) { jobs_.emplace_back(now_ + job_duration, std::move(job)); }};
  for (NodeId id = 0; id < kScenarioNodeCount; ++id) {
    Node& node = nodes_[id];
    node.outbox.set_local_node(id);
    node.detector = std::make_unique<DeadlockDetector>(view_, node.outbox, node.source, config);
    node.source.victim_handler = [this](LockId lock) {
      const std::size_t index = get_scenario_index(lock);
      if (victim_observer) {
        victim_observer(index);
      }
      victims_.insert(index);
      scenario_[index].requested_mode.reset();
    };
  }
  change_epoch(members);
  run_for(std::chrono::milliseconds(100));
}

std::size_t FakeCluster::add_lock(const LockSpec& spec) {
  nodes_[spec.node].source.add_lock(now_, make_lock_id(scenario_.size()), spec);
  scenario_.push_back(spec);
  return scenario_.size() - 1;
}

void FakeCluster::add_scenario(const Scenario& scenario) {
  std::unordered_set<std::string_view> contended_names;
  for (const LockSpec& spec : scenario) {
    if (spec.requested_mode) {
      contended_names.insert(spec.name);
    }
  }
  for (const LockSpec& spec : scenario) {
    const std::size_t index = add_lock(spec);
    if (spec.held_mode && contended_names.contains(spec.name)) {
      add_blocking_notice(index);
    }
  }
}

void FakeCluster::add_blocking_notice(std::size_t index) {
  get_source(scenario_[index].node).add_blocking_notice(make_lock_id(index));
}

void FakeCluster::release_lock(std::size_t index) {
  get_source(scenario_[index].node).release_lock(make_lock_id(index));
  scenario_[index].held_mode.reset();
  scenario_[index].requested_mode.reset();
}

FakeWaitSource::Lock& FakeCluster::get_lock(std::size_t index) {
  return get_source(scenario_[index].node).get_lock(make_lock_id(index));
}

void FakeCluster::change_epoch(NodeMask members, NodeMask demoted_nodes) {
  ++view_.epoch;
  visit_nodes(members ^ view_.nodes, [this](NodeId node) {
    const bool has_departed = view_.members[node] != MemberId::none;
    view_.members[node] = has_departed ? MemberId::none : make_member_id(node, view_.epoch);
  });
  view_.nodes = members;
  view_.demoted_nodes = demoted_nodes;
  visit_nodes(members, [this](NodeId node) {
    nodes_[node].detector->handle_epoch_change(now_, view_.members[node]);
  });
}

void FakeCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool FakeCluster::run_until_victim_count(std::size_t count, Duration timeout) {
  return run_until([&] { return victims_.size() >= count; }, timeout);
}

bool FakeCluster::run_until_delivery(MessageType type, NodeId recipient) {
  const std::size_t& count = nodes_[recipient].delivery_counts[type];
  return run_until([&count, initial_count = count] { return count != initial_count; },
                   std::chrono::seconds(2));
}

bool FakeCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const MonotonicTime end_time = now_ + timeout;
  while (!condition()) {
    std::pair<MonotonicTime, NodeId> next_event{kNever, 0};
    visit_nodes(view_.nodes, [&](NodeId node) {
      next_event = std::min(next_event, {get_event_time(node), node});
    });
    now_ = std::min(next_event.first, end_time);
    if (next_event.first > end_time) {
      return false;
    }
    process_events(next_event.second);
  }
  return true;
}

MonotonicTime FakeCluster::get_event_time(NodeId id) const {
  const Node& node = nodes_[id];
  MonotonicTime time = std::max(node.detector->get_next_deadline(), node.slice_end_time);
  visit_nodes(view_.nodes, [&](NodeId sender) {
    if (!node.inbound_packets[sender].empty()) {
      time = std::min(time, node.inbound_packets[sender].front().arrival_time);
    }
  });
  return std::max({time, now_, node.resume_time});
}

void FakeCluster::process_events(NodeId id) {
  for (; !jobs_.empty() && jobs_.front().first <= now_; jobs_.pop_front()) {
    const auto start_time = std::chrono::steady_clock::now();
    jobs_.front().second();
    total_job_time_ += std::chrono::steady_clock::now() - start_time;
  }
  Node& node = nodes_[id];
  visit_nodes(view_.nodes, [&](NodeId sender) {
    std::deque<Packet>& packets = node.inbound_packets[sender];
    for (; !packets.empty() && packets.front().arrival_time <= now_; packets.pop_front()) {
      measure_call([&] { deliver_packet(id, sender, packets.front().bytes); });
    }
  });
  if (now_ >= std::max(node.detector->get_next_deadline(), node.slice_end_time)) {
    measure_call([&] { node.detector->run_timers(now_); });
    node.slice_end_time = now_ + kSliceDuration;
    ++node.slice_count;
  }
  visit_nodes(node.outbox.get_pending_nodes(), [&](NodeId recipient) {
    std::string bytes(node.outbox.take_bytes(recipient));
    const MonotonicTime time = recipient == id ? now_ : transmit_bytes(id, recipient, bytes.size());
    nodes_[recipient].inbound_packets[id].push_back({time, std::move(bytes)});
  });
}

MonotonicTime FakeCluster::transmit_bytes(NodeId sender, NodeId recipient, std::size_t size) {
  Node& node = nodes_[sender];
  node.send_end_time =
      std::max(node.send_end_time, now_) + node.time_per_byte * static_cast<Duration::rep>(size);
  return std::max({node.send_end_time, node.reconnect_time, nodes_[recipient].reconnect_time}) +
         kLinkDelay + node.delay + nodes_[recipient].delay;
}

void FakeCluster::deliver_packet(NodeId node, NodeId sender, std::string_view bytes) {
  delivered_byte_count_ += bytes.size();
  while (!bytes.empty()) {
    const std::string_view message = bytes.substr(0, get_message_size(bytes));
    const auto type = static_cast<MessageType>(message.front());
    ++nodes_[node].delivery_counts[type];
    nodes_[node].detector->receive_message(now_, sender, type, message.substr(kMessageHeaderSize));
    bytes.remove_prefix(message.size());
  }
}

void FakeCluster::measure_call(const std::function<void()>& call) {
  const auto start_time = std::chrono::steady_clock::now();
  call();
  call_durations_.push_back(std::chrono::steady_clock::now() - start_time);
}

}  // namespace interlock::deadlock
