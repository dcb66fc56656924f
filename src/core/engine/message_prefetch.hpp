// Overlaps the cache misses of the messages in one packet. See journal/engine-throughput.md.
#pragma once

#include <boost/container/static_vector.hpp>

#include "recovery/serving_roles.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

struct PrefetchedMessage {
  Frame frame;
  // The hash of the message's name, or the index of the first record that it names.
  std::uint64_t key = 0;
};

// About as many cache misses as a core can have in progress.
using MessageBatch = boost::container::static_vector<PrefetchedMessage, 32>;

// Removes the first few of `messages`, and starts to load the records that they name. Those of an
// answer have left the cache if the node has a backlog. Throws ProtocolError.
MessageBatch take_message_batch(const ServingRoles& serving, const LockTable& table,
                                MemberId sender, std::string_view& messages);

}  // namespace interlock
