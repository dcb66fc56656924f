// Reads the private members of the public handles.
#pragma once

#include "runtime/operations.hpp"

namespace interlock::detail {

struct HandleAccess {
  static Runtime& get_runtime(Node& node) { return *node.runtime_; }

  // Returns TransactionHandle::none for null, and an error unless `transaction` is of `runtime`.
  static Result<TransactionHandle> get_handle(const Runtime& runtime,
                                              const Transaction* transaction) {
    if (transaction == nullptr) {
      return TransactionHandle::none;
    }
    if (transaction->runtime_.get() != &runtime) [[unlikely]] {
      return make_handle_error("transaction", transaction->runtime_.get());
    }
    return TransactionHandle{transaction->handle_};
  }

  // Returns queue 0 for null, and an error unless `queue` is of `runtime`.
  static Result<EventTarget> get_target(const Runtime& runtime, const CompletionQueue* queue,
                                        void* context) {
    if (queue == nullptr) {
      return EventTarget{};
    }
    if (queue->runtime_.get() != &runtime) [[unlikely]] {
      return make_handle_error("notice_queue", queue->runtime_.get());
    }
    return EventTarget{context, queue->queue_->get_id()};
  }
};

}  // namespace interlock::detail
