// What the transport takes from its owner.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/member_id.hpp"
#include "base/time.hpp"
#include "config/cluster_config.hpp"
#include "posix/file_descriptor.hpp"
#include "protocol/lock_policy.hpp"

namespace interlock::transport {

// The defaults suit a suspicion timeout of 1 s.
struct TransportTiming {
  // The resolution of the timers below on a busy node. On an idle one it is about twice that.
  Duration tick_interval = std::chrono::milliseconds(25);
  // The longest time between two connection attempts whose SYN is unanswered or refused.
  Duration max_retry_interval = std::chrono::milliseconds(40);
  // How long an acknowledgement waits for other traffic.
  Duration acknowledgement_delay = std::chrono::milliseconds(125);
  // Without an acknowledgement or handshake progress for this long, a new connection is tried.
  Duration stall_timeout = std::chrono::milliseconds(200);
  Duration handshake_timeout = std::chrono::seconds(5);
  // Added to acknowledgement_delay and stall_timeout while only heartbeats are unacknowledged, so
  // that the next heartbeat carries the acknowledgement.
  Duration idle_extension = std::chrono::milliseconds(175);
};

// Scales the defaults to `suspicion_timeout`.
inline TransportTiming make_transport_timing(Duration suspicion_timeout) {
  return {suspicion_timeout / 40, suspicion_timeout / 25, suspicion_timeout / 8,
          suspicion_timeout / 5,  suspicion_timeout * 5,  suspicion_timeout * 7 / 40};
}

struct TransportConfig {
  std::string cluster_id;
  std::filesystem::path key_file;
  std::vector<PresharedKey> keys;  // The current content of key_file.
  TransportTiming timing;
  std::uint32_t max_packet_rate = LockPolicy().max_packet_rate;
  // Unacknowledged bytes for one peer. Beyond this the session ends, and membership sees silence.
  std::size_t max_retained_size = std::size_t{256} << 20;
  // A peer with another value is refused, because it may use another copy of the disk image.
  std::function<std::uint64_t()> get_disk_run_id = [] { return std::uint64_t{0}; };
};

// Called from inside Poller::dispatch() and the methods of Transport, and must call neither.
class TransportListener {
 public:
  // `bytes` holds whole messages. After an error nothing more arrives from `sender`.
  virtual Status receive_messages(MemberId sender, std::string_view bytes) = 0;
  // `sender` is in the middle of a segment, and its link has made progress.
  virtual void handle_partial_input(MemberId /*sender*/) {}
  // Repeated for as long as the port of the member `peer` refuses connections.
  virtual void handle_connection_refused(MemberId peer) = 0;
  // One attempt that Transport::start_probe() began has ended.
  virtual void handle_probe_result(MemberId /*member*/, bool /*is_reachable*/) {}
  // The first unread byte of `socket` is kOperatorPreamble. The default closes it.
  virtual void adopt_operator_connection(posix::FileDescriptor /*socket*/) {}

 protected:
  ~TransportListener() = default;
};

}  // namespace interlock::transport
