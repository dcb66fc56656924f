// CompletionQueue: the asynchronous API.
#include <fcntl.h>

#include "runtime/handle_access.hpp"

namespace interlock {
namespace {

using detail::EngineHost;
using detail::EventQueue;
using detail::HandleAccess;
using detail::Runtime;

// Calls operation(engine, target), unless `queue` has reached its backlog limit.
template <typename Operation>
auto submit_operation(Runtime& runtime, const EventQueue& queue, void* context,
                      const RequestOptions& options, Operation&& operation) {
  return runtime.call_engine(
      [&](Engine& engine) -> std::invoke_result_t<Operation&, Engine&, EventTarget> {
        if (queue.get_backlog() >= kMaxQueueBacklog) [[unlikely]] {
          return Status(StatusCode::retryable,
                        fmt::format("{} events wait in the queue; poll it", queue.get_backlog()));
        }
        return operation(engine, EventTarget{context, queue.get_id()});
      },
      options);
}

// Completes `request` with `transaction` and its targets, and calls operation(engine, request).
template <typename Operation>
std::invoke_result_t<Operation&, Engine&, LockRequest&> submit_request(
    Runtime& runtime, const EventQueue& queue, void* context, const Transaction* transaction,
    LockRequest request, Operation&& operation) {
  const Result<TransactionHandle> handle = HandleAccess::get_handle(runtime, transaction);
  if (!handle.is_ok()) [[unlikely]] {
    return handle.get_status();
  }
  request.transaction = *handle;
  return submit_operation(runtime, queue, context, request.options,
                          [&](Engine& engine, EventTarget target) {
                            request.target = request.notice_target = target;
                            return std::invoke(operation, engine, request);
                          });
}

Status submit_disk_operation(Runtime& runtime, const EventQueue& queue, void* context,
                             const detail::DiskOperations::Operation& operation) {
  const Result<EventTarget> target = submit_operation(
      runtime, queue, context, {},
      [](Engine&, EventTarget checked_target) { return Result<EventTarget>(checked_target); });
  return target.is_ok() ? runtime.get_disk().submit(operation, *target) : target.get_status();
}

}  // namespace

CompletionQueue::CompletionQueue(std::shared_ptr<Runtime> runtime, EventQueue& queue)
    : runtime_(std::move(runtime)), queue_(&queue) {}

CompletionQueue::CompletionQueue(CompletionQueue&&) noexcept = default;

CompletionQueue& CompletionQueue::operator=(CompletionQueue&& other) noexcept {
  CompletionQueue replaced(std::move(other));
  std::swap(runtime_, replaced.runtime_);
  std::swap(queue_, replaced.queue_);
  return *this;
}

CompletionQueue::~CompletionQueue() {
  if (runtime_) {
    runtime_->get_disk().wait_for_queue(queue_->get_id());
    static_cast<void>(runtime_->call_engine([this](Engine& engine) {
      engine.set_queue_congested(queue_->get_id(), false);
      return Status();
    }));
    const EngineHost::Guard guard(runtime_->get_host());
    runtime_->get_host().get_router().remove_queue(*queue_);
  }
}

Result<LockId> CompletionQueue::request_lock(Transaction* transaction, std::string_view name,
                                             Mode mode, const RequestOptions& options,
                                             void* context) {
  return submit_request(*runtime_, *queue_, context, transaction,
                        {.name = name, .mode = mode, .options = options}, &Engine::request_lock);
}

Status CompletionQueue::request_locks(Transaction* transaction,
                                      std::span<const LockSpecification> specifications,
                                      std::span<LockId> locks, const RequestOptions& options,
                                      void* context) {
  return submit_request(*runtime_, *queue_, context, transaction, {.options = options},
                        [&](Engine& engine, const LockRequest& request) {
                          return detail::request_all_locks(engine, request, specifications, locks);
                        });
}

Status CompletionQueue::request_conversion(LockId lock, Mode mode, const RequestOptions& options,
                                           void* context) {
  return submit_operation(*runtime_, *queue_, context, options,
                          [&](Engine& engine, EventTarget target) {
                            return engine.request_conversion(lock, mode, options, target);
                          });
}

Result<HoldResult> CompletionQueue::request_at_least(Transaction& transaction,
                                                     std::string_view name, Mode mode,
                                                     const RequestOptions& options, void* context) {
  return submit_request(*runtime_, *queue_, context, &transaction,
                        {.name = name, .mode = mode, .options = options},
                        &Engine::request_at_least);
}

Result<LockId> CompletionQueue::adopt_lock(Transaction* transaction, std::string_view name,
                                           Mode mode, void* context) {
  return submit_request(*runtime_, *queue_, context, transaction,
                        {.name = name, .mode = mode, .is_adoption = true}, &Engine::request_lock);
}

Status CompletionQueue::release(LockId lock, const ReleaseOptions& options, void* context) {
  return runtime_->call_engine([&](Engine& engine) {
    return engine.release_lock(lock, options, {context, queue_->get_id()});
  });
}

Status CompletionQueue::end_transaction(Transaction& transaction, const ReleaseOptions& options,
                                        void* context) {
  const Result<TransactionHandle> handle = HandleAccess::get_handle(*runtime_, &transaction);
  if (!handle.is_ok()) {
    return handle.get_status();
  }
  transaction.runtime_.reset();
  return runtime_->call_engine([&](Engine& engine) {
    return engine.end_transaction(*handle, options, {context, queue_->get_id()});
  });
}

Status CompletionQueue::locate(std::string_view name, void* context) {
  return submit_operation(*runtime_, *queue_, context, {}, [&](Engine& engine, EventTarget target) {
    return engine.locate(name, target);
  });
}

Status CompletionQueue::read_disk(std::uint64_t offset, std::span<std::byte> buffer,
                                  void* context) {
  return submit_disk_operation(*runtime_, *queue_, context, detail::make_disk_read(offset, buffer));
}

Status CompletionQueue::write_disk(std::uint64_t offset, std::span<const std::byte> bytes,
                                   bool is_durable, void* context) {
  return submit_disk_operation(*runtime_, *queue_, context,
                               detail::make_disk_write(offset, bytes, is_durable));
}

Status CompletionQueue::flush_disk(void* context) {
  return submit_disk_operation(*runtime_, *queue_, context, detail::make_disk_flush());
}

Status CompletionQueue::subscribe_membership(void* context) {
  return submit_operation(*runtime_, *queue_, context, {}, [&](Engine&, EventTarget target) {
    return runtime_->get_host().get_router().subscribe_membership(target);
  });
}

std::size_t CompletionQueue::poll(std::span<Event> events, std::chrono::nanoseconds timeout) {
  return runtime_->get_loop().poll_queue(*queue_, events, timeout);
}

std::size_t CompletionQueue::take_events(std::span<Event> events) {
  return runtime_->get_loop().take_local_events(*queue_, events);
}

void CompletionQueue::wake() {
  const EngineHost::Guard guard(runtime_->get_host());
  queue_->interrupt(runtime_->get_host().get_router().get_wake_list());
}

int CompletionQueue::get_file_descriptor() {
  const EngineHost::Guard guard(runtime_->get_host());
  return queue_->export_descriptor(runtime_->get_host().get_router().get_wake_list());
}

Status CompletionQueue::watch_descriptor(int descriptor) {
  if (descriptor != -1 && fcntl(descriptor, F_GETFD) < 0) {
    return {StatusCode::invalid_argument, fmt::format("descriptor={} is not open", descriptor)};
  }
  const EngineHost::Guard guard(runtime_->get_host());
  queue_->set_watched_descriptor(descriptor);
  return {};
}

}  // namespace interlock
