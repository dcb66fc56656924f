// Node and SubmissionBatch, and the internal hooks on a Node.
#include "runtime/blocking_call.hpp"
#include "runtime/fault_injection.hpp"
#include "runtime/handle_access.hpp"

namespace interlock {

using detail::BlockingCall;
using detail::EngineHost;
using detail::HandleAccess;
using detail::Runtime;

SubmissionBatch::SubmissionBatch(std::shared_ptr<Runtime> runtime)
    : runtime_(std::move(runtime)),
      outer_runtime_(std::exchange(detail::batched_runtime, runtime_.get())) {
  // The calls of the batch share this clock read.
  const EngineHost::Guard guard(runtime_->get_host());
  runtime_->get_host().set_time(detail::read_clock());
}

SubmissionBatch::~SubmissionBatch() {
  detail::batched_runtime = outer_runtime_;
  if (outer_runtime_ != runtime_.get()) {
    runtime_->get_driver().flush();
  }
}

Result<Node> Node::open(const std::filesystem::path& config_path, NodeId id,
                        const NodeOptions& options) {
  Result<std::shared_ptr<Runtime>> runtime = Runtime::open(config_path, id, options);
  if (!runtime.is_ok()) {
    return runtime.get_status();
  }
  return Node(*std::move(runtime));
}

Node::Node(std::shared_ptr<Runtime> runtime) : runtime_(std::move(runtime)) {}

Node::Node(Node&&) noexcept = default;

Node& Node::operator=(Node&& other) noexcept {
  Node replaced(std::move(other));
  std::swap(runtime_, replaced.runtime_);
  return *this;
}

Node::~Node() {
  if (runtime_) {
    static_cast<void>(leave());
  }
}

Result<CompletionQueue> Node::create_queue() {
  return runtime_->call_engine([this](Engine&) -> Result<CompletionQueue> {
    try {
      return CompletionQueue(runtime_, runtime_->get_host().get_router().add_completion_queue());
    } catch (const std::system_error& error) {
      return Status(StatusCode::io_error, error.what());
    }
  });
}

SubmissionBatch Node::begin_batch() { return SubmissionBatch(runtime_); }

Result<Transaction> Node::begin_transaction(const TransactionOptions& options) {
  return start_transaction(std::nullopt, options);
}

Result<Transaction> Node::join_transaction(TransactionId id, const TransactionOptions& options) {
  return start_transaction(id, options);
}

Result<Transaction> Node::start_transaction(std::optional<TransactionId> joined_id,
                                            const TransactionOptions& options) {
  const Result<EventTarget> notice_target =
      HandleAccess::get_target(*runtime_, options.notice_queue, options.notice_context);
  if (!notice_target.is_ok()) {
    return notice_target.get_status();
  }
  const Result<StartedTransaction> started = runtime_->call_engine([&](Engine& engine) {
    return engine.begin_transaction(
        {joined_id, options.label, options.victim_cost, *notice_target});
  });
  if (!started.is_ok()) {
    return started.get_status();
  }
  Transaction transaction;
  transaction.runtime_ = runtime_;
  transaction.handle_ = static_cast<std::uint64_t>(started->handle);
  transaction.id_ = started->id;
  transaction.notice_queue_ = notice_target->queue;
  transaction.notice_context_ = notice_target->context;
  return transaction;
}

Result<Lock> Node::acquire(std::string_view name, Mode mode, const RequestOptions& options,
                           CompletionQueue* notice_queue, void* notice_context) {
  const Result<EventTarget> notice_target =
      HandleAccess::get_target(*runtime_, notice_queue, notice_context);
  if (!notice_target.is_ok()) {
    return notice_target.get_status();
  }
  const Result<LockId> id = BlockingCall(*runtime_).run_on_engine(
      [&](Engine& engine, EventTarget target) {
        return engine.request_lock(
            {TransactionHandle::none, name, mode, options, target, *notice_target});
      },
      options);
  if (!id.is_ok()) {
    return id.get_status();
  }
  Lock lock;
  lock.runtime_ = runtime_;
  lock.id_ = *id;
  return lock;
}

Status Node::convert(LockId lock, Mode mode, const RequestOptions& options) {
  return BlockingCall(*runtime_).run_on_engine(
      [&](Engine& engine, EventTarget target) {
        return engine.request_conversion(lock, mode, options, target);
      },
      options);
}

Status Node::release(LockId lock, const ReleaseOptions& options) {
  return detail::release_lock(*runtime_, lock, options);
}

Status Node::prefetch_lock(std::string_view name, Mode mode) {
  return runtime_->call_engine([&](Engine& engine) { return engine.prefetch_lock(name, mode); });
}

Status Node::prefetch_release(LockId lock) {
  return runtime_->call_engine([&](Engine& engine) { return engine.prefetch_release(lock); });
}

Result<bool> Node::cancel(LockId lock) {
  return runtime_->call_engine([&](Engine& engine) { return engine.cancel_request(lock); });
}

Result<ValueBlock> Node::get_value(LockId lock) {
  return runtime_->call_engine([&](Engine& engine) { return engine.get_value(lock); });
}

Status Node::set_value(LockId lock, std::string_view bytes) {
  return runtime_->call_engine([&](Engine& engine) { return engine.set_value(lock, bytes); });
}

Result<ResourceLocation> Node::locate(std::string_view name) {
  BlockingCall call(*runtime_);
  Status status = call.run_on_engine(
      [&](Engine& engine, EventTarget target) { return engine.locate(name, target); });
  if (!status.is_ok()) {
    return status;
  }
  return call.get_event().location;
}

Status Node::read_disk(std::uint64_t offset, std::span<std::byte> buffer) {
  return BlockingCall(*runtime_).run_on_disk(detail::make_disk_read(offset, buffer));
}

Status Node::write_disk(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable) {
  return BlockingCall(*runtime_).run_on_disk(detail::make_disk_write(offset, bytes, is_durable));
}

Status Node::flush_disk() { return BlockingCall(*runtime_).run_on_disk(detail::make_disk_flush()); }

std::uint64_t Node::get_disk_size() const { return runtime_->get_config().disk.size; }

Status Node::complete_recovery(Incarnation incarnation) {
  if (incarnation.node >= kMaxNodeCount || incarnation.number > kMaxEpoch) {
    return {StatusCode::invalid_argument, fmt::format("node {} incarnation {} is out of range",
                                                      incarnation.node, incarnation.number)};
  }
  return runtime_->call_engine([&](Engine& engine) {
    return engine.complete_recovery(make_member_id(incarnation.node, incarnation.number));
  });
}

bool Node::is_lease_valid() const { return runtime_->get_host().is_lease_valid(); }

NodeStatus Node::get_status() const { return runtime_->get_host().get_status(); }

Incarnation Node::get_incarnation() const {
  return interlock::get_incarnation(runtime_->get_host().get_self());
}

Membership Node::get_membership() const {
  const EngineHost::Guard guard(runtime_->get_host());
  const Engine& engine = runtime_->get_host().get_engine();
  const View& view = engine.get_membership().get_view();
  Membership membership{
      .epoch = view.epoch,
      .is_rebuilding = engine.get_rebuild_progress().phase != RebuildPhase::complete};
  visit_nodes(view.nodes, [&](NodeId node) {
    membership.members.push_back(interlock::get_incarnation(view.members[node]));
  });
  for (const Departure& departure : view.departures) {
    if (!departure.is_graceful || departure.needs_recovery) {
      membership.unrecovered.push_back(interlock::get_incarnation(departure.member));
    }
  }
  return membership;
}

Statistics Node::get_statistics() const {
  const EngineHost::Guard guard(runtime_->get_host());
  return runtime_->get_host().get_engine().get_statistics();
}

Status Node::leave() { return runtime_->leave(); }

void set_blocked_peers(Node& node, NodeMask peers) {
  HandleAccess::get_runtime(node).get_driver().set_blocked_nodes(peers);
}

}  // namespace interlock
