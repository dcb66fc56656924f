#include "engine/message_prefetch.hpp"

#include <boost/container/static_vector.hpp>

namespace interlock {
namespace {

// About as many cache misses as a core can have in progress.
constexpr std::size_t kBatchSize = 32;

// A message leads to two records, of which the first has the index of the second.
class PrefetchBatch {
 public:
  PrefetchBatch(ServingRoles& serving, const LockTable& table)
      : directory_(serving.directory),
        resources_(serving.master.get_resources()),
        master_locks_(serving.master.get_queues().get_locks()),
        table_(table) {}

  void prefetch_first_record(const Frame& frame) {
    Decoder decoder(frame.payload);
    if (frame.type == AcquireMessage::kType) {
      const HashedName name(read_field<Route>(decoder).name);
      resources_.prefetch_slot(hashes_.emplace_back(name.hash));
      directory_.prefetch_entry(name);
    } else if (frame.type == ReleaseMessage::kType || frame.type == UpdateMessage::kType) {
      master_locks_.prefetch_record(handles_.emplace_back(read_field<MasterHandle>(decoder)));
    } else if (frame.type == GrantedMessage::kType || frame.type == RefusedMessage::kType) {
      if (frame.type == GrantedMessage::kType) {
        read_field<MasterHandle>(decoder);
      }
      table_.get_locks().prefetch_record(
          locks_.emplace_back(get_record_index(read_field<LockId>(decoder))));
    }
  }

  void prefetch_second_records() const {
    for (const std::uint64_t hash : hashes_) {
      resources_.prefetch_record(hash);
    }
    for (const MasterHandle handle : handles_) {
      if (master_locks_.contains(handle)) {
        resources_.get_records().prefetch_record(master_locks_[handle].resource);
      }
    }
    for (const PoolIndex lock : locks_) {
      if (table_.get_locks().contains(lock)) {
        table_.get_requests().prefetch_record(table_.get_locks()[lock].request);
      }
    }
  }

 private:
  template <typename Field>
  static Field read_field(Decoder& decoder) {
    Field field{};
    decoder.read(field);
    return field;
  }

  const Directory& directory_;
  const ResourceTable& resources_;
  const Pool<MasterLock>& master_locks_;
  const LockTable& table_;
  boost::container::static_vector<std::uint64_t, kBatchSize> hashes_;
  boost::container::static_vector<MasterHandle, kBatchSize> handles_;
  boost::container::static_vector<PoolIndex, kBatchSize> locks_;
};

}  // namespace

[[gnu::flatten]] std::size_t prefetch_message_records(ServingRoles& serving, const LockTable& table,
                                                      std::string_view messages) {
  PrefetchBatch batch(serving, table);
  std::string_view remainder = messages;
  for (std::size_t count = 0; count < kBatchSize && !remainder.empty(); ++count) {
    batch.prefetch_first_record(take_frame(remainder));
  }
  batch.prefetch_second_records();
  return messages.size() - remainder.size();
}

}  // namespace interlock
