// Keeps the position of a request that arrived in a later epoch than its own, until it is resent.
#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "protocol/codec.hpp"
#include "protocol/lock_messages.hpp"

namespace interlock {

// A dropped request leaves a placeholder in the queue of its name. Later conflicting requests for
// that name are held behind it. A placeholder ends with the resent request, once its origin has
// resent all its requests, or with the origin's departure. Not thread-safe.
class DroppedRequestQueue {
 public:
  using Payloads = std::vector<std::string>;  // Encoded AcquireMessages, in their order.

  bool is_empty() const { return queues_.empty(); }

  void add_placeholder(const AcquireMessage& message, std::uint64_t name_hash) {
    const LockReference lock{message.route.origin, message.lock};
    if ((finished_nodes_ & get_node_bit(get_node(lock.owner))) == 0 &&
        message.request.mode != Mode::NL &&
        !message.request.has_flag(kNoWait | kDelegation | kReservation) &&
        !placeholders_.contains({lock, name_hash})) {
      placeholders_[{lock, name_hash}] = queues_[name_hash].add_entry(message, {});
    }
  }

  // Returns false if `message` may be routed now. Appends the requests that follow it to `ready`,
  // which may include `message` itself.
  bool try_hold_request(const AcquireMessage& message, std::uint64_t name_hash, Payloads& ready) {
    const auto queue = queues_.find(name_hash);
    if (queue == queues_.end() || message.request.has_flag(kAdoption)) {
      return false;
    }
    const bool has_conflict = (queue->second.modes & get_conflict_mask(message.request.mode)) != 0;
    if (const auto placeholder =
            placeholders_.find({{message.route.origin, message.lock}, name_hash});
        placeholder != placeholders_.end()) {
      end_placeholder(placeholder, has_conflict ? encode(message) : std::string(), ready);
    } else if (has_conflict) {
      queue->second.add_entry(message, encode(message));
    }
    return has_conflict;
  }

  // `origin` resends nothing more in this epoch. Returns the requests that are no longer held.
  Payloads finish_origin(MemberId origin) {
    finished_nodes_ |= get_node_bit(get_node(origin));
    Payloads ready;
    auto placeholder = placeholders_.lower_bound({{origin}, 0});
    while (placeholder != placeholders_.end() && placeholder->first.first.owner == origin) {
      end_placeholder(placeholder++, {}, ready);
    }
    return ready;
  }

  // Calls drop(message) for each held request, which becomes a placeholder. Keeps only the
  // placeholders whose origin `is_member`.
  template <typename Predicate, typename Drop>
  void begin_epoch(Predicate&& is_member, Drop&& drop) {
    finished_nodes_ = 0;
    placeholders_.clear();
    for (const auto& [name_hash, queue] : std::exchange(queues_, {})) {
      for (const Entry& entry : queue.entries) {
        AcquireMessage message{{.origin = entry.lock.owner}, entry.lock.lock, {.mode = entry.mode}};
        if (!entry.payload.empty()) {
          message = decode<AcquireMessage>(entry.payload);
          drop(message);
        }
        if (is_member(message.route.origin)) {
          add_placeholder(message, name_hash);
        }
      }
    }
  }

 private:
  struct Entry {
    LockReference lock;
    Mode mode = Mode::NL;
    std::string payload;  // Empty for a placeholder.
  };
  struct Queue {
    std::list<Entry>::iterator add_entry(const AcquireMessage& message, std::string payload) {
      modes |= get_mode_bit(message.request.mode);
      return entries.insert(
          entries.end(),
          {{message.route.origin, message.lock}, message.request.mode, std::move(payload)});
    }

    std::list<Entry> entries;  // The first is a placeholder.
    ModeMask modes = 0;        // Of all entries so far.
  };
  // By lock and name hash.
  using Placeholders =
      std::map<std::pair<LockReference, std::uint64_t>, std::list<Entry>::iterator>;

  // An empty `payload` erases the entry.
  void end_placeholder(Placeholders::iterator placeholder, std::string payload, Payloads& ready) {
    const auto queue = queues_.find(placeholder->first.second);
    std::list<Entry>& entries = queue->second.entries;
    if (payload.empty()) {
      entries.erase(placeholder->second);
    } else {
      placeholder->second->payload = std::move(payload);
    }
    placeholders_.erase(placeholder);
    for (; !entries.empty() && !entries.front().payload.empty(); entries.pop_front()) {
      ready.push_back(std::move(entries.front().payload));
    }
    if (entries.empty()) {
      queues_.erase(queue);
    }
  }

  std::map<std::uint64_t, Queue> queues_;  // By name hash.
  Placeholders placeholders_;
  NodeMask finished_nodes_ = 0;
};

}  // namespace interlock
