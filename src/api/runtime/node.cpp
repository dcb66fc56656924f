// Node, and the internal hooks on a Node.
#include "client/attach.hpp"
#include "client/blocking_requests.hpp"
#include "client/lock_calls.hpp"
#include "client/lock_data.hpp"
#include "client/lock_queries.hpp"
#include "posix/cancellation_guard.hpp"
#include "posix/descriptor_passing.hpp"
#include "posix/standard_descriptors.hpp"
#include "protocol/validation.hpp"
#include "runtime/fault_injection.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/runtime.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock {
namespace {

using detail::Client;
using detail::ClientSession;
using detail::HandleAccess;
using detail::Operation;
using detail::OperationType;

// Returns call(session, operation) for an operation of `type` on `lock`.
template <typename Call>
std::invoke_result_t<Call, ClientSession&, Operation> call_with_lock(Client& client,
                                                                     OperationType type,
                                                                     LockId lock, Call&& call) {
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  ClientSession& session = *client.get_session();
  INTERLOCK_RETURN_IF_ERROR(detail::prepare_lock_operation(session, lock));
  return call(session, Operation{.type = type, .lock = static_cast<detail::Handle>(lock)});
}

// Returns the engine's answer, or `final_value` after the stop.
template <typename Value>
Value query_node(Client& client, OperationType type, const Value& final_value) {
  if (!client.is_stopped()) {
    if (const Result<Value> value = client.get_session()->query_engine<Value>({.type = type});
        value.is_ok()) {
      return *value;
    }
  }
  return client.get_page().stop.is_stopped() ? final_value : Value();
}

Status run_disk_call(Client& client, const detail::DiskCall& call) {
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  ClientSession& session = *client.get_session();
  const Result<detail::DiskTransfer> transfer = detail::DiskTransfer::create(client, call);
  INTERLOCK_RETURN_IF_ERROR(transfer.get_status());
  if (Status status = session.run_call(transfer->get_operation()); !status.is_ok()) {
    while (call.type == OperationType::write_disk && client.is_termination_pending()) {
      posix::wait_for_events(client.get_socket(), POLLRDHUP, detail::kConnectionCheckInterval);
    }
    return status.get_code() == StatusCode::invalid_argument ? make_owned_disk_error() : status;
  }
  transfer->finish_read();
  return {};
}

// Makes `incarnation` the argument of `operation`.
Status prepare_recovery_call(detail::Client& client, Incarnation incarnation,
                             Operation& operation) {
  if (incarnation.node >= kMaxNodeCount || incarnation.number > kMaxEpoch) {
    return {StatusCode::invalid_argument, fmt::format("node {} incarnation {} is out of range",
                                                      incarnation.node, incarnation.number)};
  }
  operation.argument =
      static_cast<std::uint64_t>(make_member_id(incarnation.node, incarnation.number));
  return client.check_running();
}

}  // namespace

Node HandleAccess::make_attached_node(std::shared_ptr<Client> client) {
  Node node;
  node.client_ = std::move(client);
  return node;
}

Result<Node> Node::open(const std::filesystem::path& config_path, NodeId id,
                        const NodeOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(posix::reserve_standard_descriptors());
  return HandleAccess::make_opened_node(detail::Runtime::open(config_path, id, options, nullptr));
}

Result<Node> open_server_node(const std::filesystem::path& config_path, NodeId id,
                              const NodeOptions& options,
                              std::shared_ptr<admin::ConnectionRegistry> connections) {
  INTERLOCK_RETURN_IF_ERROR(posix::reserve_standard_descriptors());
  return HandleAccess::make_opened_node(
      detail::Runtime::open(config_path, id, options, std::move(connections)));
}

Result<Node> HandleAccess::make_opened_node(Result<std::unique_ptr<detail::Runtime>> runtime) {
  INTERLOCK_RETURN_IF_ERROR(runtime.get_status());
  Node node;
  node.runtime_ = *std::move(runtime);
  node.client_ = node.runtime_->get_client();
  return node;
}

Result<Node> Node::attach(const std::filesystem::path& socket_path) {
  return attach(socket_path, kDefaultLockspaceName);
}

