#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace interlock {

// Which node masters a resource that has no master.
enum class Placement : std::uint8_t { first_requester, directory_node, adaptive };

// Choices that affect speed only. Nodes with different policies work together.
struct MasterPolicy {
  Placement placement = Placement::first_requester;
  // How long a resource without locks keeps its master, and how many such resources a node keeps.
  Duration idle_resource_lifetime = std::chrono::seconds(4);
  std::uint32_t max_idle_resource_count = 65536;
};

}  // namespace interlock
