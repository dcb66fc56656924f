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

WitnessRecordSet::Bound get_record_bound(WitnessRecord record) {
  return {.excluded_modes = record.is_assignment ? ModeMask{0} : get_modes_excluded_by(record),
          .is_assigned = record.is_assignment,
          .has_retained_lock = is_retained(record.mode, record.is_persistent)};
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
    if (index != 0) {
      remove_from_group(head, index);
    } else {
      if (head != 0 && first_groups_.get_element(head) == 0) {
        add_to_group(head, head);
      }
      index = insert_record(name, head, key);
    }
    ranges_.set_range(index, message.range.value);
    Record& record = records_[index];
    record.witness_record = message.witness_record;
    record.generation = get_generation(record.shard);
    if (record.links.next != index) {
      add_to_group(head, index);
    }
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
  remove_from_group(head, index);
  const ListLinks links = records_[index].links;
  if (index != head) {
    followers_.erase(get_follower_hash(name, records_[index].key), index);
  } else {
    heads_.erase(name.hash, index);
    if (links.next != index) {
      followers_.erase(get_follower_hash(name, records_[links.next].key), links.next);
      heads_.insert(name.hash, links.next);
      first_groups_.exchange_element(links.next, first_groups_.exchange_element(head, 0));
    }
  }
  records_[links.previous].links.next = links.next;
  records_[links.next].links.previous = links.previous;
  names_.clear(records_[index].name);
  ranges_.set_range(index, {});
  records_.free(index);
}

PoolIndex WitnessRecordSet::find_group(IndexList<Group> groups, PoolIndex index) const {
  const Bound bound = get_record_bound(records_[index].witness_record);
  PoolIndex group = groups.get_front();
  while (group != 0 && (groups_[group].bound != bound ||
                        groups_[group].generation != records_[index].generation)) {
    group = groups.get_next(groups_, group);
  }
  return group;
}

void WitnessRecordSet::add_to_group(PoolIndex head, PoolIndex index) {
  IndexList<Group> groups(first_groups_.get_element(head));
  PoolIndex group = find_group(groups, index);
  if (group == 0) {
    group = groups_.allocate();
    groups_[group] = {.bound = get_record_bound(records_[index].witness_record),
                      .generation = records_[index].generation};
    groups.push_back(groups_, group);
    first_groups_.exchange_element(head, groups.get_front());
  }
  if (ranges_.get_range(index).is_whole()) {
    ++groups_[group].plain_record_count;
  } else {
    forest_.insert_record(groups_[group].range_records, index);
  }
}

void WitnessRecordSet::remove_from_group(PoolIndex head, PoolIndex index) {
  IndexList<Group> groups(first_groups_.get_element(head));
  if (groups.is_empty()) {
    return;
  }
  const PoolIndex group_index = find_group(groups, index);
  INTERLOCK_CHECK(group_index != 0, "witness record={} is in no group", index);
  Group& group = groups_[group_index];
  if (ranges_.get_range(index).is_whole()) {
    --group.plain_record_count;
  } else {
    forest_.erase_record(group.range_records, index);
  }
  if (group.plain_record_count == 0 && group.range_records == 0) {
    groups.erase(groups_, group_index);
    groups_.free(group_index);
    first_groups_.exchange_element(head, groups.get_front());
  }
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
  const PoolIndex head = find_head(name);
  if (head == 0) {
    return {};
  }
  const Record& record = records_[head];
  const IndexList<Group> groups(first_groups_.get_element(head));
  if (groups.is_empty()) {
    return !is_obsolete(record) && ranges_.get_range(head).overlaps(range)
               ? get_record_bound(record.witness_record)
               : Bound();
  }
  Bound bound;
  groups.visit_all(groups_, [&](PoolIndex index) {
    const Group& group = groups_[index];
    if (group.generation == get_generation(record.shard) &&
        (group.plain_record_count != 0 || forest_.has_overlap(group.range_records, range))) {
      bound.excluded_modes |= group.bound.excluded_modes;
      bound.is_assigned |= group.bound.is_assigned;
      bound.has_retained_lock |= group.bound.has_retained_lock;
    }
  });
  return bound;
}

std::vector<WitnessRecordSet::TakenRecord> WitnessRecordSet::take_records(const HashedName& name,
                                                                          std::uint64_t max_count) {
  std::vector<TakenRecord> witness_records;
  for (PoolIndex head = find_head(name); head != 0 && max_count != 0; --max_count) {
    const PoolIndex index = records_[head].links.next;
    if (!is_obsolete(records_[index])) {
      witness_records.push_back(
          {records_[index].witness_record, EncodedRange(ranges_.get_range(index))});
    }
    erase_record(name, head, index);
    head = index != head ? head : 0;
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
  return get_size() != 0;
}

void WitnessRecordSet::trim_memory(TrimBudget& budget) {
  records_.trim_memory(budget);
  names_.trim_memory(budget);
  ranges_.trim_memory(budget);
  forest_.trim_memory(budget);
  groups_.trim_memory(budget);
  first_groups_.trim_memory(budget);
  heads_.trim_memory(budget);
  followers_.trim_memory(budget);
}

}  // namespace interlock
