// Runs one task of a test to its end.
#pragma once

#include "ticketing/event_loop.hpp"

namespace ticketing {

// Returns false if the node was fenced first.
inline bool run_task(EventLoop& loop, const auto& task) {
  while (!task.is_done() && loop.run_iteration()) {
  }
  return task.is_done();
}

}  // namespace ticketing
