// One FIFO link for each ordered pair of nodes. A link never loses, duplicates or reorders the
// messages of a running sender, so a partition or a connection reset is a link that is held.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/byte_queue.hpp"
#include "protocol/frame.hpp"
#include "simulator/cluster/random.hpp"
#include "simulator/cluster/scheduler.hpp"

namespace interlock::simulator {

struct NetworkOptions {
  Duration min_delay = 20us;
  Duration max_delay = 200us;
  // The chance that a message arrives later than its predecessor in the same send.
  std::uint32_t split_percent = 0;
  // Each directed link is then up to 100 times as fast, for the whole run.
  bool has_unequal_links = false;
  // One delivery ends with the message that reaches this many bytes.
  std::size_t max_batch_size = SIZE_MAX;
};

class NetworkEndpoints {
 public:
  virtual ~NetworkEndpoints() = default;

  // While this is false, messages to `node` stay in their links.
  virtual bool can_receive(NodeId node) const = 0;
  virtual void receive_messages(MemberId sender, MemberId receiver, std::string_view bytes) = 0;
};

// Not thread-safe. The scheduler must not run after the network is destroyed.
class SimulatedNetwork {
 public:
  SimulatedNetwork(Scheduler& scheduler, Random& random, NetworkEndpoints& endpoints,
                   NodeId node_count, const NetworkOptions& options);

  // `bytes` holds whole messages.
  void send_messages(MemberId sender, MemberId receiver, std::string_view bytes);

  // A link delivers nothing by itself until each hold has been released.
  void hold_link(NodeId source, NodeId destination);
  void release_link(NodeId source, NodeId destination);
  bool is_link_held(NodeId source, NodeId destination) const;
  // Delivers the oldest message now, even on a held link. Returns false if there is none, or if
  // `destination` cannot receive.
  bool deliver_next_message(NodeId source, NodeId destination);
  // Loses all but the oldest `kept_count` messages. Valid only after the sender has stopped.
  void truncate_link(NodeId source, NodeId destination, std::size_t kept_count);
  std::size_t get_message_count(NodeId source, NodeId destination) const;
  // Adds `delay`, which may be negative to undo an earlier call, to the link's maximum delay.
  void add_link_delay(NodeId source, NodeId destination, Duration delay);
  // Limits each link, or none if `bytes_per_second` is 0. Further messages queue on their link.
  void set_bandwidth(std::int64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // The longest time for which the bandwidth has delayed a message.
  Duration get_max_queueing_delay() const { return max_queueing_delay_; }
  // can_receive(destination) became true.
  void resume_delivery(NodeId destination);

  std::uint64_t get_delivered_count(MessageType type) const { return delivered_counts_[type]; }
  std::size_t get_delivered_byte_count() const { return delivered_byte_count_; }
  // A hash of every delivery and its time.
  std::size_t get_digest() const { return digest_; }

 private:
  struct MessageHeader {
    TrueTime arrival_time;
    MemberId sender;
    MemberId receiver;
  };

  struct Message : MessageHeader {
    std::string_view bytes;

    std::size_t get_stored_size() const { return sizeof(MessageHeader) + bytes.size(); }
  };

  struct Link {
    NodeId destination = 0;
    // Each follows its MessageHeader. On the heap, a burst would stay in the resident size, which
    // engine_memory_test attributes to the engines.
    ByteQueue messages;
    std::size_t message_count = 0;
    std::uint32_t hold_count = 0;
    std::int64_t delay_divisor = 1;
    Duration extra_delay{};
    TrueTime idle_time{};  // From then on, the bandwidth delays no message.
    bool is_scheduled = false;
  };

  std::size_t get_link_index(NodeId source, NodeId destination) const {
    return source * node_count_ + destination;
  }
  static Message read_message(const Link& link, std::size_t offset = 0);
  // Returns the time until `size` more bytes have entered `link`.
  Duration reserve_bandwidth(Link& link, std::size_t size);
  bool is_deliverable(const Link& link) const;
  void schedule_delivery(Link& link);
  void deliver_messages(Link& link, std::size_t max_count, TrueTime latest_arrival_time);

  Scheduler& scheduler_;
  Random& random_;
  NetworkEndpoints& endpoints_;
  NodeId node_count_;
  NetworkOptions options_;
  std::vector<Link> links_;
  std::array<std::uint64_t, UINT8_MAX + 1> delivered_counts_{};  // By message type.
  std::size_t delivered_byte_count_ = 0;
  std::int64_t bytes_per_second_ = 0;
  Duration max_queueing_delay_{};
  std::size_t digest_ = 0;
};

}  // namespace interlock::simulator
