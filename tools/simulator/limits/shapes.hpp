// The workloads of interlock-limits-bench. Each makes one structure of the engine large.
#pragma once

#include <span>

#include "simulator/limits/timed_cluster.hpp"

namespace interlock::simulator {

struct Shape {
  std::string_view name;
  std::size_t max_size = 0;
  // Builds the structure, injects `fault`, and ends every lock.
  void (*run)(TimedCluster& cluster, std::size_t size, TimedCluster::Fault fault) = nullptr;
};

std::span<const Shape> get_shapes();

}  // namespace interlock::simulator
