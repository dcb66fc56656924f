// Delivers a node's membership events to the one queue of a lockspace that subscribes to them.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>

#include "dispatch/client_state.hpp"
#include "dispatch/port_table.hpp"
#include "posix/descriptor_passing.hpp"

namespace interlock::detail {

// Retains the events while there is no subscriber. Not thread-safe.
//
// A recovery is a write lock of the client that has polled its request, which may write until it
// ends, with or without a queue. So no other client gets that recovery earlier.
class MembershipFeed {
 public:
  explicit MembershipFeed(PortTable& ports) : ports_(ports) {}

  Status subscribe(EventTarget target) {
    // The dispatcher may run a successor's operation before it has closed a dead process.
    if (has_subscriber() && has_ended(get_subscriber())) {
      unsubscribe(*ports_.find_port(subscriber_.queue));
    }
    if (has_subscriber()) {
      return {StatusCode::invalid_argument, "a queue is already subscribed to membership events"};
    }
    subscriber_ = target;
    for (const Event& event : std::exchange(retained_events_, {})) {
      push_event(event);
    }
    repeat_subscriber_recoveries();
    return {};
  }

  // The next subscriber gets what `port` has not polled. The ring of a dead process cannot be
  // trusted, so each of its recoveries counts as polled.
  void unsubscribe(const Port& port) {
    if (subscriber_.queue != port.id) {
      return;
    }
    subscriber_ = {};
    const bool is_attached = port.owner.is_attached();
    const std::vector<Event> unread_events =
        is_attached && has_ended(port.owner) ? std::vector<Event>() : port.list_unread_events();
    if (!is_attached) {
      std::ranges::for_each(unread_events, [this](const Event& event) { push_event(event); });
      return;
    }
    for (auto& [incarnation, holder] : unfinished_recoveries_) {
      const auto is_request = [&, &failed = incarnation](const Event& event) {
        return event.type == EventType::recovery_requested && event.incarnation == failed;
      };
      if (holder && holder->port == port.id && std::ranges::any_of(unread_events, is_request)) {
        repeat_recovery(incarnation);
      }
    }
  }

  // A client closes a queue only after that queue's disk operations have ended.
  void remove_port(const Port& port) {
    unsubscribe(port);
    for (auto& [incarnation, holder] : unfinished_recoveries_) {
      if (holder && holder->port == port.id) {
        holder->port = 0;
      }
    }
    repeat_subscriber_recoveries();
  }

  // Call it once the writes and the locks of the closed client have ended.
  void remove_client(std::uint32_t client_id) { repeat_recoveries(client_id); }

  bool has_subscriber() const { return subscriber_.queue != 0; }
  // Whether a client may still act on a recovery_requested.
  bool has_delivered_recovery() const {
    return std::ranges::any_of(unfinished_recoveries_,
                               [](const auto& entry) { return entry.second.has_value(); });
  }

  // Ignores events of other types.
  void push_event(const Event& event) {
    if (event.type < EventType::member_joined || event.type > EventType::recovery_requested) {
      return;
    }
    if (event.type == EventType::recovery_requested) {
      unfinished_recoveries_[event.incarnation] =
          has_subscriber() ? std::optional(RecoveryHolder{get_subscriber().id, subscriber_.queue})
                           : std::nullopt;
    }
    if (has_subscriber()) {
      return ports_.push_event(subscriber_, event);
    }
    if (retained_events_.size() >= kMaxRetainedEventCount) {
      const auto oldest = std::ranges::find_if(retained_events_, [](const Event& other) {
        return other.type != EventType::recovery_requested;
      });
      if (oldest != retained_events_.end()) {
        retained_events_.erase(oldest);
      }
    }
    retained_events_.push_back(event);
  }

  // This node has completed the recovery, or passes it to another node.
  void record_recovery(Incarnation incarnation) {
    unfinished_recoveries_.erase(incarnation);
    std::erase_if(retained_events_, [&](const Event& event) {
      return event.type == EventType::recovery_requested && event.incarnation == incarnation;
    });
  }

 private:
  struct RecoveryHolder {
    std::uint32_t client_id = 0;
    PortId port = 0;  // The queue that got the request, until it is closed.
  };

  // Without a subscriber, older events are dropped, except recovery_requested.
  static constexpr std::size_t kMaxRetainedEventCount = 4096;

  static bool has_ended(const ClientState& client) {
    return client.is_closed || posix::wait_for_hangup(client.socket.get(), 0);
  }

  const ClientState& get_subscriber() const { return ports_.find_port(subscriber_.queue)->owner; }

  void repeat_recovery(Incarnation incarnation) {
    push_event({.type = EventType::recovery_requested, .incarnation = incarnation});
  }

  // Of the closed queues of one client.
  void repeat_recoveries(std::uint32_t client_id) {
    for (const auto& [incarnation, holder] : unfinished_recoveries_) {
      if (holder && holder->client_id == client_id && holder->port == 0) {
        repeat_recovery(incarnation);
      }
    }
  }

  // An attached process that subscribes again gets its own recoveries again.
  void repeat_subscriber_recoveries() {
    if (has_subscriber() && get_subscriber().is_attached() && !get_subscriber().is_closed) {
      repeat_recoveries(get_subscriber().id);
    }
  }

  PortTable& ports_;
  EventTarget subscriber_;
  std::deque<Event> retained_events_;
  // One without a holder is in retained_events_.
  std::map<Incarnation, std::optional<RecoveryHolder>> unfinished_recoveries_;
};

}  // namespace interlock::detail
