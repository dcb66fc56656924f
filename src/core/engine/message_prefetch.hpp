// Overlaps the cache misses of the messages in one packet. See journal/engine-throughput.md.
#pragma once

#include "recovery/serving_roles.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

// Starts to load the records that the first few of `messages` name, and returns the size of those
// messages. Changes nothing. Throws ProtocolError.
std::size_t prefetch_message_records(ServingRoles& serving, const LockTable& table,
                                     std::string_view messages);

}  // namespace interlock
