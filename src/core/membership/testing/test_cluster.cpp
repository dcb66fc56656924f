#include "membership/testing/test_cluster.hpp"

#include <fmt/core.h>

#include "membership/membership_messages.hpp"
#include "membership/testing/later_version.hpp"

namespace interlock {
namespace {

constexpr std::size_t kLowMtu = 1400;

struct LockMessage {
  static constexpr MessageType kType = 1;
};

}  // namespace

using namespace std::chrono_literals;

MembershipConfig TestCluster::make_config(NodeId node) {
  return {.cluster_id = "test",
          .node = node,
          .address = fmt::format("host-{}:7000", node),
          .timing = options.timing,
          .demotes_automatically = options.demotes_automatically,
          .wall_clock_offset = draw_duration(1s),
          .random_seed = random_(),
          .fence_agent_timeouts = options.fence_agent_timeouts};
}

TestProcess& TestCluster::start_process(MembershipConfig config) {
  const Duration clock_offset = draw_duration(1000s);
  config.wall_clock_offset -= clock_offset;
  TestProcess& process = *processes_.emplace_back(std::make_unique<TestProcess>(config));
  newest_processes_[config.node] = &process;
  process.clock_rate += options.max_clock_drift * (static_cast<double>(draw_below(3)) - 1);
  process.clock_offset = clock_offset;
  schedule_timer(process, get_local_time(process));
  return process;
}

void TestCluster::start_nodes(NodeMask nodes) {
  visit_nodes(nodes, [&](NodeId node) { start_process(make_config(node)); });
}

void TestCluster::kill_nodes(NodeMask nodes) {
  visit_nodes(nodes, [&](NodeId node) {
    get_process(node).is_alive = false;
    for (const auto& entry : newest_processes_) {
      attempt_connection(entry.first, node);
    }
  });
}

void TestCluster::set_paused(NodeMask nodes, bool is_paused) {
  visit_nodes(nodes, [&](NodeId node) {
    TestProcess& process = get_process(node);
    process.is_paused = is_paused;
    for (const auto& input : std::exchange(process.paused_inputs, {})) {
      input();
    }
  });
}

void TestCluster::leave_nodes(NodeMask nodes) {
  visit_nodes(nodes, [&](NodeId node) {
    TestProcess& process = get_process(node);
    deliver_input(process,
                  [&process](MonotonicTime now) { process.agent.leave(now, false, false); });
  });
}

void TestCluster::set_links(NodeMask senders, NodeMask receivers, LinkState state) {
  visit_nodes(senders, [&](NodeId sender) {
    visit_nodes(receivers, [&](NodeId receiver) {
      Link& link = links_[{sender, receiver}];
      link.state = state;
      schedule(draw_duration(options.max_network_delay), [this, &link] {
        for (std::size_t count = link.packets.size(); count != 0; --count) {
          deliver_packet(link);
        }
      });
    });
  });
}

void TestCluster::partition_nodes(NodeMask left, NodeMask right, LinkState state) {
  set_links(left, right, state);
  set_links(right, left, state);
}

void TestCluster::send_lock_messages(NodeId node, NodeMask receivers) {
  if (TestProcess& process = get_process(node); !process.is_paused) {
    const NodeMask nodes = receivers & process.agent.get_view().nodes & ~get_node_bit(node);
    deliver_input(process, [&](MonotonicTime) { process.outbox.broadcast(nodes, LockMessage{}); });
  }
}

void TestCluster::start_load(NodeMask nodes) {
  visit_nodes(nodes, [&](NodeId node) { send_lock_messages(node, nodes); });
  schedule(2ms, [this, nodes] { start_load(nodes); });
}

void TestCluster::change_record(const std::function<void(MembershipRecord&)>& change) {
  MembershipRecord record = get_record();
  change(record);
  disk.execute({.operation = ControlOperation::swap_record,
                .revision = disk.get_revision(),
                .bytes = encode_record(record)});
}

void TestCluster::run_for(Duration duration) {
  const Duration end_time = time_ + duration;
  while (!actions_.empty() && actions_.begin()->first <= end_time) {
    auto action = actions_.extract(actions_.begin());
    time_ = action.key();
    action.mapped()();
  }
  time_ = end_time;
}

Duration TestCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (Duration elapsed{}; elapsed <= timeout; elapsed += 1ms) {
    if (condition()) {
      return elapsed;
    }
    run_for(1ms);
  }
  return Duration::max();
}