Result<Node> Node::attach(const std::filesystem::path& socket_path, std::string_view lockspace) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(posix::reserve_standard_descriptors());
  Result<std::shared_ptr<Client>> client = detail::attach_client(socket_path, lockspace);
  INTERLOCK_RETURN_IF_ERROR(client.get_status());
  return HandleAccess::make_attached_node(*std::move(client));
}

Node::Node() = default;
Node::Node(Node&&) noexcept = default;

Node& Node::operator=(Node&& other) noexcept {
  Node replaced(std::move(other));
  std::swap(client_, replaced.client_);
  std::swap(runtime_, replaced.runtime_);
  return *this;
}

Node::~Node() {
  const posix::CancellationGuard cancellation_guard;
  if (!client_) {
    return;
  }
  if (client_->is_forked_child()) {
    static_cast<void>(runtime_.release());  // Its threads do not exist here.
  }
  client_->run_cleanup([this] { return leave(); });
  runtime_.reset();
  client_->unshare_sessions();
}

Result<CompletionQueue> Node::create_queue() try {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  CompletionQueue queue;
  queue.queue_ = std::make_unique<detail::EventQueue>(client_);
  INTERLOCK_RETURN_IF_ERROR(queue.queue_->open());
  return queue;
} catch (const std::system_error& error) {
  return Status(StatusCode::io_error, error.what());
}

Result<Transaction> Node::begin_transaction(const TransactionOptions& options) {
  return start_transaction(std::nullopt, options);
}

Result<Transaction> Node::join_transaction(TransactionId id, const TransactionOptions& options) {
  return start_transaction(id, options);
}

Result<Transaction> Node::start_transaction(std::optional<TransactionId> joined_id,
                                            const TransactionOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  const auto notice_target =
      HandleAccess::get_target(*client_, options.notice_queue, options.notice_context);
  INTERLOCK_RETURN_IF_ERROR(notice_target.get_status());
  auto state = detail::ClientTransaction::begin(*client_, joined_id, options, *notice_target);
  INTERLOCK_RETURN_IF_ERROR(state.get_status());
  Transaction transaction;
  transaction.state_ = *std::move(state);
  return transaction;
}

Result<Lock> Node::acquire(std::string_view name, Mode mode, const RequestOptions& options,
                           CompletionQueue* notice_queue, void* notice_context) {
  return acquire_range(name, {}, mode, options, notice_queue, notice_context);
}

Result<Lock> Node::acquire_range(std::string_view name, const KeyRange& range, Mode mode,
                                 const RequestOptions& options, CompletionQueue* notice_queue,
                                 void* notice_context) {
  const posix::CancellationGuard cancellation_guard;
  const auto notice_target = HandleAccess::get_target(*client_, notice_queue, notice_context);
  INTERLOCK_RETURN_IF_ERROR(notice_target.get_status());
  const Result<HoldResult> hold =
      detail::acquire_lock({*client_, nullptr, *notice_target, options}, {name, mode, &range});
  INTERLOCK_RETURN_IF_ERROR(hold.get_status());
  Lock lock;
  lock.session_ = client_->share_session();
  lock.id_.store(hold->lock, std::memory_order_relaxed);
  return lock;
}

Status Node::convert(LockId lock, Mode mode, const RequestOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  return call_with_lock(*client_, OperationType::convert, lock,
                        [&](ClientSession& session, const Operation&) {
                          INTERLOCK_RETURN_IF_ERROR(validate_mode_and_options(mode, options));
                          return detail::convert_lock(session, lock, mode, options);
                        });
}

Status Node::release(LockId lock, const ReleaseOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  return detail::run_release(
      *client_, options, [&](ClientSession& session, const Operation& operation) -> Result<bool> {
        INTERLOCK_RETURN_IF_ERROR(detail::pass_release_data(session, lock, options));
        return detail::release_lock(session, lock, operation);
      });
}

