#include "dispatch/dispatcher.hpp"

#include <sys/eventfd.h>

#include "base/retry_cause.hpp"
#include "dispatch/operation_executor.hpp"
#include "dispatch/operation_prefetch.hpp"
#include "posix/clock.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/descriptor_passing.hpp"
#include "protocol/lockspace_access.hpp"

namespace interlock::detail {
namespace {

// In DispatchContext::work_count. A round ends after the turn that reaches this.
constexpr std::uint64_t kMaxRoundWorkCount = 8192;
// The operations of one lockspace in a reduced turn.
constexpr std::size_t kReducedTurnSize = 32;
constexpr std::uint32_t kCleanupSliceSize = 256;
// A client that has been idle for this long rings its doorbell.
constexpr Duration kMaxPolledIdleTime = std::chrono::microseconds(500);
// An application that has not received a conversion between CW and PR for this long may be blocked
// by another request. Its old mode then counts in deadlock detection, like any held mode.
constexpr Duration kConfirmationTimeout = std::chrono::milliseconds(500);

bool may_cancel_request(OperationType type) {
  return type == OperationType::cancel || type == OperationType::cancel_requests ||
         type == OperationType::release || type == OperationType::end_transaction;
}

// A thread that makes no blocking request, such as an event loop, keeps the first rank.
void update_wake_rank(MonotonicTime now, Port& session_port, const Operation& operation) {
  if (operation.port != kSessionPort) {
    return;
  }
  if (operation.type == OperationType::convert && !operation.has_flag(kHoldFlag)) {
    session_port.wake_rank.record_conversion(now);
  } else if (get_failure_event_type(operation.type) == EventType::failed) {
    session_port.wake_rank.record_request(now, operation.transaction);
  }
}

// Registers a descriptor while it exists.
class PollRegistration final : private transport::PollHandler {
 public:
  PollRegistration(transport::Poller& poller, int descriptor, std::uint32_t events,
                   std::function<void()> handler)
      : poller_(poller), descriptor_(descriptor), handler_(std::move(handler)) {
    poller.add(descriptor, events, *this);
  }
  PollRegistration(const PollRegistration&) = delete;
  PollRegistration& operator=(const PollRegistration&) = delete;
  ~PollRegistration() { poller_.remove(descriptor_, *this); }

 private:
  void handle_events(MonotonicTime /*now*/, std::uint32_t /*events*/) override { handler_(); }

