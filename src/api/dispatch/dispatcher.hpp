// Connects the clients of a node to its engine.
#pragma once

#include <deque>

#include "dispatch/dispatch_context.hpp"
#include "dispatch/round_sizer.hpp"
#include "transport/poller.hpp"

namespace interlock::detail {

// Stops a node whose engine is consistent, so that its locks are recovered.
class SelfFenceError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct LockClient {
  const ClientState* client = nullptr;
  std::uint64_t notice_context = 0;  // The application's.
};

// Polls the clients that have been active recently; the others ring their doorbell. An attached
// process that dies or writes garbage is closed: its writes complete, and then its locks end with
// invalid value blocks. A fault of the embedding process throws SessionError. Not thread-safe.
class Dispatcher final : private RequesterObserver {
 public:
  Dispatcher(Engine& engine, NodePage& page, DataDevice& device, transport::Poller& poller);
  Dispatcher(const Dispatcher&) = delete;
  Dispatcher& operator=(const Dispatcher&) = delete;
  ~Dispatcher() override;

  DispatchContext& get_context() { return context_; }

  // Throws std::system_error.
  void add_embedded_client(std::shared_ptr<ClientChannel> channel, LockspaceId lockspace);
  // The embedded clients then never pause. For a process that serves all lockspaces on one thread,
  // and divides its time by itself.
  void disable_embedded_pauses() { may_pause_embedded_clients_ = false; }
  // Answers the request to attach that `socket` has sent. `page_file` has the node's NodePage.
  void attach_process(posix::FileDescriptor socket, std::string_view lockspace_name, int page_file);
  // Precedes each publication of completions that follows a change of the membership record.
  void apply_lockspace_definitions();
  // Takes the engine's ID of a lock. The result is empty unless an application has that lock.
  LockClient find_owner(LockId lock);
  // Closes an attached client, whose locks stay until the lease that it has read expires. Returns
  // false if it was closed already.
  bool terminate_client(std::uint32_t client_id, std::string_view reason);

  // Runs a bounded number of operations. Returns whether there was any work.
  bool run_operations();
  // Repeats that until the embedding process, which must not submit meanwhile, has none left.
  void finish_embedded_operations();
  // After a stall, these three replace run_operations() for the operations that precede the first.
  void begin_merge();
  // Runs those of all clients up to the requests that were called at `time`. Returns false if the
  // slice is full before that.
  bool run_operations_before(MonotonicTime time);
  // Returns whether an operation has run in the slice.
  bool end_merge_slice() { return std::exchange(merged_operation_count_, 0) != 0; }
  // Moves the engine's events to their ports.
  void route_events();
  // Returns the routed events that concern the whole node.
  std::vector<Event> take_node_events() { return std::exchange(node_events_, {}); }
  // Makes every client ring its doorbell. Returns false if there is work instead.
  bool prepare_sleep();
  // When the first pause of the latest round ends. See FairShare.
  MonotonicTime get_resume_time() const { return resume_time_; }
  // Ends the lease and every call. From then on no operation runs, and no closed client's locks
  // are released. Only the first call has an effect.
  void stop_clients(NodeState state, std::string_view reason) noexcept;

 private:
  struct Connection;
  // A client that had operations at the latest begin_merge().
  struct MergedClient {
    ClientState* client = nullptr;
    std::uint64_t ticket_end = 0;
    std::size_t remaining_count = 0;  // Ends the merge even if the client repeats its tickets.
  };

  // Only an attached process keeps its doorbell open, and epoll drops the registration when it
  // closes that. So a handler outlives its client, and the next one with its ID may be polled
  // early.
  class DoorbellHandler final : public transport::PollHandler {
   public:
    DoorbellHandler(Dispatcher& dispatcher, std::uint32_t client_id)
        : dispatcher_(dispatcher), client_id_(client_id) {}
    void handle_events(MonotonicTime now, std::uint32_t events) override;

   private:
    Dispatcher& dispatcher_;
    std::uint32_t client_id_;
  };
  // A conversion between CW and PR that holds both modes.
  struct UnconfirmedConversion {
    MonotonicTime deadline;
    void* notice_context = nullptr;
    std::uint64_t request_number = 0;
  };