Status Node::prefetch_lock(std::string_view name, Mode mode) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_name(name));
  INTERLOCK_RETURN_IF_ERROR(validate_mode_and_options(mode, {}));
  client_->get_session()->submit_operation({.type = OperationType::prefetch_lock, .mode = mode},
                                           name);
  return {};
}

Status Node::prefetch_release(LockId lock) {
  const posix::CancellationGuard cancellation_guard;
  return call_with_lock(*client_, OperationType::prefetch_release, lock,
                        [](ClientSession& session, const Operation& operation) {
                          session.submit_operation(operation);
                          return Status();
                        });
}

Result<bool> Node::cancel(LockId lock) {
  const posix::CancellationGuard cancellation_guard;
  return call_with_lock(*client_, OperationType::cancel, lock, detail::run_cancel);
}

Result<ValueBlock> Node::get_value(LockId lock) {
  const posix::CancellationGuard cancellation_guard;
  return call_with_lock(
      *client_, OperationType::get_value, lock, [lock](ClientSession& session, const Operation&) {
        Result<ValueBlock> value = detail::read_value(session, lock);
        // Without a lease, another node may have been granted the resource.
        return value.is_ok() && session.get_client().get_lease_state() != detail::LeaseState::valid
                   ? ValueBlock()
                   : value;
      });
}

Status Node::set_value(LockId lock, std::string_view bytes) {
  const posix::CancellationGuard cancellation_guard;
  return call_with_lock(*client_, OperationType::set_value, lock,
                        [&](ClientSession& session, const Operation& operation) {
                          INTERLOCK_RETURN_IF_ERROR(validate_value(bytes));
                          Status status = session.call_engine(operation, bytes);
                          detail::invalidate_cached_value(*client_, lock);
                          return status;
                        });
}

Result<FencingToken> Node::get_fencing_token(LockId lock) {
  const posix::CancellationGuard cancellation_guard;
  return call_with_lock(*client_, OperationType::get_fencing_token, lock,
                        [](ClientSession& session, const Operation& operation) {
                          return session.query_engine<FencingToken>(operation);
                        });
}

Result<ResourceLocation> Node::locate(std::string_view name) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_name(name));
  ClientSession& session = *client_->get_session();
  INTERLOCK_RETURN_IF_ERROR(session.run_call({.type = OperationType::locate}, name));
  return session.get_event().location;
}

Result<std::vector<LockDetails>> Node::query_resource(std::string_view name) {
  const posix::CancellationGuard cancellation_guard;
  return detail::run_lock_query(*client_, {LockQueryType::resource, {name}});
}

Result<std::vector<LockDetails>> Node::list_orphans(const OrphanFilter& filter) {
  const posix::CancellationGuard cancellation_guard;
  return detail::run_lock_query(*client_, {LockQueryType::list_orphans, filter});
}

Result<std::vector<LockDetails>> Node::purge_orphans(const OrphanFilter& filter) {
  const posix::CancellationGuard cancellation_guard;
  return detail::run_lock_query(*client_, {LockQueryType::purge_orphans, filter});
}

Status Node::read_disk(std::uint64_t offset, std::span<std::byte> buffer) {
  const posix::CancellationGuard cancellation_guard;
  return run_disk_call(*client_, {OperationType::read_disk, offset, buffer});
}

Status Node::write_disk(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable) {
  const posix::CancellationGuard cancellation_guard;
  return run_disk_call(*client_, detail::make_disk_write(offset, bytes, is_durable));
}

Status Node::flush_disk() {
  const posix::CancellationGuard cancellation_guard;
  return run_disk_call(*client_, {OperationType::flush_disk});
}

std::uint64_t Node::get_disk_size() const { return client_->get_page().disk_size; }

void Node::allow_owner_writes() { client_->allow_owner_writes(); }

Result<std::vector<RetainedLock>> Node::list_retained_locks(Incarnation incarnation) {
  const posix::CancellationGuard cancellation_guard;
  Operation operation{.type = OperationType::list_retained_locks};
  INTERLOCK_RETURN_IF_ERROR(prepare_recovery_call(*client_, incarnation, operation));
  return detail::run_retained_lock_query(*client_->get_session(), operation);
}

