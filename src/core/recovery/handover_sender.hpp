// Moves the resources that this node masters outside its shards to their directory nodes.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "protocol/byte_window.hpp"
#include "recovery/serving_roles.hpp"

namespace interlock {

// A *round* seals a batch of resources, so that requests by name wait, and suspends their locks.
// Once every owner has replied, it transfers each resource that no operation has changed meanwhile.
// The others stay sealed for another round. A round lasts as long as a request to the slowest
// owner. If that is long, further rounds begin meanwhile, at a limited rate and within a
// ByteWindow of each link. Rounds share no resource, and one call of run_timers() ends at most one.
//
// A round has either only resources with a lock of a slow demoted member, or none.
//
// A resource moves in one step, so one with too many locks is *oversized*, and stays. If this node
// then retires, the directory node takes the resource over, which works in slices. The exception is
// a retiring node's resource with a valid value block.
//
// Invariants:
//   1. A resource is transferred only while no message about its locks is in flight.
//   2. Each suspended lock gets a RebindMessage or a ResumeMessage, unless one of its two masters
//      ends. A ResumeMessage precedes this node's next flush marker.
//   3. A resource outside this node's shards is registered, or its shard is in held_shards_.
class HandoverSender {
 public:
  // `handle_unsealing` is called after resources have been unsealed or transferred.
  HandoverSender(NodeContext& context, ServingRoles& serving,
                 std::function<void()> handle_unsealing)
      : context_(context), serving_(serving), handle_unsealing_(std::move(handle_unsealing)) {}

  // These two precede and follow ServingRoles::install_view().
  void end_epoch();
  void begin_epoch(const View& previous_view);
  // Tells the directory nodes of `shards` in which of them this node is a predecessor.
  void announce_shards(const ShardSet& shards) const { send_shards(held_shards_ & shards, false); }
  // Every registration of the epoch has arrived.
  void allow_rounds();

  // Takes only messages of the current epoch. Throws ProtocolError.
  void handle_message(MemberId sender, const SuspendReply& reply);
  MonotonicTime get_next_deadline() const;
  void run_timers();

  // Whether this node is retiring and masters only oversized resources, and the directory nodes
  // know that.
  bool is_retired() const { return phase_ == Phase::retired; }
  bool is_scanning_all() const { return phase_ == Phase::scanning_all; }
  // Rises with each slice of a scan that is not a retry, and with each transfer.
  std::uint64_t get_progress() const { return progress_; }

 private:
  enum class Phase : std::uint8_t {
    suspended,           // Until allow_rounds().
    scanning_all,        // While a held shard may have resources that are not marked as displaced.
    scanning_displaced,  // Repeated for as long as one has had to stay.
    confirming,          // An empty round shows that every transfer has arrived.
    retired,
    idle,
  };

  struct SealedResource {
    PoolIndex index = 0;
    NodeId destination = 0;
  };
  using Link = std::pair<NodeId, MemberId>;  // A destination and an owner.
  struct SuspendedLock {
    std::uint32_t position = 0;  // Of its resource in sealed_resources_.
    Link link;
    BoundLock lock;
  };
  using ByteCounts = std::array<std::size_t, kMaxNodeCount>;  // Estimated, by receiver.
  struct Round {
    RoundNumber number;
    MonotonicTime start_time;
    MonotonicTime deadline;
    std::vector<SealedResource> resources;
    std::vector<SuspendedLock> locks;
    std::vector<Link> destination_links;
    ByteCounts byte_counts{};
    std::array<ByteWindow::Mark, kMaxNodeCount> marks{};
    // Those with unanswered SuspendMessages of this round, and for each their number.
    NodeMask awaited_nodes = 0;
    std::array<std::uint32_t, kMaxNodeCount> unanswered_counts{};

