// The periodic work of the disk service's listener.
#pragma once

namespace interlock::disk {

// Starts a thread that ends expired handshakes and reloads the key file, until the process ends.
void start_listener_timers();

}  // namespace interlock::disk
