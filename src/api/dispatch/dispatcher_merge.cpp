// The operations of Dispatcher that serve the clients in the order of their calls, after a stall.
#include "dispatch/dispatcher.hpp"

namespace interlock::detail {
namespace {

// Bounds the further work of that loop iteration. Later operations run in ordinary rounds.
constexpr std::size_t kMaxMergedOperationCount = 8192;

}  // namespace

void Dispatcher::begin_merge() {
  merged_operation_count_ = 0;
  for (const std::unique_ptr<ClientState>& client : context_.clients) {
    if (client && !client->is_closed && client->reader.has_submissions() &&
        get_turn(*client) != FairShare::Turn::none && !context_.page.stop.is_stopped()) {
      run_client(*connections_[client->id], 0);  // Only begins a round of its reader.
      merged_clients_.push_back(client.get());
    }
  }
}

void Dispatcher::run_operations_before(MonotonicTime time) {
  const auto get_next_time = [](const ClientState* client) {
    return client->is_closed ? kNever : client->reader.get_next_call_time();
  };
  const std::size_t initial_count = merged_operation_count_;
  while (!merged_clients_.empty() && merged_operation_count_ < kMaxMergedOperationCount &&
         !context_.page.stop.is_stopped()) {
    const ClientState* const client = std::ranges::min(merged_clients_, {}, get_next_time);
    if (get_next_time(client) >= time) {
      break;
    }
    merged_operation_count_ += std::max<std::size_t>(run_client(*connections_[client->id], 1), 1);
  }
  if (merged_operation_count_ != initial_count) {
    context_.publisher.revoke_displaced_delegations();
  }
}

bool Dispatcher::end_merge() {
  merged_clients_.clear();
  return merged_operation_count_ != 0;
}

}  // namespace interlock::detail