    MonotonicTime get_end_time() const { return awaited_nodes == 0 ? start_time : deadline; }
  };
  // What one call of select_resources() has found.
  struct Selection {
    std::vector<SealedResource> sealed_resources;
    std::uint32_t lock_count = 0;
    std::uint32_t visited_lock_count = 0;  // Also of the resources that stay.
    // These two include erased and kept resources.
    std::uint32_t resource_count = 0;
    NodeMask destinations = 0;
    ByteCounts name_sizes{};      // Of sealed_resources, by destination.
    bool has_slow_owner = false;  // Applies to each of sealed_resources.
  };
  enum class Outcome : std::uint8_t { transferred, repeated, kept };

  bool is_retiring() const {
    return (context_.view.retiring_nodes & get_node_bit(context_.get_local_node())) != 0;
  }
  NodeId get_destination(PoolIndex resource) const {
    return shard_map_.get_directory_node(resources_.get_name(resource));
  }
  void send_shards(const ShardSet& shards, bool is_finished) const;
  bool can_overlap_rounds() const {
    return context_.view.protocol_version >= RoundNumber::kAddedInVersion;
  }
  bool is_scan_finished() const {
    return phase_ == Phase::scanning_displaced && !displaced_cursor_ &&
           postponed_resources_.empty();
  }
  bool has_room_for_round() const;
  MonotonicTime get_next_selection_time() const;
  Selection select_resources();
  void select_resource(PoolIndex resource, Selection& selection);
  void seal_resource(SealedResource resource, std::uint32_t lock_count, Selection& selection);
  Duration get_round_interval(const Selection& selection) const;
  void keep_resource(PoolIndex resource, NodeId destination);
  void register_resource(PoolIndex resource, NodeId destination);
  void finish_scan();
  void begin_round(std::vector<SealedResource> resources);
  void send_suspension(Link link, const SuspendMessage& message);
  // Unless every owner has replied and the epoch lasts, every resource stays.
  void finish_round(const Round& round);
  void transfer_resources(NodeId destination, const std::vector<PoolIndex>& resources);
  void resume_locks(const Round& round, const std::vector<Outcome>& outcomes);

  NodeContext& context_;
  ServingRoles& serving_;
  Master& master_ = serving_.master;
  ResourceTable& resources_ = master_.get_resources();
  const ShardMap& shard_map_ = serving_.directory.get_shard_map();
  std::function<void()> handle_unsealing_;

  Phase phase_ = Phase::suspended;
  ShardSet owned_shards_;
  ShardSet held_shards_;  // This node is a predecessor in these.
  ScanCursor resource_cursor_;
  ScanCursor displaced_cursor_;
  std::vector<PoolIndex> postponed_resources_;  // For the next selection. They are not sealed.
  bool has_kept_resource_ = false;              // In the current scan of the displaced resources.
  std::uint32_t oversized_count_ = 0;           // In the same scan. These do not count as kept.
  MonotonicTime retry_time_;
  std::uint64_t progress_ = 0;

  std::deque<Round> rounds_;
  std::uint32_t last_round_number_ = 0;
  std::size_t suspended_lock_count_ = 0;           // Of rounds_.
  ByteCounts byte_counts_{};                       // Of rounds_.
  std::array<ByteWindow, kMaxNodeCount> windows_;  // These limit byte_counts_.
  MonotonicTime overlap_time_;                     // From then on, a round may begin beside others.
  Duration round_trip_{};                          // Of the latest round, or of a late reply since.
  // Those with unanswered SuspendMessages, and for each their number and the latest one's time.
  NodeMask awaited_nodes_ = 0;
  std::array<std::uint32_t, kMaxNodeCount> unanswered_counts_{};
  std::array<MonotonicTime, kMaxNodeCount> send_times_{};
  NodeMask late_nodes_ = 0;  // Those of awaited_nodes_ that have missed a round's deadline.
  NodeMask slow_nodes_ = 0;  // Those that have needed over kMinRoundTimeout for their latest round.
};

}  // namespace interlock
