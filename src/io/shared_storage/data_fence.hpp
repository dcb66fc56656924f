// Excludes a departed incarnation from both areas of the shared storage.
#pragma once

#include <functional>
#include <interlock/types.hpp>

#include "base/member_id.hpp"

namespace interlock::shared_storage {

// Thread-safe, and never blocks the caller.
//
// The guarantee is an order, and holds only for the back end that has run the fence: replicas may
// learn of a fence late, unless a later operation tells them. So every member runs each fence.
class DataFence {
 public:
  using CompletionCallback = std::function<void(Status)>;

  virtual ~DataFence() = default;

  // Requires that the arbiter has confirmed the fence of `target`. After ok, no write of `target`
  // or of an earlier incarnation of its node follows an operation that this back end starts later.
  // Idempotent, so the caller repeats it after an error. `callback` runs at most once, on any
  // thread, and never after the destructor has returned.
  virtual void fence_writer(MemberId target, CompletionCallback callback) = 0;
};

}  // namespace interlock::shared_storage
