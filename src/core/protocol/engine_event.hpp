// What the engine tells the application.
#pragma once

#include <cstdint>
#include <interlock/interlock.hpp>

namespace interlock {

// Names this node's part of a transaction.
enum class TransactionHandle : std::uint64_t { none = 0 };

// Where an event goes. The engine only copies it, and emits no lock event for queue 0.
struct EventTarget {
  void* context = nullptr;
  std::uint32_t queue = 0;
};

// The events of the engine's own page locks go to NodeContext::page_events.
inline constexpr std::uint32_t kPageEventQueue = UINT32_MAX;

// Membership events and `fenced` have queue 0.
struct EngineEvent {
  std::uint32_t queue = 0;
  Event event;
};

}  // namespace interlock
