#include "transport/transport.hpp"

#include "posix/clock.hpp"

namespace interlock::transport {

Transport::Transport(TransportConfig config, posix::FileDescriptor listening_socket, Poller& poller,
                     SendQueue& send_queue, TransportListener& listener, spdlog::logger& logger)
    : environment_{std::move(config), poller, send_queue, listener, logger},
      acceptor_(environment_, std::move(listening_socket),
                std::bind_front(&Transport::receive_hello, this)) {
  poller.set_dispatch_end_callback([this](MonotonicTime now) {
    input_merger_.deliver_segments(now, peers_, environment_.poller);
  });
}

Transport::~Transport() {
  environment_.poller.set_dispatch_end_callback(nullptr);
  environment_.poller.set_deferred_input(false);
}

void Transport::set_view(MonotonicTime now, MemberId self, const View& view) {
  environment_.self = self;
  epoch_ = view.epoch;
  probers_.clear();
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    const MemberId member = view.members[node];
    if (member == MemberId::none || member == self) {
      members_[node] = nullptr;
    } else if (members_[node] == nullptr || members_[node]->get_member() != member) {
      members_[node] = &find_or_add_peer(member);
      members_[node]->set_address(now, view.addresses[node]);
    }
  }
  std::erase_if(delay_lines_, [&view](const auto& entry) { return !view.contains(entry.first); });
  std::erase_if(peers_, [&view](const auto& entry) {
    return !view.contains(entry.first) && get_incarnation_number(entry.first) <= view.epoch;
  });
}

void Transport::send_messages(MonotonicTime now, NodeId node, std::string_view bytes,
                              SendPriority priority) {
  if (members_[node] == nullptr) {
    return;
  }
  if (send_delay_ == Duration()) [[likely]] {
    return members_[node]->send_messages(now, bytes, priority);
  }
  const MonotonicTime due_time = posix::read_boot_clock() + send_delay_;
  delay_lines_[members_[node]->get_member()].append_bytes(due_time, bytes, priority);
  delay_deadline_ = std::min(delay_deadline_, due_time);
}

void Transport::send_delayed_messages(MonotonicTime now) {
  if (now < delay_deadline_) [[likely]] {
    return;
  }
  delay_deadline_ = kNever;
  for (auto& [member, line] : delay_lines_) {
    Peer& peer = *members_[get_node(member)];
    line.send_due_bytes(now, [&](std::string_view bytes, SendPriority priority) {
      peer.send_messages(now, bytes, priority);
    });
    delay_deadline_ = std::min(delay_deadline_, line.get_next_deadline());
  }
}

void Transport::start_probe(MemberId member, const std::string& address) {
  probers_.erase(get_node(member));
  probers_.try_emplace(get_node(member), environment_, member, address);
  environment_.schedule_advance({});
}

void Transport::run_timers(MonotonicTime now) {
  if (now < std::min(environment_.next_deadline, next_tick_time_)) {
    return;
  }
  // The deadline is later than the tick, so that on an idle node the ticks share the wake-ups of
  // the lease renewals.
  const Duration tick_interval = environment_.config.timing.tick_interval;
  next_tick_time_ = now + tick_interval;
  environment_.next_deadline = now + tick_interval * 9 / 4;
  acceptor_.run_timers(now);
  for (auto& [node, prober] : probers_) {
    prober.run_timers(now, (blocked_nodes_ & get_node_bit(node)) != 0);
  }
  for (auto& [member, peer] : peers_) {
    peer.run_timers(now);
  }
}

void Transport::set_blocked_nodes(NodeMask nodes) {
  blocked_nodes_ = nodes;
  for (auto& [member, peer] : peers_) {
    peer.set_blocked((nodes & get_node_bit(get_node(member))) != 0);
  }
  environment_.schedule_advance({});
}

std::size_t Transport::get_retained_size() const {
  std::size_t size = 0;
  for (const auto& [member, peer] : peers_) {
    size += peer.get_retained_size();
  }
  return size;
}

Peer& Transport::find_or_add_peer(MemberId member) {
  Peer& peer = peers_.try_emplace(member, environment_, member).first->second;
  peer.set_blocked((blocked_nodes_ & get_node_bit(get_node(member))) != 0);
  return peer;
}

Status Transport::receive_hello(MonotonicTime now, std::unique_ptr<Connection>& connection,
                                const Hello& hello, std::uint64_t peer_received_offset) {
  const auto refuse = [&hello](std::string_view cause) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("{} {}", format_member(hello.sender), cause));
  };
  // Two members reach a restarted disk service at different times, and their session outlasts that.
  const auto peer = peers_.find(hello.sender);
  const bool resumes_session = peer != peers_.end() && peer->second.has_ever_connected();
  if (!resumes_session && hello.disk_run_id != environment_.config.get_disk_run_id()) {
    return refuse("uses another copy of the disk image, or another start of the disk service");
  }
  if (hello.sender <= environment_.self) {
    return refuse("is not newer than the receiver");
  }
  if (!peers_.contains(hello.sender)) {
    if (get_incarnation_number(hello.sender) <= epoch_) {
      return refuse(fmt::format("is not a member in epoch {}", epoch_));
    }
    if (peers_.size() >= kMaxPeerCount) {
      return refuse(fmt::format("exceeds the limit of {} sessions", kMaxPeerCount));
    }
  }
  return find_or_add_peer(hello.sender)
      .adopt_connection(now, connection, hello, peer_received_offset);
}

}  // namespace interlock::transport
