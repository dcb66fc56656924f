// Readable forms of protocol values, for the trace.
#pragma once

#include <string>
#include <string_view>

#include "engine/engine.hpp"

namespace interlock::simulator {

// `bytes` is one whole message. Returns its type name, then its fields in declaration order.
std::string format_message(std::string_view bytes);
std::string format_view(const View& view);
std::string_view get_phase_name(RebuildPhase phase);

}  // namespace interlock::simulator
