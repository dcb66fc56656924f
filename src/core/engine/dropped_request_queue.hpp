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
// resent all its requests, or with the origin's departure.
//
// An origin resends its requests for a name in the order of their submission. They keep that order,
// also if their placeholders have another one, or if some have none. Not thread-safe.
class DroppedRequestQueue {
 public:
  using Payloads = std::vector<std::string>;  // Encoded AcquireMessages, in their order.

  bool is_empty() const { return queues_.empty(); }
  bool has_name(std::uint64_t name_hash) const { return queues_.contains(name_hash); }

  // Appends the hash of each name that has a held request, and possibly others.
  void append_held_hashes(std::vector<std::uint64_t>& name_hashes) const {
    for (const auto& [name_hash, queue] : queues_) {
      if (queue.entries.size() > 1) {
        name_hashes.push_back(name_hash);
      }
    }
  }

  void add_placeholder(const AcquireMessage& message, std::uint64_t name_hash) {
    const LockReference lock{message.route.origin, message.lock};
    if ((finished_nodes_ & get_node_bit(get_node(lock.owner))) == 0 &&
        message.request.mode != Mode::NL &&
        !message.request.has_flag(kNoWait | kDelegation | kReservation) &&
        !placeholders_.contains({lock, name_hash})) {
      placeholders_[{lock, name_hash}] = queues_[name_hash].add_entry(message);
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
      if (has_conflict) {
        queue->second.hold_request(placeholder->second, message);
      }
      end_placeholder(placeholder, ready);
    } else if (has_conflict) {
      queue->second.hold_request(queue->second.add_entry(message), message);
    }
    return has_conflict;
  }

  // `origin` resends nothing more in this epoch. Returns the requests that are no longer held.
  Payloads finish_origin(MemberId origin) {
    finished_nodes_ |= get_node_bit(get_node(origin));
    Payloads ready;
    auto placeholder = placeholders_.lower_bound({{origin}, 0});
    while (placeholder != placeholders_.end() && placeholder->first.first.owner == origin) {
      end_placeholder(placeholder++, ready);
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
    bool is_resent = false;
  };
  using EntryIterator = std::list<Entry>::iterator;
  struct Queue {
    EntryIterator add_entry(const AcquireMessage& message) {
      modes |= get_mode_bit(message.request.mode);
      return entries.insert(entries.end(),
                            {{message.route.origin, message.lock}, message.request.mode});
    }
    void hold_request(EntryIterator entry, const AcquireMessage& message) {
      entry->payload = encode(message);
      entry->is_resent = message.age.has_value();
      if (entry->is_resent) {
        resent_entries[entry->lock.owner].push_back(entry);
      }
    }
    // Takes the first entry, or else a request that its origin has resent before it.
    std::string take_next_payload() {
      auto entry = entries.begin();
      if (entry->is_resent) {
        std::list<EntryIterator>& origin_entries = resent_entries.at(entry->lock.owner);
        entry = origin_entries.front();
        origin_entries.pop_front();
      }
      std::string payload = std::move(entry->payload);
      entries.erase(entry);
      return payload;
    }

    std::list<Entry> entries;                                     // The first is a placeholder.
    std::map<MemberId, std::list<EntryIterator>> resent_entries;  // By origin, as they arrived.
    ModeMask modes = 0;                                           // Of all entries so far.
  };
  // By lock and name hash.
  using Placeholders = std::map<std::pair<LockReference, std::uint64_t>, EntryIterator>;

  // Erases the entry unless it now holds the request.
  void end_placeholder(Placeholders::iterator placeholder, Payloads& ready) {
    const auto queue = queues_.find(placeholder->first.second);
    std::list<Entry>& entries = queue->second.entries;
    if (placeholder->second->payload.empty()) {
      entries.erase(placeholder->second);
    }
    placeholders_.erase(placeholder);
    while (!entries.empty() && !entries.front().payload.empty()) {
      ready.push_back(queue->second.take_next_payload());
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
