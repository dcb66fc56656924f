#include "recovery/retained_lock_service.hpp"

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>

#include "protocol/reserved_names.hpp"

namespace interlock {
namespace {

// With the longest names and ranges, a report stays below kMaxPayloadSize.
constexpr std::size_t kMaxReportedLockCount = 448;
// One report covers this many slices of records, most of which are only read.
constexpr std::uint32_t kScannedSliceCount = 8;

}  // namespace

bool RetainedLockService::can_answer_query() const {
  return !queries_.empty() &&
         (queries_.front().second.epoch != context_.view.epoch ||
          reports_.is_expired(queries_.front().second.owner)) &&
         reports_.have_serving_members_reported() && takeover_.is_up_to_date() &&
         !retained_locks_.has_background_work();
}

bool RetainedLockService::can_check_requests() const {
  return (request_cursor_ || !master_.get_fail_fast_locks().empty() ||
          (!context_.view.departures.empty() && checked_version_ != reports_.get_version())) &&
         takeover_.get_applied_version() == reports_.get_version() &&
         !retained_locks_.has_urgent_work();
}

bool RetainedLockService::has_urgent_work() const {
  return can_answer_query() || can_check_requests();
}

void RetainedLockService::run_urgent_slice() {
  if (can_answer_query()) {
    if (const auto& [sender, query] = queries_.front(); query.epoch == context_.view.epoch) {
      answer_query(sender, query);
    }
    queries_.pop_front();
  }
  if (can_check_requests()) {
    check_requests();
  }
}

void RetainedLockService::answer_query(MemberId sender, const RetainedLockQuery& query) {
  RetainedLockReport report{query.epoch, query.query};
  if (query.released_name.empty()) {
    report.next_cursor = query.cursor;
  } else if (const PoolIndex resource = resources_.find(HashedName(query.released_name))) {
    master_.release_retained_locks(resource, query.owner);
  }
  for (std::uint32_t count = 0; count < kScannedSliceCount * context_.slice_size &&
                                report.next_cursor && report.locks.size() < kMaxReportedLockCount;
       ++count) {
    report.next_cursor = queues_.get_locks().scan(*report.next_cursor, 1, [&](PoolIndex lock) {
      const MasterLock& record = queues_.get_lock(lock);
      if (record.owner != query.owner) {
        return;
      }
      // A handler can adopt every lock that it lists.
      const std::string_view name = resources_[record.resource].name.get_view();
      if (!is_reserved_name(context_.view.lockspaces.remove_tag(name),
                            context_.view.protocol_version)) {
        report.locks.push_back({std::string(name), record.held_mode.value_or(Mode::NL),
                                record.is_persistent, decode_range(queues_.get_range(lock))});
      }
    });
  }
  context_.send(sender, report);
}

void RetainedLockService::check_requests() {
  boost::unordered_flat_map<PoolIndex, Blockage> blockages;
  const auto get_blockage = [&](PoolIndex resource) {
    const auto [entry, is_new] = blockages.try_emplace(resource);
    return is_new ? entry->second = find_blockage(resource) : entry->second;
  };
  const auto has_ranges = [this](PoolIndex resource) {
    return queues_.has_ranges(resources_[resource].queues);
  };
  const auto check_request = [&](PoolIndex index) {
    const PendingRequest& pending = queues_.get_requests()[index];
    const MasterLock& record = queues_.get_lock(pending.lock);
    if (!can_fail_request(pending.lock)) {
      return;
    }
    if (has_ranges(record.resource)) {
      if (scanned_range_resources_.insert(record.resource).second) {
        check_range_requests(record.resource);
      }
      return;
    }
    const Blockage blockage = get_blockage(record.resource);
    // A deferred request may still be granted, and is checked again if it is queued.
    const bool is_behind_blocked_request =
        pending.sequence != 0 &&
        (record.held_mode ? blockage.conversion_sequence < pending.sequence
                          : blockage.conversion_sequence != UINT64_MAX ||
                                blockage.waiter_sequence < pending.sequence);
    if (is_behind_blocked_request || (blockage.modes & get_mode_bit(pending.request.mode)) != 0) {
      report_conflict(pending.lock);
    }
  };
  std::set<PoolIndex> range_resources;
  for (const PoolIndex lock : std::exchange(master_.get_fail_fast_locks(), {})) {
    if (!queues_.get_locks().contains(lock) || queues_.get_lock(lock).request == 0) {
      continue;
    }
    const MasterLock& record = queues_.get_lock(lock);
    if (has_ranges(record.resource)) {
      range_resources.insert(record.resource);
      continue;
    }
    check_request(record.request);
    // The first conversion that waits for the recovery goes ahead of every new request.
    if (record.held_mode && queues_.get_requests()[record.request].sequence ==
                                get_blockage(record.resource).conversion_sequence) {
      queues_.visit_waiters(resources_[record.resource].queues, check_request);
    }
  }
  for (const PoolIndex resource : range_resources) {
    check_range_requests(resource);
  }
  if (!request_cursor_ &&
      std::exchange(checked_version_, reports_.get_version()) != reports_.get_version()) {
    request_cursor_ = 0;
  }
  if (request_cursor_) {
    request_cursor_ =
        queues_.get_requests().scan(*request_cursor_, context_.slice_size, check_request);
    if (!request_cursor_) {
      scanned_range_resources_.clear();
    }
  }
}

void RetainedLockService::check_range_requests(PoolIndex resource_index) {
  const Resource& resource = resources_[resource_index];
  const auto check_lock = [this](PoolIndex lock) {
    if (can_fail_request(lock)) {
      report_conflict(lock);
    }
  };
  if (may_lack_retained_lock(resource)) {
    queues_.visit_locks(resource.queues, check_lock);
    return;
  }
  std::ranges::for_each(
      queues_.find_blocked_requests(
          resource.queues, std::bind_front(&RetainedLockService::is_awaiting_recovery, this)),
      check_lock);
}

bool RetainedLockService::can_fail_request(PoolIndex lock) const {
  const MasterLock& record = queues_.get_lock(lock);
  if (record.request == 0) {
    return false;
  }
  const ModeRequest request = queues_.get_requests()[record.request].request;
  return request.has_flag(kFailIfRetained) &&
         (!record.held_mode || !is_at_least(*record.held_mode, request.mode));
}

void RetainedLockService::report_conflict(PoolIndex lock) {
  const MasterLock& record = queues_.get_lock(lock);
  master_.get_witness_link().send_to_owner(
      record.owner, record.resource,
      RetainedLockConflict{record.id, queues_.get_requests()[record.request].request.attempt});
}

bool RetainedLockService::may_lack_retained_lock(const Resource& resource) const {
  const auto has_unreported_locks = [this](const Departure& departure) {
    return departure.needs_recovery && !reports_.has_reported(departure.member);
  };
  return resource.is_frozen &&
         std::ranges::any_of(context_.view.departures, has_unreported_locks) &&
         reports_.have_all_reported_or_expired();
}

bool RetainedLockService::is_awaiting_recovery(const MasterLock& holder) const {
  if (context_.view.contains(holder.owner) || !reports_.is_expired(holder.owner)) {
    return false;
  }
  const std::vector<Departure>& departures = context_.view.departures;
  const auto departure = std::ranges::find(departures, holder.owner, &Departure::member);
  return departure != departures.end() && departure->needs_recovery;
}

RetainedLockService::Blockage RetainedLockService::find_blockage(PoolIndex resource_index) const {
  const Resource& resource = resources_[resource_index];
  Blockage blockage{may_lack_retained_lock(resource) ? kAllModesMask : ModeMask{0}};
  queues_.visit_holders(resource.queues, get_conflict_mask(Mode::EX), [&](PoolIndex lock) {
    if (const MasterLock& record = queues_.get_lock(lock); is_awaiting_recovery(record)) {
      blockage.modes |= get_conflict_mask(record.held_mode.value_or(Mode::NL));
    }
  });
  if (blockage.modes != 0) {
    blockage.conversion_sequence =
        queues_.find_first_sequence(resource.queues, true, blockage.modes);
    blockage.waiter_sequence = queues_.find_first_sequence(resource.queues, false, blockage.modes);
  }
  return blockage;
}

}  // namespace interlock
