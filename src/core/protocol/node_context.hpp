// What every role of one engine shares.
#pragma once

#include <algorithm>
#include <vector>

#include "base/time.hpp"
#include "base/work_budget.hpp"
#include "protocol/engine_event.hpp"
#include "protocol/fencing_clock.hpp"
#include "protocol/outbox.hpp"
#include "protocol/requester_observer.hpp"
#include "protocol/view.hpp"

namespace interlock {

inline constexpr std::uint32_t kMaxEventSliceSize = 64;

// The engine owns it, and keeps `self`, `now` and `lease_expiry` current.
struct NodeContext {
  const View& view;
  Outbox& outbox;
  std::vector<EngineEvent>& events;
  // Records that one slice of background work visits.
  std::uint32_t slice_size = 0;
  MemberId self = MemberId::none;
  MonotonicTime now;
  MonotonicTime lease_expiry;
  MonotonicTime view_lease_expiry = MonotonicTime::min();  // See AnswerGate, which writes it.
  MonotonicTime failover_end_time = MonotonicTime::min();
  FencingClock fencing_clock;
  Statistics statistics;
  WorkBudget work_budget{slice_size};
  RequesterObserver* observer = &default_requester_observer;
  mutable std::vector<Event> page_events;  // An output, like `events`.

  NodeId get_local_node() const { return get_node(self); }
  // Notices in one slice. Each makes an application run, so it costs many record visits.
  std::uint32_t get_event_slice_size() const { return std::min(slice_size, kMaxEventSliceSize); }
  // Records that one slice changes while requests go on.
  std::uint32_t get_background_slice_size() const { return (slice_size + 3) / 4; }
  bool is_lease_valid() const { return now < lease_expiry; }
  bool is_view_lease_valid() const { return now < view_lease_expiry; }
  // During a takeover or a handover, and until the backlog of its stall has had time to drain.
  bool is_failing_over() const { return now < failover_end_time; }

  // A master ID names one period in which a member serves as master: its node, and the epoch of its
  // join or promotion. It ends with the member's departure or demotion. `node` must be serving.
  MemberId get_master_id(NodeId node) const { return make_member_id(node, view.role_epochs[node]); }
  bool is_serving(MemberId master_id) const {
    const NodeId node = get_node(master_id);
    return (view.get_serving_nodes() & get_node_bit(node)) != 0 && get_master_id(node) == master_id;
  }
  // The nodes whose master ID has begun or ended since `previous_view`.
  NodeMask get_changed_masters(const View& previous_view) const {
    NodeMask nodes = view.get_serving_nodes() ^ previous_view.get_serving_nodes();
    visit_nodes(view.get_serving_nodes(), [&](NodeId node) {
      nodes |= view.role_epochs[node] != previous_view.role_epochs[node] ? get_node_bit(node) : 0;
    });
    return nodes;
  }
  bool has_shard_change(const View& previous_view) const {
    return get_changed_masters(previous_view) != 0 ||
           view.retiring_nodes != previous_view.retiring_nodes;
  }
  bool is_demoted() const { return view.is_demoted(get_local_node()); }

  // Drops the message if `member` has departed: its node's buffer may belong to a successor.
  template <typename Message>
  void send(MemberId member, const Message& message) const {
    if (view.contains(member)) {
      outbox.send(get_node(member), message);
    }
  }

  // Why the engine gives up an operation that it has accepted.
  RetryCause get_stall_cause() const {
    return is_lease_valid() ? RetryCause::recovery : RetryCause::disk_outage;
  }

  // The default of event.retry_cause is get_stall_cause().
  void emit_event(EventTarget target, Event event) const {
    if (event.status == StatusCode::retryable && event.retry_cause == RetryCause::none) {
      event.retry_cause = get_stall_cause();
    }
    if (Event* const entry = append_event(target)) {
      event.context = entry->context;
      *entry = event;
    }
  }
  // Returns an event that has only its context, or null if `target` takes none. A frequent caller
  // fills it in place, since a copy of fields that were just written stalls the processor.
  Event* append_event(EventTarget target) const {
    if (target.queue == kPageEventQueue) [[unlikely]] {
      return &page_events.emplace_back();
    }
    if (target.queue == 0) {
      return nullptr;
    }
    EngineEvent& entry = events.emplace_back();
    entry.queue = target.queue;
    entry.event.context = target.context;
    return &entry.event;
  }

  void emit_node_event(EventType type, MemberId member) const {
    events.push_back({0, {.type = type, .incarnation = get_incarnation(member)}});
  }
};

}  // namespace interlock
