// The recovery handler: finishes or undoes the half-written bookings of a fenced server.
#pragma once

#include "ticketing/storage.hpp"
#include "ticketing/test_options.hpp"

namespace ticketing {

struct RecoveryResult {
  unsigned finished_count = 0;
  unsigned undone_count = 0;
};

// Handles `recovery_requested` for `fenced_server`. It may be interrupted at any instruction, by a
// crash or by StatusError with `fenced`; the next handler then continues from the logs.
RecoveryResult recover_server(interlock::Node& node, interlock::Incarnation fenced_server,
                              const TestOptions& test_options);

// A failed server's persistent locks on a schema that it mastered itself cannot be listed or
// released, so its recovery leaves them as orphans. Call it after each rebuild.
void purge_schema_orphans(interlock::Node& node);

}  // namespace ticketing
