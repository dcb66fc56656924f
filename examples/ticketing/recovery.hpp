// The recovery handler. It redoes what a failed server has committed, and never needs an undo.
#pragma once

#include "ticketing/options.hpp"

namespace ticketing {

struct RecoveryResult {
  unsigned replayed_record_count = 0;
  unsigned rebuilt_page_count = 0;  // Those that lacked a committed change on the disk.
};

// Handles `recovery_requested`: writes each page that the log of `fenced_server` changes, empties
// that log, and calls complete_recovery(). Until then, the server's retained locks hide the rest.
//
// Every step can be repeated, and a page is rebuilt from all logs. So the same steps cover several
// failed servers, a failed handler and a cold start. One recovery runs at a time.
Task<RecoveryResult> recover_server(EventLoop& loop, interlock::Incarnation fenced_server,
                                    const TestOptions& test_options);

}  // namespace ticketing
