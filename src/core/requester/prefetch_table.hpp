// This node's reservations by name, and the deadlines of all prefetched state.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/name.hpp"
#include "base/time.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

// Locks in the order of their deadlines, which are one fixed delay after their insertion.
class LockDeadlineQueue {
 public:
  explicit LockDeadlineQueue(Duration delay) : delay_(delay) {}

  // Deadlines are rounded up, so that one wake-up serves many locks.
  void push_lock(MonotonicTime now, LockId lock) {
    entries_.emplace_back(std::chrono::ceil<std::chrono::milliseconds>(now + delay_), lock);
  }
  MonotonicTime get_next_deadline() const {
    return entries_.empty() ? kNever : entries_.front().first;
  }
  // Returns LockId::none if the queue is empty.
  LockId get_front() const { return entries_.empty() ? LockId::none : entries_.front().second; }
  void pop_front() { entries_.pop_front(); }

 private:
  Duration delay_;
  std::deque<std::pair<MonotonicTime, LockId>> entries_;
};

// Bookkeeping only: the caller sends the messages. It indexes exactly the locks in the state
// Prefetch::reserved. Every operation takes amortized constant time. Not thread-safe.
class PrefetchTable {
 public:
  static constexpr std::uint32_t kMaxReservationCount = 65536;
  // How long a prefetch awaits its request or release.
  static constexpr Duration kPrefetchLifetime = std::chrono::milliseconds(100);
  // How long a lock stays recallable after it took over a reservation. A release within this time
  // needs no acknowledgement, and saves the update.
  static constexpr Duration kMinConfirmationDelay = std::chrono::milliseconds(1);
  // The update waits this much longer for other messages that it can travel with.
  static constexpr Duration kConfirmationSlack = std::chrono::milliseconds(2);

  PrefetchTable(const NodeContext& context, LockTable& table) : context_(context), table_(table) {}

  // Returns the lock of a new reservation, or 0 if one exists or the table is full.
  PoolIndex create_reservation(const HashedName& name, Mode mode) {
    if (get_reservation_count() >= kMaxReservationCount) {
      return 0;
    }
    const auto [entry, is_new] = reservations_.try_emplace(make_key(name, mode));
    if (!is_new) {
      return 0;
    }
    const PoolIndex lock = entry->second = table_.create_lock(name.bytes, {});
    table_[lock].prefetch = Prefetch::reserved;
    schedule_expiry(lock);
    return lock;
  }

  // Returns the reservation of `name` in `mode`, granted or in flight, or 0.
  PoolIndex find_reservation(const HashedName& name, Mode mode) const {
    const auto entry = reservations_.find(make_key(name, mode));
    return entry != reservations_.end() && table_[entry->second].name.get_view() == name.bytes &&
                   get_reserved_mode(entry->second) == mode
               ? entry->second
               : 0;
  }

  // The lock becomes an ordinary one. Needs its held mode or its request.
  void remove_reservation(PoolIndex lock) {
    reservations_.erase(
        make_key(HashedName(table_[lock].name.get_view()), get_reserved_mode(lock)));
    table_[lock].prefetch = Prefetch::none;
  }

  void schedule_expiry(PoolIndex lock) {
    // Most prefetches are used at once, and their records are still in the cache now.
    for (int count = 0; count < 2 && is_oldest_expiry_obsolete(); ++count) {
      expiries_.pop_front();
    }
    expiries_.push_lock(context_.now, table_.get_lock_id(lock));
  }
  void schedule_confirmation(PoolIndex lock) {
    confirmations_.push_lock(context_.now, table_.get_lock_id(lock));
  }

  MonotonicTime get_next_deadline() const {
    return std::min(expiries_.get_next_deadline(), confirmations_.get_next_deadline());
  }
  // Removes the entry of get_next_deadline(). Returns its lock, or 0 if the record is gone.
  PoolIndex take_expired() {
    return take_front(expiries_.get_next_deadline() == get_next_deadline() ? expiries_
                                                                           : confirmations_);
  }
  // The same for the oldest confirmation. Also returns 0 if none has had kMinConfirmationDelay.
  PoolIndex take_early_confirmation() {
    return confirmations_.get_next_deadline() <= context_.now + kConfirmationSlack
               ? take_front(confirmations_)
               : 0;
  }

  std::uint32_t get_reservation_count() const { return reservations_.size(); }

 private:
  static std::uint64_t make_key(const HashedName& name, Mode mode) {
    return name.hash + get_mode_index(mode);
  }
  PoolIndex take_front(LockDeadlineQueue& queue) {
    const PoolIndex lock = table_.find_record(queue.get_front());
    queue.pop_front();
    return lock;
  }
  Mode get_reserved_mode(PoolIndex lock) const {
    return table_[lock].request != 0 ? table_.get_request(lock).request.mode
                                     : table_[lock].held_mode.value_or(Mode::NL);
  }
  bool is_oldest_expiry_obsolete() const {
    const PoolIndex lock = table_.find_record(expiries_.get_front());
    return expiries_.get_front() != LockId::none &&
           (lock == 0 || table_[lock].prefetch == Prefetch::none);
  }

  const NodeContext& context_;
  LockTable& table_;
  boost::unordered_flat_map<std::uint64_t, PoolIndex> reservations_;
  LockDeadlineQueue expiries_{kPrefetchLifetime};
  LockDeadlineQueue confirmations_{kMinConfirmationDelay + kConfirmationSlack};
};

}  // namespace interlock
