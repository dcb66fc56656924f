// One incarnation's mesh of TLS connections to the other members.
#pragma once

#include <array>
#include <map>

#include "protocol/view.hpp"
#include "transport/acceptor.hpp"
#include "transport/delay_line.hpp"
#include "transport/input_merger.hpp"
#include "transport/prober.hpp"

namespace interlock::transport {

// Delivers the bytes between two incarnations in order and exactly once, across connection resets,
// for as long as both are in the view. It has no thread and never blocks: the owner calls
// Poller::dispatch() when the poller is readable, and run_timers() at get_next_deadline().
// Not thread-safe.
class Transport {
 public:
  // `listening_socket` comes from open_listener(). Throws std::system_error.
  Transport(TransportConfig config, posix::FileDescriptor listening_socket, Poller& poller,
            SendQueue& send_queue, TransportListener& listener, spdlog::logger& logger);
  Transport(const Transport&) = delete;
  Transport& operator=(const Transport&) = delete;
  ~Transport();

  // Starts a session with each new member, and ends those of departed incarnations. Until the
  // first call, every Hello is refused. `self` never changes.
  void set_view(MonotonicTime now, MemberId self, const View& view);
  // Sends whole messages to the incarnation of `node` in the view, with at most one system call.
  void send_messages(MonotonicTime now, NodeId node, std::string_view bytes,
                     SendPriority priority = SendPriority::normal);
  // Probes `member` until it is reached, or until set_view(). Replaces the probe of its node.
  void start_probe(MemberId member, const std::string& address);

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const {
    return std::min(environment_.next_deadline, delay_deadline_);
  }

  // Fault injection: exchanges nothing with `nodes`, but keeps the port open.
  void set_blocked_nodes(NodeMask nodes);
  // For benchmarks: send_messages() holds its bytes for `delay`, which must not decrease.
  void set_send_delay(Duration delay) { send_delay_ = delay; }
  bool has_delayed_messages() const { return delay_deadline_ != kNever; }
  void send_delayed_messages(MonotonicTime now);
  // Returns the bytes that the peers have not acknowledged.
  std::size_t get_retained_size() const;
  // Returns the number of batches written to members. TCP may split or join them.
  std::uint64_t get_sent_packet_count() const { return environment_.sent_packet_count; }
  // Whether a round trip takes at least 500 µs.
  bool is_network_slow() const { return environment_.is_network_slow; }

 private:
  // The view's members, and incarnations that have connected ahead of their record.
  static constexpr std::size_t kMaxPeerCount = 2 * kMaxNodeCount;

  Peer& find_or_add_peer(MemberId member);
  Status receive_hello(MonotonicTime now, std::unique_ptr<Connection>& connection,
                       const Hello& hello, std::uint64_t peer_received_offset);

  Environment environment_;
  std::map<MemberId, Peer> peers_;
  std::array<Peer*, kMaxNodeCount> members_{};  // The peers that are in the view.
  InputMerger input_merger_;
  std::map<NodeId, Prober> probers_;
  std::uint32_t epoch_ = 0;
  MonotonicTime next_tick_time_;
  NodeMask blocked_nodes_ = 0;
  Duration send_delay_{};
  std::map<MemberId, DelayLine> delay_lines_;  // Of members in the view.
  MonotonicTime delay_deadline_ = kNever;
  Acceptor acceptor_;  // Destroyed first, so that a peer's first probe finds the port closed.
};

}  // namespace interlock::transport
