// Overlaps the cache misses of the messages in one packet. See journal/engine-throughput.md.
#pragma once

#include <boost/container/static_vector.hpp>

#include "recovery/serving_roles.hpp"

namespace interlock {

struct PrefetchedMessage {
  Frame frame;
  // The hash of a routed message's name, or the handle of a ReleaseMessage or UpdateMessage.
  std::uint64_t key = 0;
};

// About as many cache misses as a core can have in progress.
using MessageBatch = boost::container::static_vector<PrefetchedMessage, 32>;

// Removes the first few of `messages`, and starts to load the master's records that they name. The
// records of an answer need no prefetch, since the requester wrote them one round trip ago. Throws
// ProtocolError.
MessageBatch take_message_batch(const ServingRoles& serving, std::string_view& messages);

}  // namespace interlock
