// Turns the first SIGINT or SIGTERM into an exception, so that the run removes its temporary files.
// A second signal ends the process at once.
#pragma once

namespace interlock::bench {

void install_interruption_handler();
// Throws std::runtime_error once a signal has arrived.
void require_no_interruption();

}  // namespace interlock::bench
