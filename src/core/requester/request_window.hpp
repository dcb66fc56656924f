// Keeps the backlog of an overloaded cluster on the requesters, and out of the connections.
#pragma once

#include <algorithm>
#include <array>
#include <deque>

#include "protocol/node_context.hpp"

namespace interlock {

// Releases, conversions and deadlock detection share each connection with new requests, so their
// delay is that of the requests in flight. New transactions therefore wait here, per destination,
// while `size` requests are unanswered. A slow link holds requests that wait in no queue, so there
// the window grows with the shortest round trip. See journal/overload.md.
class RequestWindow {
 public:
  // New transactions are refused once the backlog is this old.
  static constexpr Duration kMaxBacklogAge = std::chrono::milliseconds(200);
  static constexpr Duration kMaxFailoverBacklogAge = std::chrono::seconds(2);

  // A window has `size` requests for each kRoundTripUnit of that round trip, up to kMaxScale times.
  static constexpr Duration kRoundTripUnit = std::chrono::microseconds(500);
  static constexpr std::int64_t kMaxScale = 8;

  RequestWindow(NodeContext& context, std::uint32_t size) : context_(context), size_(size) {}

  // Returns the request's number, for record_answer().
  std::uint64_t record_sent(NodeId node) {
    Destination& destination = destinations_[node];
    ++destination.last_sent_number;
    if (destination.sent_unanswered_count++ == 0) {
      destination.timed_number = destination.last_sent_number;
      destination.timed_send_time = context_.now;
    }
    return destination.last_sent_number;
  }
  // `number` is 0 if the request has ended meanwhile.
  void record_answer(NodeId node, std::uint64_t number) {
    Destination& destination = destinations_[node];
    --destination.sent_unanswered_count;
    destination.last_answered_number = std::max(destination.last_answered_number, number);
    if (number == destination.timed_number) {
      destination.record_round_trip(context_.now - destination.timed_send_time);
    }
    if (context_.now - destination.last_answer_time > kMaxBacklogAge) {
      destination.responsive_since = context_.now;
    }
    destination.last_answer_time = context_.now;
  }
  // Requests of earlier epochs are no longer in flight.
  void install_view() {
    for (Destination& destination : destinations_) {
      destination.sent_unanswered_count = 0;
    }
  }

  std::uint32_t get_unanswered_count(NodeId node) const {
    return destinations_[node].sent_unanswered_count +
           (has_backlog(node) ? destinations_[node].backlog.size() : 0);
  }
  bool must_wait(NodeId node) const { return !has_capacity(node) || has_backlog(node); }
  // Only time in which `node` answered ages the backlog. Silence is a failure or a pause, and its
  // requests wait.
  bool is_overloaded(NodeId node) const {
    const Destination& destination = destinations_[node];
    return has_backlog(node) &&
           destination.last_answer_time -
                   std::max(destination.backlog.front().time, destination.responsive_since) >
               (context_.is_failing_over() ? kMaxFailoverBacklogAge : kMaxBacklogAge);
  }

  // `name_hash` and `number` identify the request in the UnsentRequestIndex.
  void add_to_backlog(NodeId node, std::uint64_t name_hash, std::uint64_t number) {
    destinations_[node].backlog.push_back({context_.now, name_hash, number});
    backlogged_nodes_ |= get_node_bit(node);
  }

  bool can_admit() const {
    bool has_any_capacity = false;
    visit_nodes(backlogged_nodes_, [&](NodeId node) { has_any_capacity |= has_capacity(node); });
    return has_any_capacity;
  }

  // Calls admit(name_hash, number) for the oldest entries of each backlog with window capacity.
  template <typename Admit>
  void admit_backlogs(Admit&& admit) {
    visit_nodes(backlogged_nodes_, [&](NodeId node) {
      Destination& destination = destinations_[node];
      for (std::uint32_t count = 0;
           count < context_.slice_size && !destination.backlog.empty() && has_capacity(node);
           ++count) {
        admit(destination.backlog.front().name_hash, destination.backlog.front().number);
        destination.backlog.pop_front();
      }
      if (destination.backlog.empty()) {
        backlogged_nodes_ &= ~get_node_bit(node);
      }
    });
  }

 private:
  struct BacklogEntry {
    MonotonicTime time;
    std::uint64_t name_hash = 0;
    std::uint64_t number = 0;
  };
  struct Destination {
    void record_round_trip(Duration round_trip) {
      min_round_trip = std::min(min_round_trip, round_trip);
      scale = std::clamp<std::int64_t>(min_round_trip / kRoundTripUnit, 1, kMaxScale);
    }

    std::uint32_t scale = 1;
    std::uint32_t sent_unanswered_count = 0;
    std::uint64_t last_sent_number = 0;
    std::uint64_t last_answered_number = 0;
    MonotonicTime last_answer_time;
    MonotonicTime responsive_since;
    // Of the latest request that was sent into an empty window.
    std::uint64_t timed_number = 0;
    MonotonicTime timed_send_time;
    Duration min_round_trip = Duration::max();
    std::deque<BacklogEntry> backlog;
  };

  // A request older than an answered one has left the connection. It may have been forwarded to a
  // silent master, and must not hold back requests for other resources.
  bool has_capacity(NodeId node) const {
    const Destination& destination = destinations_[node];
    const std::uint32_t size = size_ * destination.scale;
    return destination.sent_unanswered_count < size ||
           destination.last_sent_number - destination.last_answered_number < size;
  }
  bool has_backlog(NodeId node) const { return (backlogged_nodes_ & get_node_bit(node)) != 0; }

  NodeContext& context_;
  std::uint32_t size_;
  std::array<Destination, kMaxNodeCount> destinations_;
  NodeMask backlogged_nodes_ = 0;
};

}  // namespace interlock