Duration TestCluster::run_until_members(NodeMask nodes, Duration timeout) {
  return run_until(
      [&] {
        bool is_stable = true;
        visit_nodes(nodes, [&](NodeId node) {
          const TestProcess& process = get_process(node);
          is_stable = is_stable && has_lease(process) && process.agent.get_view().nodes == nodes &&
                      process.agent.get_record_revision() == disk.get_revision() &&
                      process.agent.are_departures_expired(get_local_time(process));
        });
        return is_stable && get_record().get_member_nodes() == nodes;
      },
      timeout);
}

MembershipRecord TestCluster::get_record() const {
  return disk.get_revision() == 0 ? MembershipRecord{} : decode_record(disk.get_record_bytes());
}

std::vector<MembershipEvent> TestCluster::get_evictions() const {
  std::vector<MembershipEvent> events = get_record().events;
  std::erase_if(events, [](auto& event) { return event.type != MembershipEventType::evicted; });
  return events;
}

bool TestCluster::has_lease(const TestProcess& process) const {
  return process.is_alive && get_local_time(process) < process.agent.get_lease_expiry();
}

void TestCluster::schedule(Duration delay, std::function<void()> action) {
  actions_.emplace(time_ + delay, std::move(action));
}

MonotonicTime TestCluster::get_local_time(const TestProcess& process) const {
  return MonotonicTime(process.clock_offset +
                       std::chrono::duration_cast<Duration>(time_ * process.clock_rate));
}

void TestCluster::deliver_input(TestProcess& process, const Input& input) {
  if (!process.is_alive) {
    return;
  }
  if (process.is_paused) {
    process.paused_inputs.emplace_back([this, &process, input] { deliver_input(process, input); });
    return;
  }
  const MonotonicTime now = get_local_time(process);
  input(now);
  finish_step(process, now);
}

void TestCluster::finish_step(TestProcess& process, MonotonicTime now) {
  MembershipAgent& agent = process.agent;
  const View& view = agent.get_view();
  const NodeId node = process.config.node;
  member_processes_[agent.get_self()] = &process;
  check_invariants(process, now);
  if (options.finishes_departures && agent.are_departures_expired(now) &&
      view.get_oldest_member(view.nodes) == agent.get_self()) {
    for (const Departure& departure : view.departures) {
      agent.finish_departure(now, departure.member);
    }
  }
  const bool is_later_version = process.config.protocol_range.maximum > kMaxProtocolVersion;
  for (ControlRequest& request : std::exchange(process.requests, {})) {
    if (is_later_version) {
      extend_control_request(request);
    }
    send_to_disk(process, request);
  }
  for (const AgentRequest& request : agent.take_agent_requests()) {
    start_agent(process, request);
  }
  visit_nodes(process.outbox.get_pending_nodes(), [&](NodeId peer) {
    Link& link = links_[{node, peer}];
    const std::string_view bytes = process.outbox.take_bytes(peer);
    if (bytes.size() > kLowMtu && ((senders_with_low_mtu & get_node_bit(node)) |
                                   (receivers_with_low_mtu & get_node_bit(peer))) != 0) {
      link.state = LinkState::blocked;
    }
    link.packets.push_back({agent.get_self(), view.members[peer],
                            is_later_version ? extend_messages(bytes) : std::string(bytes)});
    schedule(network_delays[node] + draw_duration(options.max_network_delay),
             [this, &link] { deliver_packet(link); });
    attempt_connection(node, peer);
  });
  schedule_timer(process, now);
  process.is_alive = process.stop_count == 0;
  if (agent.get_state() == MemberState::fenced && options.rejoins_after_fence) {
    MembershipConfig config = make_config(node);
    config.minimum_revision = agent.get_record_revision();
    start_process(config);
  }
}

void TestCluster::schedule_timer(TestProcess& process, MonotonicTime now) {
  const MonotonicTime deadline = process.agent.get_next_deadline();
  if (std::exchange(process.scheduled_deadline, deadline) == deadline || deadline == kNever) {
    return;
  }
  const auto delay = std::chrono::duration_cast<Duration>((deadline - now) / process.clock_rate);
  const Input run_timer = [&process](MonotonicTime timer_time) {
    process.scheduled_deadline = kNever;
    if (process.agent.get_next_deadline() <= timer_time) {
      ++process.timer_count;
      process.agent.run_timers(timer_time);
    }
  };
  schedule(std::max(delay, Duration::zero()) + 1us, [this, &process, deadline, run_timer] {
    if (process.scheduled_deadline == deadline) {
      deliver_input(process, run_timer);
    }
  });
}

