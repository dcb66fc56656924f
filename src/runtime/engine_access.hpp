// Access to a node's engine for the operator endpoints. Not part of the public API.
#pragma once

#include <functional>
#include <interlock/interlock.hpp>

namespace interlock {

class Engine;

// Calls function(engine) under the node's mutex, with the engine's time set, and then delivers the
// events and messages that it caused. All locking on the node waits meanwhile, so `function` must
// be short and must not call the public API. Thread-safe, also after the node has stopped.
void run_on_engine(Node& node, const std::function<void(Engine&)>& function);

}  // namespace interlock
