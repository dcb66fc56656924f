// Switches for the demo and the tests. A real database has none of them.
#pragma once

#include <functional>

#include "ticketing/storage.hpp"

namespace ticketing {

// The points at which a server's death is hardest to recover from.
enum class FaultPoint : std::uint8_t {
  after_seat,
  before_ticket,
  before_adoption,
  before_recovery_completion,
  after_recovery_completion,
};

struct TestOptions {
  // Both corrupt the data. They prove that the audit can fail.
  bool skips_row_locks = false;
  bool skips_recovery = false;
  std::function<void(FaultPoint, const LogRecord&)> on_fault_point = [](auto, const auto&) {};
};

}  // namespace ticketing
