// The settings of a server.
#pragma once

#include <functional>

#include "ticketing/page_cache.hpp"

namespace ticketing {

// The points at which a server's death is hardest to recover from.
enum class FaultPoint : std::uint8_t {
  after_seat,
  before_ticket,
  before_adoption,
  after_page_rebuild,
  before_recovery_completion,
};

// Switches for the demo, the benchmark and the tests. A real database has none of them.
struct TestOptions {
  // Both corrupt the data. They prove that the audit can fail.
  bool skips_row_locks = false;
  bool skips_recovery = false;
  // `server` is the one whose log has the booking.
  std::function<void(FaultPoint, const Booking&, interlock::NodeId server)> on_fault_point =
      [](auto, const auto&, auto) {};
  // Called after each join, and with null before that node is destroyed.
  std::function<void(interlock::Node*)> on_node_change = [](auto) {};
};

struct DatabaseOptions {
  PageCacheOptions cache;
  // A checkpoint starts when the log has twice this many records, and keeps this many. More save
  // page writes, and fewer shorten a recovery. At most kLogCapacity / 2.
  std::size_t checkpoint_record_count = kLogCapacity / 4;
  TestOptions test;
};

}  // namespace ticketing
