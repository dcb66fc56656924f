#include "master/resource_table.hpp"

#include "protocol/takeover_messages.hpp"

namespace interlock {
namespace {

// Expiry runs this much late, so that one wake-up serves many resources.
constexpr int kExpirySlackDivisor = 512;
constexpr std::size_t kExpiryPrefetchDistance = 3;
constexpr std::size_t kEntryPrefetchDistance = 16;

}  // namespace

PoolIndex ResourceTable::create(const HashedName& name) {
  ++idle_count_;
  return resources_.insert(name);
}

void ResourceTable::mark_assigned(PoolIndex index, const HashedName& name) {
  resources_[index].is_assigned = true;
  mark_displaced(index);
  resources_[index].usage.set_leader(context_.get_local_node(), policy_.remaster_threshold - 1);
  std::uint8_t& count = assigned_counts_[get_filter_index(name)];
  count += count != UINT8_MAX ? 1 : 0;
}

void ResourceTable::mark_busy(ResourceIndex index) {
  Resource& resource = resources_[index];
  idle_count_ -= resource.is_idle ? 1 : 0;
  resource.is_idle = false;
  resource.was_used = true;
}

void ResourceTable::mark_idle(ResourceIndex index) {
  Resource& resource = resources_[index];
  idle_count_ += resource.is_idle ? 0 : 1;
  resource.is_idle = true;
  // A master that no longer leads the requests only adds a hop, so it returns the resource.
  if (resource.is_assigned && policy_.placement == Placement::adaptive &&
      resource.usage.get_leader() != context_.get_local_node() && can_erase(index)) {
    erase(index);
  } else if (resource.expiry_ticket == 0) {
    schedule_expiry(index);
    // Paying for expiry here keeps the bound at any request rate.
    for (int count = 0; count < 2 && is_over_limit(); ++count) {
      check_oldest_entry();
    }
  }
}

void ResourceTable::erase(ResourceIndex index) {
  const HashedName name = get_name(index);
  const NodeId directory_node = shard_map_.get_directory_node(name);
  if (directory_node != context_.get_local_node()) {
    context_.outbox.send(directory_node,
                         RemoveMessage{name.bytes, context_.fencing_clock.get_last_token()});
  } else if (resources_[index].is_assigned) {
    if (const auto witness = shard_map_.find_witness(get_shard(name), directory_node)) {
      context_.outbox.send_held(
          *witness, WitnessRecordMessage{index, {.is_assignment = true}, false, name.bytes});
    }
  }
  erase_record(index, name);
}

void ResourceTable::erase_unregistered(PoolIndex index) { erase_record(index, get_name(index)); }

void ResourceTable::erase_record(ResourceIndex index, const HashedName& name) {
  INTERLOCK_CHECK(
      LockQueues::is_empty(resources_[index].queues) && !resources_[index].is_restricted(),
      "resource={} is erased while in use", index);
  if (resources_[index].is_assigned) {
    std::uint8_t& count = assigned_counts_[get_filter_index(name)];
    count -= count != UINT8_MAX ? 1 : 0;
  }
  idle_count_ -= resources_[index].is_idle ? 1 : 0;
  displaced_resources_.erase(index);
  resources_.erase(index, name);
}

void ResourceTable::clear() {
  resources_.clear();
  displaced_resources_.clear();
  expiry_queue_.clear();
  assigned_counts_ = {};
  idle_count_ = 0;
}

void ResourceTable::schedule_expiry(ResourceIndex index) {
  Resource& resource = resources_[index];
  last_ticket_ = last_ticket_ % kMaxTicket + 1;
  resource.expiry_ticket = last_ticket_;
  resource.was_used = false;
  expiry_queue_.push_back({context_.now + policy_.idle_resource_lifetime, index, last_ticket_});
}

MonotonicTime ResourceTable::get_next_deadline() const {
  if (!is_erasure_allowed_ || expiry_queue_.empty()) {
    return kNever;
  }
  if (is_over_limit()) {
    return context_.now;
  }
  return expiry_queue_.front().time + policy_.idle_resource_lifetime / kExpirySlackDivisor;
}

void ResourceTable::expire_idle_resources() {
  for (std::uint32_t count = 0; count < context_.slice_size; ++count) {
    if (!is_erasure_allowed_ || expiry_queue_.empty() ||
        (expiry_queue_.front().time > context_.now && !is_over_limit())) {
      return;
    }
    check_oldest_entry();
  }
}

// The record of an entry is loaded first, and its slot in the index once the name is in the cache.
void ResourceTable::prefetch_expiring_resources() const {
  if (expiry_queue_.size() <= kEntryPrefetchDistance) {
    return;
  }
  prefetch_cache_line(&expiry_queue_[kEntryPrefetchDistance]);
  get_records().prefetch_record(expiry_queue_[2 * kExpiryPrefetchDistance].index);
  if (const PoolIndex index = expiry_queue_[kExpiryPrefetchDistance].index;
      get_records().contains(index) && !resources_[index].was_used) {
    prefetch_slot(get_name(index).hash);
  }
}

[[gnu::flatten, gnu::noinline]] void ResourceTable::check_oldest_entry() {
  prefetch_expiring_resources();
  const ExpiryEntry entry = expiry_queue_.front();
  expiry_queue_.pop_front();
  if (!get_records().contains(entry.index) ||
      resources_[entry.index].expiry_ticket != entry.ticket) {
    return;
  }
  Resource& resource = resources_[entry.index];
  resource.expiry_ticket = 0;
  if (!can_erase(entry.index)) {
    return;  // mark_idle() schedules it again.
  }
  if (resource.was_used) {
    schedule_expiry(entry.index);
  } else {
    erase(entry.index);
  }
}

}  // namespace interlock
