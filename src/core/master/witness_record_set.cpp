#include "master/witness_record_set.hpp"

#include <string>

#include "master/master.hpp"

namespace interlock {
namespace {

// A revocable lock hands out copies of the value block, so even in CR it excludes a writer.
ModeMask get_modes_excluded_by(WitnessRecord record) {
  return get_conflict_mask(combine_modes(record.mode, record.requested_mode)) |
         (record.requested_mode != Mode::NL ? kUnknownRequest : 0) |
         (record.is_revocable ? get_mode_bit(Mode::PW) : 0);
}

}  // namespace

void WitnessRecordSet::apply_record(const WitnessRecordMessage& message) {
  if (!is_valid_qualified_name(message.name)) {
    throw ProtocolError(
        fmt::format("a witness record has a name of invalid size={}", message.name.size()));
  }
  const HashedName name(message.name);
  const std::uint32_t key = message.handle << 1 | (message.witness_record.is_assignment ? 1 : 0);
  const PoolIndex head = find_head(name);
  PoolIndex index = head;
  if (head != 0 && records_[head].key != key) {
    index = followers_.find(get_follower_hash(name, key), [&](PoolIndex follower) {
      return records_[follower].key == key && has_name(follower, name);
    });
  }
  if (!message.witness_record.is_empty()) {
    index = index != 0 ? index : insert_record(name, head, key);
    ranges_.set_range(index, message.range.value);
    Record& record = records_[index];
    record.witness_record = message.witness_record;
    record.generation = get_generation(record.shard);
  } else if (index != 0) {
    erase_record(name, head, index);
  }
}

PoolIndex WitnessRecordSet::insert_record(const HashedName& name, PoolIndex head,
                                          std::uint32_t key) {
  const PoolIndex index = records_.allocate();
  Record& record = records_[index];
  names_.assign(record.name, name.bytes);
  record.shard = get_shard(name);
  record.key = key;
  if (head == 0) {
    record.links = {index, index};
    heads_.insert(name.hash, index);
  } else {
    IndexList<Record>::insert_after(records_, head, index);
    followers_.insert(get_follower_hash(name, key), index);
  }
  return index;
}

void WitnessRecordSet::erase_record(const HashedName& name, PoolIndex head, PoolIndex index) {
  const ListLinks links = records_[index].links;
  if (index != head) {
    followers_.erase(get_follower_hash(name, records_[index].key), index);
  } else {
    heads_.erase(name.hash, index);
    if (links.next != index) {
      followers_.erase(get_follower_hash(name, records_[links.next].key), links.next);
      heads_.insert(name.hash, links.next);
    }
  }
  records_[links.previous].links.next = links.next;
  records_[links.next].links.previous = links.previous;
  names_.clear(records_[index].name);
  ranges_.set_range(index, {});
  records_.free(index);
}

void WitnessRecordSet::reset_shards(const std::vector<ShardId>& shards) {
  generations_.resize(kShardCount);
  for (const ShardId shard : shards) {
    ++generations_[shard];
  }
  obsolete_cursor_ = 0;
}

bool WitnessRecordSet::erase_obsolete_records(std::uint32_t slot_count) {
  const ScanCursor cursor = records_.scan(obsolete_cursor_, slot_count, [this](PoolIndex index) {
    if (is_obsolete(records_[index])) {
      const HashedName name(records_[index].name.get_view());
      erase_record(name, find_head(name), index);
    }
  });
  obsolete_cursor_ = cursor.value_or(0);
  return cursor.has_value();
}

WitnessRecordSet::Bound WitnessRecordSet::get_bound(const HashedName& name, RangeView range) const {
  Bound bound;
  const PoolIndex head = find_head(name);
  for (PoolIndex index = head; index != 0;) {
    const Record& record = records_[index];
    if (!is_obsolete(record) && (range.is_whole() || ranges_.get_range(index).overlaps(range))) {
      bound.is_assigned |= record.witness_record.is_assignment;
      bound.has_retained_lock |=
          is_retained(record.witness_record.mode, record.witness_record.is_persistent);
      bound.excluded_modes |=
          record.witness_record.is_assignment ? 0 : get_modes_excluded_by(record.witness_record);
    }
    index = record.links.next != head ? record.links.next : 0;
  }
  return bound;
}

std::vector<WitnessRecordSet::TakenRecord> WitnessRecordSet::take_records(const HashedName& name) {
  std::vector<TakenRecord> witness_records;
  while (const PoolIndex head = find_head(name)) {
    if (!is_obsolete(records_[head])) {
      witness_records.push_back(
          {records_[head].witness_record, EncodedRange(ranges_.get_range(head))});
    }
    erase_record(name, head, head);
  }
  return witness_records;
}

bool WitnessRecordSet::drain_names(std::uint32_t slot_count,
                                   const std::function<void(const HashedName&)>& visit) {
  const ScanCursor cursor = records_.scan(drain_cursor_, slot_count, [&](PoolIndex index) {
    const std::string name(records_[index].name.get_view());  // `visit` frees the record.
    visit(HashedName(name));
  });
  drain_cursor_ = cursor.value_or(0);
  return cursor.has_value();
}

void WitnessRecordSet::trim_memory(TrimBudget& budget) {
  records_.trim_memory(budget);
  names_.trim_memory(budget);
  ranges_.trim_memory(budget);
  heads_.trim_memory(budget);
  followers_.trim_memory(budget);
}

}  // namespace interlock
