// Requests that take their locks in a fixed order, as those of acquire_all() do.
#pragma once

#include <deque>

#include "requester/lock_table.hpp"

namespace interlock {

// A request with a pending predecessor is *suspended*: it stays in RequestState::created, and its
// lock has at most a reservation, which any conflicting request recalls. So a sequence waits for a
// name only while it holds no later one, and sequences in one order of names form no cycle.
//
// A persistent grant resumes the successor before its delivery, and can still become void. Such a
// request must not wait again: it is on no cycle, and fails as retryable if its new master queues
// it.
//
// Each request knows only its successor. Bookkeeping only: Requester dispatches the successors.
class RequestSequences {
 public:
  struct DueRequest {
    LockId lock = LockId::none;
    bool is_predecessor_granted = false;  // Otherwise the request is cancelled.
  };

  // The successor of `request`, if it has one, becomes due.
  void record_outcome(RequestRecord& request, bool is_granted) {
    if (request.successor != LockId::none) [[unlikely]] {
      request.has_resumed_successor = is_granted;
      add_due_request({std::exchange(request.successor, LockId::none), is_granted});
    }
  }
  void add_due_request(DueRequest request) { due_requests_.push_back(request); }

  bool has_due_request() const { return !due_requests_.empty(); }
  DueRequest take_due_request() {
    const DueRequest request = due_requests_.front();
    due_requests_.pop_front();
    return request;
  }

 private:
  std::deque<DueRequest> due_requests_;
};

}  // namespace interlock
