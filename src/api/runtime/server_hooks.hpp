// What the node's own socket server needs beyond the public API.
#pragma once

#include <interlock/interlock.hpp>

#include "posix/file_descriptor.hpp"

namespace interlock {

// Answers the ATTACH command that `socket` has sent, and serves that process. `node` is one that
// this process has opened. Thread-safe.
void attach_process(Node& node, posix::FileDescriptor socket);

// No release waits for the later writes of `queue`. For a caller that serves many clients on one
// queue, and keeps the order of each by itself.
void disable_write_ordering(CompletionQueue& queue);

}  // namespace interlock