  transport::Poller& poller_;
  int descriptor_;
  std::function<void()> handler_;
};

void prefetch_next_request(const Engine& engine, ClientState& client) {
  const SessionState* const session = client.reader.get_next_session();
  if (session == nullptr) {
    return;
  }
  client.bindings.prefetch_record(get_handle_index(session->next_operation.lock));
  if (session->next_operation.payload_size == 0) {
    return;
  }
  const HandleBinding* const binding =
      client.find_binding(session->next_operation.transaction, BindingType::transaction);
  engine.prefetch_records(binding != nullptr ? binding->get_transaction() : TransactionHandle::none,
                          session->submissions.peek_payload(session->next_operation));
}

}  // namespace

// The scheduling state of one client.
struct Dispatcher::Connection {
  ClientState& client;
  std::optional<PollRegistration> hangup;
  MonotonicTime activity_time;
  std::uint64_t sleep_count = 0;
  bool is_polled = false;
  bool has_missed_turn = false;
  bool is_paused = false;  // In the latest round.
  bool has_hung_up = false;
  bool has_sent_release_marker = false;  // In its latest turn. See ReleaseWindow.
  ScanCursor cleanup_cursor;
  MonotonicTime cleanup_start_time;
};

Dispatcher::Dispatcher(Engine& engine, NodePage& page, DataDevice& device,
                       transport::Poller& poller)
    : context_{engine, page, DiskOperations(device)}, poller_(poller) {
  context_.route_events = [this] { route_events(); };
  context_.publish_completions();
  engine.set_observer(*this);
}

Dispatcher::~Dispatcher() { context_.engine.set_observer(default_requester_observer); }

ClientState& Dispatcher::add_client(std::shared_ptr<ClientChannel> channel,
                                    posix::FileDescriptor socket, LockspaceId lockspace) {
  if (free_client_ids_.empty()) {
    free_client_ids_.push_back(connections_.size());
    doorbell_handlers_.emplace_back(*this, connections_.size());
    connections_.emplace_back();
    context_.clients.emplace_back();
  }
  const std::uint32_t id = free_client_ids_.back();
  auto client = std::make_unique<ClientState>(id, std::move(channel), std::move(socket), lockspace,
                                              context_.ports);
  std::unique_ptr<Connection> connection(new Connection{*client});
  // The doorbell is edge-triggered, so it is never read.
  poller_.add(client->channel->doorbell.get(), EPOLLIN | EPOLLET, doorbell_handlers_[id]);
  if (client->is_attached()) {
    connection->hangup.emplace(poller_, client->socket.get(), EPOLLRDHUP | EPOLLET,
                               [this, &self = *connection] {
                                 self.has_hung_up = true;
                                 start_polling(self);
                               });
  }
  context_.processes.add_client(*client);
  context_.commit_numbers.add_client(*client);
  start_polling(*connection);
  free_client_ids_.pop_back();
  connections_[id] = std::move(connection);
  context_.clients[id] = std::move(client);
  return *context_.clients[id];
}

void Dispatcher::add_embedded_client(std::shared_ptr<ClientChannel> channel,
                                     LockspaceId lockspace) {
  embedded_connections_.push_back(
      connections_[add_client(std::move(channel), {}, lockspace).id].get());
}

void Dispatcher::attach_process(posix::FileDescriptor socket, std::string_view lockspace_name,
                                int page_file) {
  const auto send_refusal = [&socket](std::string_view prefix, std::string_view message) {
    const std::string reply = fmt::format("{}{}\r\n", prefix, message);
    ::send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  };
  const Result<LockspaceId> lockspace = authorize_user(
      context_.engine.get_lockspaces(), lockspace_name, posix::get_peer_user_id(socket.get()));
  if (const Status& status = lockspace.get_status(); !status.is_ok()) {
    return send_refusal(status.get_code() == StatusCode::permission_denied ? kPermissionDeniedReply
                                                                           : kUnknownLockspaceReply,
                        status.get_message());
  }
  std::shared_ptr<ClientChannel> channel;
  try {
    if (!posix::is_client_descriptor(socket.get())) {
      throw std::runtime_error(fmt::format("the node is near its limit of {} open files",
                                           posix::get_descriptor_limit()));
    }
    if (*lockspace != kDefaultLockspace) {
      page_file = context_.lockspace_pages.find_or_add_page(*lockspace).file.get();
    }
    channel =
        std::make_shared<ClientChannel>(ClientChannel::create_doorbell(), Segment::create_file());
  } catch (const std::exception& error) {
    return send_refusal("-TRYAGAIN limit: ", error.what());
  }
  posix::ForkHandler::register_socket(socket.get());
  try {
    const ClientState& client = add_client(channel, std::move(socket), *lockspace);
    const posix::FileDescriptor segment_file = channel->segment.take_file();
    const posix::FileDescriptor doorbell = std::move(channel->doorbell);
    const std::array descriptors{page_file, segment_file.get(), doorbell.get()};
    connections_[client.id]->has_hung_up =
        !posix::send_descriptors(client.socket.get(), kAttachReply, descriptors, MSG_DONTWAIT);
  } catch (const std::system_error&) {
    // The epoll instance is full. The process sees its connection close.
  }
}

HandleBinding* Dispatcher::find_binding(void* notice_context) {
  const auto [client_id, index] = BindingKey::decode(notice_context);
  ClientState* const client = index != 0 ? context_.clients[client_id].get() : nullptr;
  return client != nullptr && client->bindings.contains(index) ? &client->bindings[index] : nullptr;
}

LockClient Dispatcher::find_owner(LockId lock) {
  void* const key = context_.engine.get_notice_context(lock);
  const HandleBinding* const binding = find_binding(key);
  if (binding == nullptr) {
    return {};
  }
  return {context_.clients[BindingKey::decode(key).client_id].get(), binding->notice_context};
}

bool Dispatcher::terminate_client(std::uint32_t client_id, std::string_view reason) {
  Connection& connection = *connections_[client_id];
  if (connection.client.is_closed) {
    return false;
  }
  close_process(connection, reason);
  return true;
}

// The process would otherwise go on writing through a sibling, under the locks that it has lost.
[[gnu::noinline]] void Dispatcher::close_process(Connection& connection, std::string_view reason) {
  std::vector<Connection*> connections;
  for (const ClientState* const client :
       context_.processes.get_process(connection.client).clients) {
    if (client->is_attached() && !client->is_closed) {
      connections.push_back(connections_[client->id].get());
    }
  }
  bool has_read_lease = false;
  for (Connection* const sibling : connections) {
    close_client(*sibling, reason);
    has_read_lease |= !sibling->has_hung_up && sibling->client.channel->header.has_read_lease != 0;
  }
  for (Connection* const sibling : connections) {
    sibling->cleanup_start_time =
        has_read_lease ? context_.page.lease_expiry.load() : MonotonicTime();
  }
}

void Dispatcher::DoorbellHandler::handle_events(MonotonicTime /*now*/, std::uint32_t /*events*/) {
  if (const std::unique_ptr<Connection>& connection = dispatcher_.connections_[client_id_];
      connection && !connection->client.is_closed) {
    dispatcher_.start_polling(*connection);
  }
}

void Dispatcher::start_polling(Connection& connection) {
  connection.activity_time = context_.now;
  if (!std::exchange(connection.is_polled, true)) {
    connection.client.channel->header.sleep_number = 0;
    polled_connections_.push_back(&connection);
  }
}

bool Dispatcher::try_stop_polling(Connection& connection) {
  ClientState& client = connection.client;
  ClientHeader& header = client.channel->header;
  header.sleep_number = ++connection.sleep_count;
  connection.is_polled = !client.is_closed && (client.reader.has_submissions() ||
                                               connection.has_hung_up || client.has_failed());
  if (connection.is_polled) {
    header.sleep_number = 0;
  }
  return !connection.is_polled;
}

bool Dispatcher::prepare_sleep() {
  // A paused client stays polled, so that it rings no doorbell.
  std::size_t paused_count = 0;
  std::erase_if(polled_connections_, [&](Connection* connection) {
    paused_count += connection->is_paused ? 1 : 0;
    return !connection->is_paused && try_stop_polling(*connection);
  });
  return polled_connections_.size() == paused_count || context_.page.stop.is_stopped();
}

void Dispatcher::finish_embedded_operations() {
  for (Connection* const connection : embedded_connections_) {
    start_polling(*connection);
  }
  while (run_operations() && std::ranges::any_of(embedded_connections_, [](Connection* connection) {
           return connection->client.reader.has_submissions();
         })) {
  }
}

MonotonicTime Dispatcher::mark_overdue_conversions() {
  for (; !unconfirmed_conversions_.empty(); unconfirmed_conversions_.pop_front()) {
    const auto [deadline, notice_context, request_number] = unconfirmed_conversions_.front();
    if (context_.now < deadline) {
      return deadline;
    }
    const auto [client_id, index] = BindingKey::decode(notice_context);
    const HandleBinding* const binding = find_binding(notice_context);
    Conversion* const conversion =
        binding != nullptr ? context_.clients[client_id]->conversions.find_conversion(index)
                           : nullptr;
    if (conversion != nullptr && conversion->number == request_number &&
        conversion->needs_confirmation) {
      conversion->is_confirmation_overdue = true;
      // This changes no flag, but starts a round of deadlock detection.
      static_cast<void>(
          context_.engine.set_deferred_down_conversion(binding->get_lock(context_.engine), true));
    }
  }
  return kNever;
}

void Dispatcher::expire_deferred_operations() {
  context_.deferral_deadline = mark_overdue_conversions();
  for (const std::unique_ptr<ClientState>& client : context_.clients) {
    if (client) {
      const MonotonicTime deadline =
          client->write_barrier.expire_operations(context_.now, [&](Operation& operation) {
            OperationExecutor(context_, *client, operation).expire_deferred();
          });
      context_.deferral_deadline = std::min(context_.deferral_deadline, deadline);
    }
  }
}

bool Dispatcher::run_operations() {
  if (context_.page.stop.is_stopped()) [[unlikely]] {
    return false;
  }
  if (std::exchange(must_skip_round_, false)) [[unlikely]] {
    return true;
  }
  if (context_.now >= context_.deferral_deadline) [[unlikely]] {
    expire_deferred_operations();
  }
  context_.recovery_handlers.complete_unawaited_recoveries();
  const bool has_copied_pages = context_.grant_data.copy_deferred_pages();
  if (context_.publisher.take_invalid_slot_flag()) [[unlikely]] {
    for (DoorbellHandler& handler : doorbell_handlers_) {
      handler.handle_events(context_.now, EPOLLIN);
    }
  }
  const std::size_t operation_count = fair_share_.is_enabled() ? run_shared_round() : run_round();
  if (operation_count >= RoundSizer::kMinShare) {
    round_sizer_.record_round(context_.now, posix::read_boot_clock(), operation_count);
  }
  std::erase_if(polled_connections_, [&](Connection* connection) {
    return (connection->client.is_closed ||
            context_.now - connection->activity_time > kMaxPolledIdleTime) &&
           try_stop_polling(*connection);
  });
  context_.processes.end_waits(context_.completed_writes);
  const bool has_completed_writes = !context_.completed_writes.empty();
  if (has_completed_writes) [[unlikely]] {
    OperationExecutor::run_deferred_operations(context_);
  }
  const bool has_cleaned = !closed_connections_.empty() && clean_closed_clients();
  const bool has_worked =
      operation_count != 0 || has_completed_writes || has_cleaned || has_copied_pages;
  if (has_worked) {
    context_.publisher.revoke_displaced_delegations();
    route_events();
    context_.publish_completions();
  }
  return has_worked;
}

// A client that releases many locks advances no faster than their masters.
std::size_t Dispatcher::run_turn(Connection& connection, std::size_t max_count) {
  if (connection.has_sent_release_marker && context_.engine.is_release_window_full()) [[unlikely]] {
    return 0;
  }
  const std::uint64_t marker_count = context_.engine.get_release_marker_count();
  const std::size_t count = run_client(connection, max_count);
  connection.has_sent_release_marker = context_.engine.get_release_marker_count() != marker_count;
  return count;
}

std::size_t Dispatcher::run_round() {
  const std::size_t share = round_sizer_.compute_share(context_.now, polled_connections_.size());
  std::size_t operation_count = 0;
  const std::uint64_t work_limit = context_.work_count + kMaxRoundWorkCount;
  auto next = polled_connections_.begin();
  for (; next != polled_connections_.end() && context_.work_count < work_limit; ++next) {
    operation_count += (*next)->client.is_closed ? 0 : run_turn(**next, share);
  }
  // The clients that have had no turn begin the next round.
  std::rotate(polled_connections_.begin(), next, polled_connections_.end());
  return operation_count;
}

[[gnu::noinline]] std::size_t Dispatcher::run_shared_round() {
  fair_share_.begin_round(context_.now, context_.engine.take_requested_lockspaces());
  if (const LockspaceMask lockspaces = fair_share_.get_active_lockspaces();
      lockspaces != context_.page.active_lockspaces.load(std::memory_order_relaxed)) {
    context_.page.active_lockspaces = lockspaces;
  }
  context_.engine.set_reduced_lockspaces(fair_share_.get_reduced_lockspaces());
  resume_time_ = kNever;
  const std::size_t share = round_sizer_.compute_share(context_.now, polled_connections_.size());
  const std::uint64_t work_limit = context_.work_count + kMaxRoundWorkCount;
  std::array<std::uint16_t, kMaxLockspaceCount> reduced_counts{};
  std::size_t operation_count = 0;
  for (Connection* const connection : polled_connections_) {
    ClientState& client = connection->client;
    const FairShare::Turn turn = get_turn(client);
    std::uint16_t& reduced_count = reduced_counts[client.lockspace];
    connection->is_paused = turn == FairShare::Turn::none && !client.is_closed;
    if (connection->is_paused) {
      resume_time_ = std::min(resume_time_, fair_share_.get_resume_time(client.lockspace));
    }
    connection->has_missed_turn = connection->is_paused || reduced_count >= kReducedTurnSize ||
                                  context_.work_count >= work_limit;
    if (connection->has_missed_turn || client.is_closed) {
      continue;
    }
    const bool has_submissions = client.reader.has_submissions();
    const MonotonicTime start_time = has_submissions ? posix::read_boot_clock() : context_.now;
    const std::size_t count = run_turn(
        *connection, turn == FairShare::Turn::full ? share : kReducedTurnSize - reduced_count);
    if (count != 0) {
      fair_share_.charge_time(client.lockspace, posix::read_boot_clock() - start_time);
      reduced_count += turn == FairShare::Turn::full ? 0 : std::min(count, kReducedTurnSize);
      operation_count += count;
    }
  }
  // The clients of one lockspace take its turns in rotation.
  if (operation_count != 0) {
    // NOLINTNEXTLINE(modernize-use-ranges): Clang 14 cannot compile std::ranges::subrange.
    std::stable_partition(polled_connections_.begin(), polled_connections_.end(),
                          std::mem_fn(&Connection::has_missed_turn));
  }
  return operation_count;
}

[[gnu::flatten]] std::size_t Dispatcher::run_client(Connection& connection, std::size_t max_count) {
  ClientState& client = connection.client;
  std::size_t count = 0;
  try {
    if (client.has_failed()) [[unlikely]] {
      throw SessionError("the client ran out of memory, or has lost track of a lock");
    }
    if (client.reader.has_submissions()) {
      connection.activity_time = context_.now;
      client.reader.begin_round();
      const bool are_records_cold =
          context_.engine.get_transaction_count() >= kMinColdTransactionCount;
      for (OperationReader::Submission submission;
           count < max_count && client.reader.take_submission(submission); ++count) {
        if (!client.is_revoked) [[likely]] {
          context_.active_sessions.activate_session(*submission.session);
        }
        if (are_records_cold) {
          prefetch_upcoming_operations(context_.engine, client);
        }
        prefetch_next_request(context_.engine, client);
        update_wake_rank(context_.now, submission.session->port, submission.operation);
        count += context_.measure_extra_work([&] {
          OperationExecutor(context_, client, submission.operation)
              .run_submitted(*submission.session, submission.payload);
        });
        if (may_cancel_request(submission.operation.type)) {
          context_.ports.record_cancel();
        }
        route_events();
      }
      client.issue_indexes();
    }
    // What a process submitted before it died, such as a commit, has run by now.
    if (connection.has_hung_up && count < max_count) {
      // The process has reported `fenced`, so its write locks must be retained.
      if (client.channel->header.has_timed_out != 0 && context_.has_exceeded_max_silence()) {
        throw SelfFenceError("this node hung, and an attached process has reported it fenced");
      }
      close_client(connection, "the connection to the node is closed");
    }
  } catch (const SessionError& error) {
    if (!client.is_attached()) {
      throw;
    }
    close_process(connection, error.what());
  }
  return count;
}

[[gnu::noinline]] void Dispatcher::close_client(Connection& connection, std::string_view reason) {
  ClientState& client = connection.client;
  client.publish_stop(NodeState::fenced, reason);
  context_.commit_numbers.collect_number(client);
  context_.commit_numbers.remove_client(client);
  context_.publisher.transfer_client_locks(client);
  context_.active_sessions.remove_client(client);
  client.is_closed = true;
  client.wake_all_threads();
  for (const PortId id : std::exchange(client.queue_ports, {})) {
    Port& port = *context_.ports.find_port(id);
    port.wake_after_stop();
    context_.remove_port(port);
  }
  for (const std::unique_ptr<SessionState>& session : client.reader.get_sessions()) {
    if (session) {
      context_.remove_port(session->port);
    }
  }
  connection.hangup.reset();
  connection.cleanup_cursor = 0;
  context_.processes.await_siblings(client);
  closed_connections_.push_back(&connection);
}

bool Dispatcher::clean_closed_clients() {
  bool has_worked = false;
  std::erase_if(closed_connections_, [&](Connection* connection) {
    ClientState& client = connection->client;
    if (client.disk_operation_count != 0 || context_.now < connection->cleanup_start_time) {
      return false;
    }
    if (connection->cleanup_cursor && !context_.engine.is_release_window_full() &&
        !std::exchange(has_worked, true)) {
      if (context_.adopted_locks.remove_client(client, context_.engine)) {
        throw SelfFenceError(
            "an attached recovery handler ended with adopted write locks after "
            "complete_recovery(), so a recovery of this node must finish its repair");
      }
      ScanCursor& cursor = connection->cleanup_cursor;
      for (std::size_t count = 0; count < kCleanupSliceSize && cursor; ++count) {
        cursor = client.bindings.scan(*cursor, 1, [&](PoolIndex index) {
          count += context_.measure_extra_work([&] { end_binding(client, index); });
        });
      }
    }
    if (connection->cleanup_cursor || client.bindings.get_size() != 0) {
      return false;
    }
    const std::uint32_t id = client.id;
    context_.recovery_handlers.get_feed(client).remove_client(id);
    has_worked = true;
    std::erase_if(merged_clients_,
                  [&](const MergedClient& merged) { return merged.client == &client; });
    context_.processes.remove_client(client);
    connections_[id].reset();
    context_.clients[id].reset();
    free_client_ids_.push_back(id);
    return true;
  });
  return has_worked;
}

void Dispatcher::end_binding(ClientState& client, PoolIndex index) {
  const HandleBinding& binding = client.bindings[index];
  const bool is_lock = binding.type == BindingType::lock;
  // The end of a transaction releases its locks, and also frees an index that is only issued.
  if (binding.has_deferred_end || (is_lock && binding.has_transaction)) {
    return;
  }
  const Handle handle = make_handle(binding.generation, index);
  Operation operation{.type = is_lock ? OperationType::release : OperationType::end_transaction,
                      .flags = kInvalidateValueFlag | kOrphanFlag,
                      .lock = handle,
                      .transaction = handle};
  OperationExecutor(context_, client, operation).run_internal();
}

[[gnu::flatten]] void Dispatcher::route_events() {
  for (EngineEvent& event : events_) {
    if (event.queue == 0) [[unlikely]] {
      node_events_.push_back(event.event);
      context_.recovery_handlers.push_event(event.event);
    } else if (event.event.type == EventType::blocking ||
               event.event.type == EventType::abort_requested) {
      route_notice(event);
    } else {
      if (Port* const port = context_.ports.find_port(event.queue);
          port != nullptr && port->is_session() && event.event.type == EventType::granted) {
        context_.upgrades.offer_upgrade(*port, event.event);
      }
      context_.ports.push_completion(event.queue, {event.event});
    }
  }
  events_.clear();
  if (!unreported_exchanges_.empty()) [[unlikely]] {
    confirm_unreported_exchanges();
  }
  if (context_.grant_data.has_new_grants()) [[unlikely]] {
    process_new_grants();
  }
}

[[gnu::noinline]] void Dispatcher::process_new_grants() {
  context_.grant_data.process_new_grants();
  context_.route_events();
}

[[gnu::noinline]] void Dispatcher::route_notice(const EngineEvent& event) {
  Event notice = event.event;
  const HandleBinding* const binding = find_binding(notice.context);
  if (binding == nullptr ||
      (notice.type == EventType::blocking && binding->get_lock(context_.engine) != notice.lock)) {
    return;  // The lock has ended since.
  }
  if (notice.type == EventType::blocking) {
    notice.lock =
        LockId{make_handle(binding->generation, BindingKey::decode(notice.context).index)};
  }
  context_.ports.push_event({decode_context(binding->notice_context), event.queue}, notice);
}

[[gnu::flatten]] void Dispatcher::handle_lock_end(void* notice_context) {
  if (notice_context != nullptr) {
    const auto [client_id, index] = BindingKey::decode(notice_context);
    ++context_.work_count;
    context_.grant_data.deliver_held_grant({client_id, index});
    context_.clients[client_id]->conversions.remove_lock(index);
    context_.clients[client_id]->bindings.free(index);
    context_.clients[client_id]->unconfirmed_adoptions.erase(index);
    context_.upgrades.revoke_offer(notice_context);
  }
}

// The old mode thus ends only in confirm_conversion() or with the lock, and both pass the
// WriteBarrier. The lock of a closed client keeps both modes until its release.
bool Dispatcher::retain_both_modes(void* notice_context) {
  const auto [client_id, index] = BindingKey::decode(notice_context);
  ClientState& client = *context_.clients[client_id];
  Conversion& conversion = *client.conversions.find_conversion(index);
  conversion.needs_confirmation = true;
  if (context_.ports.find_port(conversion.port) != nullptr) {
    // Deadlines are rounded up, so that one wake-up serves many conversions.
    const MonotonicTime deadline =
        std::chrono::ceil<std::chrono::duration<std::int64_t, std::deci>>(context_.now +
                                                                          kConfirmationTimeout);
    unconfirmed_conversions_.push_back({deadline, notice_context, conversion.number});
    context_.deferral_deadline = std::min(context_.deferral_deadline, deadline);
  } else if (!client.is_closed) {
    unreported_exchanges_.push_back(notice_context);
  }
  return true;
}

// No application receives the grant of a destroyed queue, so this confirms it in its place.
[[gnu::noinline]] void Dispatcher::confirm_unreported_exchanges() {
  for (void* const notice_context : std::exchange(unreported_exchanges_, {})) {
    const auto [client_id, index] = BindingKey::decode(notice_context);
    if (const HandleBinding* const binding = find_binding(notice_context)) {
      Operation operation{.type = OperationType::confirm_grant,
                          .lock = make_handle(binding->generation, index)};
      OperationExecutor(context_, *context_.clients[client_id], operation)
          .confirm_conversion(index);
    }
  }
  context_.route_events();
}

std::optional<Mode> Dispatcher::find_unconfirmed_mode(void* notice_context) {
  const auto [client_id, index] = BindingKey::decode(notice_context);
  ClientState& client = *context_.clients[client_id];
  const Conversion* const conversion = client.conversions.find_conversion(index);
  if (conversion == nullptr || client.bindings[index].has_deferred_end) {
    return std::nullopt;
  }
  if (conversion->needs_confirmation) {
    return conversion->is_confirmation_overdue ? Mode::PW : conversion->mode;
  }
  // The conversion waits for writes. Whatever its outcome, the lock keeps this mode.
  return intersect_modes(conversion->prior_mode, conversion->mode);
}

bool Dispatcher::is_adoption_unconfirmed(void* notice_context) {
  const auto [client_id, index] = BindingKey::decode(notice_context);
  return index != 0 && context_.clients[client_id]->unconfirmed_adoptions.contains(index);
}

// The engine's time may precede the arrival of the message.
void Dispatcher::record_end_by_id(std::string_view global_id) {
  context_.recent_ends.record_end(posix::read_boot_clock(), global_id);
}

bool Dispatcher::is_adoption_awaited(void* notice_context) {
  const auto [client_id, index] = BindingKey::decode(notice_context);
  return is_adoption_unconfirmed(notice_context) &&
         context_.clients[client_id]->unconfirmed_adoptions.at(index);
}

bool Dispatcher::is_blocking_call(std::uint32_t queue) {
  const Port* const port = context_.ports.find_port(queue);
  return port != nullptr && port->is_session();
}

bool Dispatcher::is_client_stopped(void* notice_context) {
  const auto [client_id, index] = BindingKey::decode(notice_context);
  return context_.page.stop.is_stopped() || (index != 0 && context_.clients[client_id]->is_closed);
}

bool Dispatcher::is_value_optional(void* notice_context) {
  const auto [client_id, index] = BindingKey::decode(notice_context);
  const Conversion* const conversion =
      context_.clients[client_id]->conversions.find_conversion(index);
  return conversion != nullptr && conversion->is_hold && !conversion->adds_persistence;
}

void Dispatcher::handle_delegated_grant(LockId delegation, const HashedName& name, Mode mode) {
  context_.commit_numbers.publish_number();
  // Only the default lockspace's page has delegations, and only under its clients' own names.
  if (!context_.engine.get_lockspaces().has_tag(name.bytes)) [[likely]] {
    context_.publisher.record_grant(delegation, name, mode);
  }
}

void Dispatcher::revoke_delegation(LockId delegation) {
  context_.publisher.revoke_delegation(delegation);
}

void Dispatcher::revoke_upgrade_right(void* notice_context) {
  context_.upgrades.revoke_offer(notice_context);
}

void Dispatcher::revoke_delegations(const std::function<bool(LockId)>& is_selected) {
  context_.publisher.revoke_delegations(is_selected);
  context_.upgrades.revoke_all_offers();
}

void Dispatcher::add_statistics(Statistics& statistics) {
  context_.active_sessions.add_statistics(statistics);
}

void Dispatcher::stop_clients(NodeState state, std::string_view reason) noexcept {
  if (context_.page.stop.is_stopped()) {
    return;
  }
  context_.page.stop.publish(state, reason);
  context_.page.lease_expiry = MonotonicTime();
  context_.lockspace_pages.publish_stop();
  for (const std::unique_ptr<ClientState>& client : context_.clients) {
    if (client && !client->is_closed) {
      client->wake_all_threads();
      for (const PortId id : client->queue_ports) {
        context_.ports.find_port(id)->wake_after_stop();
      }
    }
  }
}

}  // namespace interlock::detail
