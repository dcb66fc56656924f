// Keeps later requests for a name behind those that this node has forwarded, and that may return.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <string>
#include <vector>

#include "protocol/handover_messages.hpp"
#include "protocol/lock_messages.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

// The *target* of a forwarded request sends it back if the resource has moved meanwhile. It does so
// before it answers a later *probe*, or else its reply reports the name as held. A request is
// *outstanding* until a reply that does not. Everything is of the current epoch.
//
// Invariant: the outstanding requests of one name have one target. Not thread-safe.
class ForwardedRequestTable {
 public:
  using Payloads = std::vector<std::string>;  // Encoded AcquireMessages, in their order.

  explicit ForwardedRequestTable(NodeContext& context) : context_(context) {}

  // False if the name has no outstanding request. Reads only a table that stays in the cache.
  bool may_have_target(std::uint64_t name_hash) const {
    return name_counts_[get_filter_index(name_hash)] != 0;
  }
  // Returns nothing unless the name has an outstanding request.
  std::optional<NodeId> find_target(std::uint64_t name_hash) const;
  bool is_outstanding(const AcquireMessage& message) const {
    return request_counts_.contains(make_key(message));
  }
  bool has_held_requests(std::uint64_t name_hash) const;

  void add_request(const AcquireMessage& message, std::uint64_t name_hash, NodeId target);
  // Needs an outstanding request of the name. Holds `message` until there is none.
  void hold_request(const AcquireMessage& message, std::uint64_t name_hash);
  // Makes the table empty after a round trip, unless more requests are forwarded.
  void send_probes();

  // This node has sent a LookupMessage that is no probe.
  void record_lookup(NodeId node) { ++targets_[node].lookup_count; }
  // Returns whether `reply` answers a probe. Appends the requests that are no longer held to
  // `ready`. Throws ProtocolError.
  bool record_reply(NodeId node, const LookupReply& reply, Payloads& ready);
  // Returns the held requests.
  Payloads end_epoch();

 private:
  // The origin, the lock and the attempt, since a lock whose reservation has failed is sent again.
  using RequestKey = std::tuple<MemberId, LockId, std::uint32_t>;

  struct Name {
    NodeId target = 0;
    std::uint32_t outstanding_count = 0;
    Payloads held_requests;
  };
  struct Request {
    std::uint64_t lookup_count = 0;  // Of its target when it was forwarded.
    std::uint64_t name_hash = 0;
    RequestKey key;
  };
  struct Target {
    std::deque<Request> requests;
    std::uint64_t lookup_count = 0;
    std::uint64_t reply_count = 0;
    std::uint64_t probe_number = 0;     // The lookup_count after the latest probe.
    std::uint32_t held_name_count = 0;  // Names with held requests.
  };

  static constexpr std::size_t kFilterSize = 1 << 11;

  static std::size_t get_filter_index(std::uint64_t name_hash) { return name_hash >> 53; }
  static RequestKey make_key(const AcquireMessage& message) {
    return {message.route.origin, message.lock, message.request.attempt};
  }
  // Does nothing while an earlier probe is unanswered.
  void send_probe(NodeId node);

  NodeContext& context_;
  boost::unordered_flat_map<std::uint64_t, Name> names_;  // By hash.
  std::array<std::uint16_t, kFilterSize> name_counts_{};  // Of names_.
  boost::unordered_flat_map<RequestKey, std::uint32_t> request_counts_;
  std::array<Target, kMaxNodeCount> targets_;
};

}  // namespace interlock
