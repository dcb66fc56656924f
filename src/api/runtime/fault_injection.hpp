// Network faults for tests and benchmarks, with no privileges. Not part of the public API.
#pragma once

#include <interlock/interlock.hpp>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

// Makes `node` exchange nothing with `peers`, as in a silent partition: both engines see silence,
// no refused connection and no lost byte. Replaces the previous set, so 0 heals. Disk traffic is
// not affected. Thread-safe.
void set_blocked_peers(Node& node, NodeMask peers);

// Makes `node` hold each message to another node for `delay`, which must not decrease between
// calls. Disk traffic is not affected. Thread-safe.
void set_send_delay(Node& node, Duration delay);

}  // namespace interlock
