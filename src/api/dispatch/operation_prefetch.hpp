// Overlaps the cache misses of a client's next operations. See journal/crash-latency.md.
#pragma once

#include "dispatch/client_state.hpp"

namespace interlock::detail {

// With fewer transactions on a node, their records stay in the cache between their operations.
inline constexpr std::uint32_t kMinColdTransactionCount = 128;

// Starts to load the records that the next few operations of the client's next session name, unless
// an earlier call has covered the first of them. It changes no state but the reader's hint.
void prefetch_upcoming_operations(const Engine& engine, ClientState& client);

}  // namespace interlock::detail