void TestCluster::send_to_disk(TestProcess& process, const ControlRequest& request) {
  member_swap_count += request.operation == ControlOperation::swap_record &&
                       get_incarnation_number(request.issuer) != 0;
  const Duration delay = disk_delays[process.config.node];
  schedule(delay + draw_duration(options.max_disk_delay), [this, &process, request, delay] {
    ControlReply reply{.id = request.id, .outcome = ControlOutcome::unavailable};
    const bool is_reachable = (nodes_without_disk & get_node_bit(process.config.node)) == 0;
    if (is_reachable &&
        static_cast<double>(draw_below(1000)) >= 1000 * options.disk_failure_probability) {
      reply = disk.execute(request);
      if (is_reply_lost && is_reply_lost(request)) {
        return;
      }
    } else {
      if (is_reachable && draw_below(2) == 0) {
        schedule(draw_duration(200ms), [this, request] { disk.execute(request); });
      }
      if (draw_below(2) == 0) {
        return;
      }
    }
    schedule(delay + draw_duration(options.max_disk_delay), [this, &process, reply] {
      deliver_input(process, [&process, reply](MonotonicTime now) {
        process.agent.receive_control_reply(now, reply);
      });
    });
  });
}

void TestCluster::deliver_packet(Link& link) {
  if (link.state != LinkState::open || link.packets.empty()) {
    return;
  }
  const Packet packet = std::move(link.packets.front());
  link.packets.pop_front();
  // An incarnation that does not know its number yet learns it from the first announcement.
  const auto known = member_processes_.find(packet.receiver);
  TestProcess& process =
      known != member_processes_.end() ? *known->second : get_process(get_node(packet.receiver));
  deliver_input(process, [this, &process, packet](MonotonicTime now) {
    const MemberId self = process.agent.get_self();
    if (self == MemberId::none || self == packet.receiver) {
      receive_packet(process, now, packet);
    }
  });
}

void TestCluster::receive_packet(TestProcess& process, MonotonicTime now, const Packet& packet) {
  MembershipAgent& agent = process.agent;
  for (std::string_view bytes = packet.bytes; !bytes.empty();) {
    const std::size_t size = get_message_size(bytes);
    const auto type = static_cast<MessageType>(bytes[0]);
    const std::string_view payload = bytes.substr(kMessageHeaderSize, size - kMessageHeaderSize);
    if (type == PeerHeartbeatMessage::kType && agent.get_state() == MemberState::member &&
        agent.get_self() == packet.receiver &&
        decode<PeerHeartbeatMessage>(payload).epoch > agent.get_view().epoch) {
      violations.emplace_back("a message arrived before the view in which it was sent");
    }
    if (is_membership_message(type)) {
      agent.receive_message(now, packet.sender, type, payload);
    } else {
      agent.record_peer_activity(now, packet.sender);
    }
    bytes.remove_prefix(size);
  }
}

void TestCluster::attempt_connection(NodeId node, NodeId peer) {
  const LinkState state = links_[{node, peer}].state;
  if (state == LinkState::refusing || (state == LinkState::open && !get_process(peer).is_alive)) {
    TestProcess& process = get_process(node);
    const MemberId member = process.agent.get_view().members[peer];
    schedule(draw_duration(2 * options.max_network_delay), [this, &process, member] {
      deliver_input(process, [&process, member](MonotonicTime now) {
        process.agent.record_connection_refused(now, member);
      });
    });
  }
}

void TestCluster::check_invariants(const TestProcess& process, MonotonicTime now) {
  const View& view = process.agent.get_view();
  const View& first_view = views_by_epoch_.try_emplace(view.epoch, view).first->second;
  if (first_view.members != view.members || first_view.demoted_nodes != view.demoted_nodes) {
    violations.push_back(fmt::format("epoch {} has two different views", view.epoch));
  }
  if (!process.fenced_members.empty() && !disk.is_fenced(process.fenced_members.back())) {
    violations.emplace_back("a member was reported fenced before the disk refused it");
  }
  if (process.stop_count > 1) {
    violations.emplace_back("handle_stop ran twice");
  }
  if (!process.agent.are_departures_expired(now)) {
    return;
  }
  for (const Departure& departure : view.departures) {
    const auto departed = member_processes_.find(departure.member);
    if (!disk.is_fenced(departure.member) ||
        (departed != member_processes_.end() && has_lease(*departed->second))) {
      violations.push_back(fmt::format("the departure of node {} expired with a lease or no fence",
                                       get_node(departure.member)));
    }
  }
}

}  // namespace interlock
