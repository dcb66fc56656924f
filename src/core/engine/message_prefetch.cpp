#include "engine/message_prefetch.hpp"

namespace interlock {
namespace {

template <typename Field>
Field read_first_field(const Frame& frame) {
  Field field{};
  Decoder(frame.payload).read_message_field(field);
  return field;
}

bool is_routed(const Frame& frame) {
  return frame.type == AcquireMessage::kType || frame.type == RestoreMessage::kType;
}

bool has_master_handle(const Frame& frame) {
  return frame.type == ReleaseMessage::kType || frame.type == UpdateMessage::kType;
}

// A message leads to two records, of which the first has the index of the second. Returns
// PrefetchedMessage::key.
std::uint64_t prefetch_first_record(const ServingRoles& serving, const Frame& frame) {
  if (is_routed(frame)) {
    const HashedName name(read_first_field<Route>(frame).name);
    serving.master.get_resources().prefetch_slot(name.hash);
    serving.directory.prefetch_entry(name);
    serving.takeover.prefetch_records(name.hash);
    return name.hash;
  }
  if (has_master_handle(frame)) {
    const auto handle = read_first_field<MasterHandle>(frame);
    serving.master.get_queues().get_locks().prefetch_record(handle);
    return handle;
  }
  return 0;
}

void prefetch_second_record(const Master& master, const PrefetchedMessage& message) {
  const Pool<MasterLock>& locks = master.get_queues().get_locks();
  if (is_routed(message.frame)) {
    master.get_resources().prefetch_record(message.key);
  } else if (has_master_handle(message.frame) && locks.contains(message.key)) {
    master.get_resources().get_records().prefetch_record(locks[message.key].resource);
  }
}

}  // namespace

[[gnu::flatten]] MessageBatch take_message_batch(const ServingRoles& serving,
                                                 std::string_view& messages) {
  MessageBatch batch;
  std::string_view remainder = messages;
  while (batch.size() < batch.capacity() && !remainder.empty()) {
    const Frame frame = take_frame(remainder);
    batch.push_back({frame, prefetch_first_record(serving, frame)});
  }
  messages = remainder;
  for (const PrefetchedMessage& message : batch) {
    prefetch_second_record(serving.master, message);
  }
  return batch;
}

}  // namespace interlock
