// For tests: writes a history from a script, and checks it.
//
// Each line is `TIME_MS NODE VERB ARGUMENT...`. Node N runs as incarnation 1.
//   request LOCK MODE NAME [TRANSACTION]   the default transaction is the node's own
//   hold LOCK MODE NAME [TRANSACTION]      a request and its grant
//   wait LOCK MODE NAME [TRANSACTION]      a request and its `queued`
//   convert LOCK MODE, queued LOCK, granted LOCK MODE, failed LOCK STATUS, release LOCK
//   thrashing LOCK, which is a refusal with that cause
//   drained, fence NODE, close, finish     finish is Ending::outcomes_received
//   recovery NODE                          the handler completes
//   rebuild                                NODE completes one
//   crash                                  the file is not closed
//   blocking                               first for NODE: its file has blocking calls
//   ordered                                first for NODE: its file has ordered calls
//   kill, pause, isolate, stop_disk...     a fault of NODE
// A NAME that ends with #BEGIN:END is that range of the name.
// Other files are closed 1 ms after the script's last time.
#pragma once

#include <string_view>

#include "checker/checker.hpp"

namespace interlock::checker {

CheckReport check_script(std::string_view script, const CheckOptions& options = {});

}  // namespace interlock::checker
