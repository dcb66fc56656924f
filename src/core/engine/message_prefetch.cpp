#include "engine/message_prefetch.hpp"

namespace interlock {
namespace {

// The records of this many requests, their locks and their transactions stay in a core's cache.
constexpr std::uint32_t kMaxCachedRequestCount = 1024;
// The same for a master's locks and their resources.
constexpr std::uint32_t kMaxCachedLockCount = 4096;

template <typename Field>
Field read_first_field(const Frame& frame) {
  Field field{};
  Decoder(frame.payload).read_message_field(field);
  return field;
}

// Needs is_uncached_answer().
LockId read_answered_lock(const Frame& frame) {
  Decoder decoder(frame.payload);
  MasterHandle handle = 0;
  LockId lock = LockId::none;
  decoder.read_message_field(handle);
  decoder.read_message_field(lock);
  return lock;
}

bool is_uncached_answer(const LockTable& table, const Frame& frame) {
  return frame.type == BoundMessage::kType ||
         ((frame.type == GrantedMessage::kType || frame.type == QueuedMessage::kType) &&
          table.get_requests().get_size() > kMaxCachedRequestCount);
}

// Needs a BlockingMessage.
LockId read_first_blocking_lock(const Frame& frame) {
  // A mode, and a count that nearly always has one byte. The result is only a hint.
  constexpr std::size_t kOffset = 2;
  LockId lock = LockId::none;
  if (frame.payload.size() >= kOffset + sizeof(lock)) {
    Decoder(frame.payload.substr(kOffset)).read_message_field(lock);
  }
  return lock;
}

bool is_routed(const Frame& frame) {
  return frame.type == AcquireMessage::kType || frame.type == RestoreMessage::kType;
}

bool has_uncached_locks(const Master& master) {
  return master.get_queues().get_locks().get_size() > kMaxCachedLockCount;
}

bool has_uncached_handle(const Master& master, const Frame& frame) {
  return (frame.type == ReleaseMessage::kType || frame.type == UpdateMessage::kType) &&
         has_uncached_locks(master);
}

// A message leads to two records, of which the first has the index of the second. Returns
// PrefetchedMessage::key.
std::uint64_t prefetch_first_record(const ServingRoles& serving, const LockTable& table,
                                    MemberId sender, const Frame& frame) {
  if (is_routed(frame)) {
    const HashedName name(read_first_field<Route>(frame).name);
    serving.master.get_resources().prefetch_slot(name.hash);
    serving.directory.prefetch_entry(name);
    return name.hash;
  }
  if (has_uncached_handle(serving.master, frame)) {
    const auto handle = read_first_field<MasterHandle>(frame);
    serving.master.get_queues().get_locks().prefetch_record(handle);
    return handle;
  }
  if (is_uncached_answer(table, frame)) {
    const PoolIndex lock = get_record_index(read_answered_lock(frame));
    table.get_locks().prefetch_record(lock);
    return lock;
  }
  if (frame.type == WitnessRecordMessage::kType) {
    const HashedName name(decode<WitnessRecordMessage>(frame.payload).name);
    if (const WitnessRecordSet* const records = serving.witness.find_record_set(sender)) {
      records->prefetch_slot(name.hash);
    }
    return name.hash;
  }
  if (frame.type == BlockingMessage::kType) {
    table.get_locks().prefetch_record(get_record_index(read_first_blocking_lock(frame)));
  }
  return 0;
}

// Returns the probable resource of a routed message, and otherwise 0.
PoolIndex prefetch_second_record(const ServingRoles& serving, const LockTable& table,
                                 MemberId sender, const PrefetchedMessage& message) {
  const Master& master = serving.master;
  const Pool<MasterLock>& locks = master.get_queues().get_locks();
  if (is_routed(message.frame)) {
    const PoolIndex resource = master.get_resources().prefetch_record(message.key);
    if (resource == 0) {
      serving.takeover.prefetch_records(message.key);
    }
    return resource;
  }
  if (has_uncached_handle(master, message.frame) && locks.contains(message.key)) {
    master.get_resources().get_records().prefetch_record(locks[message.key].resource);
  } else if (is_uncached_answer(table, message.frame) && table.get_locks().contains(message.key)) {
    table.get_requests().prefetch_record(table[message.key].request);
    table.get_transactions().get_records().prefetch_record(table[message.key].transaction);
  } else if (message.frame.type == WitnessRecordMessage::kType) {
    if (const WitnessRecordSet* const records = serving.witness.find_record_set(sender)) {
      records->prefetch_record(message.key);
    }
  }
  return 0;
}

}  // namespace

[[gnu::flatten]] MessageBatch take_message_batch(const ServingRoles& serving,
                                                 const LockTable& table, MemberId sender,
                                                 std::string_view& messages) {
  MessageBatch batch;
  std::string_view remainder = messages;
  while (batch.size() < batch.capacity() && !remainder.empty()) {
    const Frame frame = take_frame(remainder);
    batch.push_back({frame, prefetch_first_record(serving, table, sender, frame)});
  }
  messages = remainder;
  if (batch.size() == 1) {
    return batch;  // No other miss could overlap those of its handler.
  }
  boost::container::static_vector<PoolIndex, MessageBatch::static_capacity> resources;
  for (const PrefetchedMessage& message : batch) {
    if (const PoolIndex resource = prefetch_second_record(serving, table, sender, message)) {
      resources.push_back(resource);
    }
  }
  if (!has_uncached_locks(serving.master)) {
    return batch;
  }
  for (const PoolIndex resource : resources) {
    serving.master.get_queues().prefetch_holders(serving.master.get_resources()[resource].queues);
  }
  return batch;
}

}  // namespace interlock
