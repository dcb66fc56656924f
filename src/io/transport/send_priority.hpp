// Which packets a node sends first while they wait for its send thread.
#pragma once

#include <cstdint>

namespace interlock::transport {

// It orders the connections, and never the bytes of one connection.
enum class SendPriority : std::uint8_t { normal, high };

}  // namespace interlock::transport
