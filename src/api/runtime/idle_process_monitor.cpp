#include "runtime/idle_process_monitor.hpp"

#include <algorithm>

#include "admin/lock_scan.hpp"
#include "posix/clock.hpp"

namespace interlock::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kClientsPerSlice = 8;

std::uint64_t count_calls(const ClientState& client) {
  std::uint64_t count = client.channel->header.next_ticket;
  for (const std::unique_ptr<SessionState>& session : client.reader.get_sessions()) {
    count += session ? session->block.fast_grant_count.load() : 0;
  }
  return count;
}

bool has_fast_transaction_lock(const FastSlot& slot) {
  return slot.load_state().state == FastState::held && slot.get_transaction() != 0;
}

}  // namespace

IdleProcessMonitor::IdleProcessMonitor(EngineLoop& loop, Duration timeout, spdlog::logger& logger)
    : loop_(loop),
      timeout_(timeout),
      log_(logger),
      thread_("interlock-idle", [this](const std::stop_token&) { return run_step(); }) {}

MonotonicTime IdleProcessMonitor::run_step() {
  bool has_finished_pass = true;
  loop_.get_tasks().run_task([&] {
    DispatchContext& context = loop_.get_dispatcher().get_context();
    observations_.resize(context.clients.size());
    const std::size_t end = std::min(client_index_ + kClientsPerSlice, context.clients.size());
    for (; client_index_ < end; ++client_index_) {
      ClientState* const client = context.clients[client_index_].get();
      if (client != nullptr && client->is_attached() && !client->is_closed &&
          !inspect_client(context, *client)) {
        break;
      }
      binding_cursor_ = 0;
      has_transaction_lock_ = false;
    }
    has_finished_pass = client_index_ == context.clients.size();
  });
  if (!has_finished_pass) {
    return std::chrono::steady_clock::now() + admin::kSliceGap;
  }
  client_index_ = 0;
  return std::chrono::steady_clock::now() + std::clamp<Duration>(timeout_ / 8, 20ms, 1s);
}

bool IdleProcessMonitor::inspect_client(DispatchContext& context, ClientState& client) {
  Observation& observation = observations_[client.id];
  const std::uint64_t call_count = count_calls(client);
  const bool has_made_call = client.channel->header.has_made_call.exchange(0) != 0;
  MonotonicTime& activity_time = context.processes.get_process(client).activity_time;
  // Without a lease, a thread may be waiting with a grant that it has already received.
  if (has_made_call || call_count != observation.call_count ||
      observation.channel.lock() != client.channel ||
      context.now >= context.engine.get_membership().get_lease_expiry()) {
    observation = {client.channel, call_count};
    activity_time = context.now;
    return true;
  }
  bool is_waiting = client.disk_operation_count != 0;
  for (const std::unique_ptr<SessionState>& session : client.reader.get_sessions()) {
    if (session && binding_cursor_ == 0) {
      is_waiting |= session->port.get_wait_word().state != WaitState::awake;
      has_transaction_lock_ |=
          std::ranges::any_of(session->block.get_used_slots(), has_fast_transaction_lock);
    }
  }
  const ScanCursor cursor =
      client.bindings.scan(binding_cursor_, admin::kSliceSize, [&](PoolIndex index) {
        if (const HandleBinding& binding = client.bindings[index];
            binding.type == BindingType::lock) {
          has_transaction_lock_ |= binding.has_transaction;
          is_waiting |= context.engine.has_request(binding.get_lock(context.engine));
        }
      });
  if (cursor && !is_waiting) {
    binding_cursor_ = *cursor;
    return false;
  }
  // The client's last wait may have ended after context.now was read.
  observation.idle_time = has_transaction_lock_ && !is_waiting
                              ? std::min(observation.idle_time, posix::read_boot_clock())
                              : kNever;
  activity_time = is_waiting ? context.now : activity_time;
  if (std::max(observation.idle_time, activity_time) <= context.now - timeout_) {
    terminate_client(client);
  }
  return true;
}

void IdleProcessMonitor::terminate_client(const ClientState& client) {
  const std::string reason =
      fmt::format("its transaction was idle for idle_transaction_timeout_ms={}", timeout_ / 1ms);
  log_.log_warning(fmt::format("terminated attached process {}: {}", client.process_id, reason));
  loop_.get_dispatcher().terminate_client(client.id, reason);
}

}  // namespace interlock::detail