Status Node::release_retained_lock(Incarnation incarnation, std::string_view name) {
  const posix::CancellationGuard cancellation_guard;
  Operation operation{.type = OperationType::release_retained_lock};
  INTERLOCK_RETURN_IF_ERROR(prepare_recovery_call(*client_, incarnation, operation));
  INTERLOCK_RETURN_IF_ERROR(validate_name(name));
  return client_->get_session()->run_call(operation, name);
}

Status Node::complete_recovery(Incarnation incarnation) {
  const posix::CancellationGuard cancellation_guard;
  Operation operation{.type = OperationType::complete_recovery};
  INTERLOCK_RETURN_IF_ERROR(prepare_recovery_call(*client_, incarnation, operation));
  return client_->get_session()->call_engine(operation);
}

bool Node::is_lease_valid() const { return client_->promise_remaining_lease() != Duration::zero(); }

std::chrono::nanoseconds Node::get_remaining_lease() const {
  return client_->promise_remaining_lease();
}

NodeStatus Node::get_status() const {
  const posix::CancellationGuard cancellation_guard;
  return client_->get_status();
}

Incarnation Node::get_incarnation() const { return client_->get_page().incarnation; }

Membership Node::get_membership() const {
  const posix::CancellationGuard cancellation_guard;
  const detail::MembershipReply reply =
      query_node(*client_, OperationType::get_membership, client_->get_page().final_membership);
  Membership membership{.epoch = reply.epoch, .is_rebuilding = reply.is_rebuilding};
  for (std::uint32_t index = 0; index < reply.total_count; ++index) {
    (index < reply.member_count ? membership.members : membership.unrecovered)
        .push_back(interlock::get_incarnation(reply.incarnations[index]));
  }
  return membership;
}

Statistics Node::get_statistics() const {
  const posix::CancellationGuard cancellation_guard;
  return query_node(*client_, OperationType::get_statistics, client_->get_page().final_statistics);
}

Result<LockUsage> Node::get_lock_usage() const {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  const Result<Statistics> statistics = client_->get_session()->query_engine<Statistics>(
      {.type = OperationType::get_statistics, .argument = 1});
  INTERLOCK_RETURN_IF_ERROR(statistics.get_status());
  return LockUsage{statistics->lock_count, client_->get_page().lock_capacity.get_max_count()};
}

Status Node::leave() {
  const posix::CancellationGuard cancellation_guard;
  if (client_->is_forked_child()) {
    return client_->make_stopped_error();
  }
  if (runtime_) {
    return runtime_->leave();
  }
  return client_->is_attached() ? client_->detach() : Status();  // See open_server_lockspace().
}

void set_blocked_peers(Node& node, NodeMask peers) {
  HandleAccess::get_runtime(node).run_on_engine_thread(
      [peers](detail::EngineLoop& loop) { loop.get_driver().set_blocked_nodes(peers); });
}

void set_send_delay(Node& node, Duration delay) {
  HandleAccess::get_runtime(node).run_on_engine_thread(
      [delay](detail::EngineLoop& loop) { loop.get_driver().set_send_delay(delay); });
}

std::uint32_t get_protocol_version(Node& node) {
  return HandleAccess::get_client(node).get_page().protocol_version;
}

void begin_leave(Node& node) { HandleAccess::get_runtime(node).begin_leave(); }

void report_core_shortage(Node& node, Duration duration) {
  HandleAccess::get_runtime(node).get_threads().record_core_shortage(posix::read_boot_clock() +
                                                                     duration);
}

bool run_on_engine_thread(Node& node, const std::function<void(const OperationRunner&)>& function) {
  return HandleAccess::get_runtime(node).run_client_calls(function);
}

void forward_commit_numbers(Node& node, std::uint32_t process_id) {
  HandleAccess::get_runtime(node).forward_commit_numbers(static_cast<pid_t>(process_id));
}

void attach_process(Node& node, posix::FileDescriptor socket, std::string_view lockspace) {
  HandleAccess::get_runtime(node).attach_process(std::move(socket), lockspace);
}

}  // namespace interlock