  void handle_lock_end(void* notice_context) override;
  void record_atomic_change(std::size_t lock_count) override { context_.work_count += lock_count; }
  bool retain_both_modes(void* notice_context) override;
  std::optional<Mode> find_unconfirmed_mode(void* notice_context) override;
  bool is_adoption_unconfirmed(void* notice_context) override;
  bool is_adoption_awaited(void* notice_context) override;
  bool is_blocking_call(std::uint32_t queue) override;
  void record_end_by_id(std::string_view global_id) override;
  bool is_client_stopped(void* notice_context) override;
  bool is_value_optional(void* notice_context) override;
  void handle_delegated_grant(LockId delegation, const HashedName& name, Mode mode) override;
  void revoke_delegation(LockId delegation) override;
  void revoke_upgrade_right(void* notice_context) override;
  void revoke_delegations(const std::function<bool(LockId)>& is_selected) override;
  void extend_view_lease(MonotonicTime expiry) override {
    context_.page.view_lease_expiry = expiry;
  }
  bool is_recovery_handler_running() const override {
    return context_.recovery_handlers.is_running();
  }
  void withdraw_recovery(Incarnation failed) override {
    context_.recovery_handlers.withdraw_recovery(failed);
  }
  void add_statistics(Statistics& statistics) override;

  ClientState& add_client(std::shared_ptr<ClientChannel> channel, posix::FileDescriptor socket,
                          LockspaceId lockspace);
  void revoke_client(ClientState& client);
  FairShare::Turn get_turn(const ClientState& client) const {
    const FairShare::Turn turn = fair_share_.get_turn(client.lockspace);
    return turn == FairShare::Turn::none && !may_pause_embedded_clients_ && !client.is_attached()
               ? FairShare::Turn::reduced
               : turn;
  }
  // These two run the polled clients, and return the number of operations.
  std::size_t run_round();
  std::size_t run_shared_round();
  void start_polling(Connection& connection);
  // Returns false if the client has submitted meanwhile.
  bool try_stop_polling(Connection& connection);
  // Returns the number of operations that it ran, with their extra work.
  std::size_t run_client(Connection& connection, std::size_t max_count);
  std::size_t run_turn(Connection& connection, std::size_t max_count);
  void close_client(Connection& connection, std::string_view reason);
  // Closes every attached client of the process of `connection`.
  void close_process(Connection& connection, std::string_view reason);
  // Ends a slice of the locks of closed clients, and removes those that have none left.
  bool clean_closed_clients();
  void end_binding(ClientState& client, PoolIndex index);
  void expire_deferred_operations();
  // Returns the next deadline in unconfirmed_conversions_.
  MonotonicTime mark_overdue_conversions();
  void confirm_unreported_exchanges();
  void process_new_grants();
  void route_notice(const EngineEvent& event);
  HandleBinding* find_binding(void* notice_context);

  DispatchContext context_;
  RoundSizer round_sizer_;
  std::vector<EngineEvent>& events_ = context_.engine.get_events();
  transport::Poller& poller_;
  std::vector<std::unique_ptr<Connection>> connections_;  // As DispatchContext::clients.
  std::deque<DoorbellHandler> doorbell_handlers_;         // The same.
  std::vector<std::uint32_t> free_client_ids_;
  std::vector<Connection*> polled_connections_;
  std::vector<Connection*> closed_connections_;
  std::vector<MergedClient> merged_clients_;
  std::size_t merged_operation_count_ = 0;  // In the current slice.
  bool must_skip_round_ = false;            // One merged operation has done the work of a round.
  std::vector<Connection*> embedded_connections_;
  std::uint64_t record_revision_ = 0;
  LockspaceTable lockspaces_;  // As last applied.
  FairShare& fair_share_ = context_.fair_share;
  MonotonicTime resume_time_ = kNever;
  bool may_pause_embedded_clients_ = true;
  std::vector<Event> node_events_;
  std::deque<UnconfirmedConversion> unconfirmed_conversions_;  // Some are confirmed by now.
  std::vector<void*> unreported_exchanges_;  // By BindingKey, until the end of route_events().
};

}  // namespace interlock::detail
