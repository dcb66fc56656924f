// The operations of Dispatcher that serve the clients in the order of their calls, after a stall.
#include "dispatch/dispatcher.hpp"

namespace interlock::detail {
namespace {

// Bounds the work of one loop iteration, in operations.
constexpr std::size_t kMaxMergeSliceSize = 8192;

}  // namespace

void Dispatcher::begin_merge() {
  merged_clients_.clear();
  for (const std::unique_ptr<ClientState>& client : context_.clients) {
    if (client && !client->is_closed && client->reader.has_submissions() &&
        get_turn(*client) != FairShare::Turn::none && !context_.page.stop.is_stopped()) {
      run_client(*connections_[client->id], 0);  // Only begins a round of its reader.
      merged_clients_.push_back(
          {client.get(), client->reader.get_ticket_end(), client->reader.get_max_round_size()});
    }
  }
}

bool Dispatcher::run_operations_before(MonotonicTime time) {
  const auto get_next_time = [](const MergedClient& merged) {
    return merged.client->is_closed || merged.remaining_count == 0
               ? kNever
               : merged.client->reader.get_next_call_time(merged.ticket_end);
  };
  const std::size_t initial_count = merged_operation_count_;
  bool is_finished = true;
  while (is_finished && !merged_clients_.empty() && !context_.page.stop.is_stopped()) {
    MergedClient& merged = *std::ranges::min_element(merged_clients_, {}, get_next_time);
    if (get_next_time(merged) >= time) {
      break;
    }
    is_finished = merged_operation_count_ < kMaxMergeSliceSize;
    if (is_finished) {
      --merged.remaining_count;
      const std::size_t count = run_client(*connections_[merged.client->id], 1);
      merged_operation_count_ += std::max<std::size_t>(count, 1);
      // The peers' heartbeats wait behind the merged operations, and a series of such steps would
      // get this node evicted. So the rest of the backlog competes with the peers as usual.
      if (count >= kMaxMergeSliceSize) {
        merged_clients_.clear();
        must_skip_round_ = true;
      }
    }
  }
  if (merged_operation_count_ != initial_count) {
    context_.publisher.revoke_displaced_delegations();
  }
  return is_finished;
}

}  // namespace interlock::detail
