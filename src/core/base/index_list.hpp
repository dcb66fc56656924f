// A doubly linked list of pool records.
#pragma once

#include "base/pool.hpp"

namespace interlock {

struct ListLinks {
  PoolIndex previous = 0;
  PoolIndex next = 0;
};

// Links records through their member `ListLinks links`. The list is circular and its head takes 4
// bytes, against 16 for a pointer-based list; each resource has six. Every operation is O(1).
template <typename Record>
class IndexList {
 public:
  IndexList() = default;
  // `front` is the result of get_front() for an existing list.
  explicit IndexList(PoolIndex front) : front_(front) {}

  bool is_empty() const { return front_ == 0; }
  // These return 0 where there is no such record.
  PoolIndex get_front() const { return front_; }
  PoolIndex get_back(const Pool<Record>& pool) const {
    return is_empty() ? 0 : pool[front_].links.previous;
  }
  PoolIndex get_next(const Pool<Record>& pool, PoolIndex index) const {
    const PoolIndex next = pool[index].links.next;
    return next == front_ ? 0 : next;
  }

  // These two also take what converts to a PoolIndex.
  void push_back(Pool<Record>& pool, PoolIndex index) {
    push_back(pool, ResolvedIndex<Record>(index));
  }
  void erase(Pool<Record>& pool, PoolIndex index) { erase(pool, ResolvedIndex<Record>(index)); }

  void push_back(Pool<Record>& pool, ResolvedIndex<Record> index) {
    if (is_empty()) {
      pool[index].links = {index, index};
      front_ = index;
      return;
    }
    const PoolIndex back = std::exchange(pool[front_].links.previous, index);
    pool[index].links = {back, front_};
    pool[back].links.next = index;
  }

  static void insert_after(Pool<Record>& pool, PoolIndex previous, PoolIndex index) {
    const PoolIndex next = std::exchange(pool[previous].links.next, index);
    pool[next].links.previous = index;
    pool[index].links = {previous, next};
  }

  // Moves all records of `other` to the back.
  void append_list(Pool<Record>& pool, IndexList& other) {
    const PoolIndex front = std::exchange(other.front_, 0);
    if (is_empty() || front == 0) {
      front_ |= front;
      return;
    }
    std::swap(pool[front_].links.previous, pool[front].links.previous);
    pool[pool[front].links.previous].links.next = front;
    pool[pool[front_].links.previous].links.next = front_;
  }

  void push_front(Pool<Record>& pool, ResolvedIndex<Record> index) {
    push_back(pool, index);
    front_ = index;
  }

  void erase(Pool<Record>& pool, ResolvedIndex<Record> index) {
    const ListLinks links = pool[index].links;
    if (links.next == index) {
      front_ = 0;
      return;
    }
    pool[links.previous].links.next = links.next;
    pool[links.next].links.previous = links.previous;
    if (front_ == index) {
      front_ = links.next;
    }
  }

  // Calls visit(index) from front to back. `visit` must not change the list.
  template <typename Visitor>
  void visit_all(const Pool<Record>& pool, Visitor&& visit) const {
    for (PoolIndex index = front_; index != 0; index = get_next(pool, index)) {
      visit(index);
    }
  }

 private:
  PoolIndex front_ = 0;
};

}  // namespace interlock
