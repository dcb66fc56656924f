#include "directory/report_table.hpp"

#include <algorithm>

namespace interlock {

void ReportTable::install_view(bool has_master_change) {
  const View& view = context_.view;
  std::vector<Entry> entries;
  const auto add_entry = [&](MemberId member) {
    const Entry* entry = find_entry(member);
    const std::uint32_t join_epoch = get_incarnation_number(member);
    entries.push_back(entry != nullptr ? *entry : Entry{member, join_epoch});
  };
  visit_nodes(view.nodes, [&](NodeId node) { add_entry(view.members[node]); });
  for (const Departure& departure : view.departures) {
    add_entry(departure.member);
    entries.back().departure_epoch = std::min(entries.back().departure_epoch, view.epoch);
  }
  entries_ = std::move(entries);
  if (std::exchange(epoch_, view.epoch) != view.epoch) {
    flushed_nodes_ = restored_nodes_ = 0;
  }
  if (has_master_change) {
    master_change_epoch_ = view.epoch;
  }
  update_unreported_nodes();
  ++version_;
}

void ReportTable::record_flush_marker(MemberId sender, std::uint32_t epoch) {
  sender_epochs_[get_node(sender)] = epoch;
  flush_times_[get_node(sender)] = context_.now;
  flushed_nodes_ |= epoch == epoch_ ? get_node_bit(get_node(sender)) : 0;
  ++version_;
}

// A flush marker leaves its sender as the epoch begins, so it relates the two clocks. As for
// leases, their rates may differ by 1/32.
MonotonicTime ReportTable::get_submission_time(MemberId origin, std::optional<Duration> age) const {
  const NodeId node = get_node(origin);
  if (!age) {
    return context_.now;
  }
  constexpr Duration kMaxAge = std::chrono::years(1);  // Prevents an overflow.
  const Duration bounded_age = std::clamp(*age, -kMaxAge, kMaxAge);
  const MonotonicTime flush_time =
      (flushed_nodes_ & get_node_bit(node)) != 0 ? flush_times_[node] : context_.now;
  return std::min(context_.now, flush_time - bounded_age + std::chrono::abs(bounded_age) / 32);
}

void ReportTable::update_unreported_nodes() {
  unreported_nodes_ = 0;
  for (const Entry& entry : entries_) {
    if (!has_reported(entry) && context_.view.contains(entry.member)) {
      unreported_nodes_ |= get_node_bit(get_node(entry.member));
    }
  }
}

void ReportTable::record_report(MemberId sender, std::uint32_t epoch) {
  for (Entry& entry : entries_) {
    if (entry.member == sender) {
      entry.report_epoch = std::max(entry.report_epoch, epoch);
    }
  }
  restored_nodes_ |= epoch == epoch_ ? get_node_bit(get_node(sender)) : 0;
  update_unreported_nodes();
  ++version_;
}

void ReportTable::record_lapse(MemberId member) {
  for (Entry& entry : entries_) {
    entry.has_lapsed = entry.has_lapsed || entry.member == member;
  }
  ++version_;
}

void ReportTable::record_expiry(MemberId member) {
  for (Entry& entry : entries_) {
    entry.is_expired = entry.is_expired || entry.member == member;
  }
  ++version_;
}

void ReportTable::record_repair(MemberId member) {
  for (Entry& entry : entries_) {
    entry.is_repaired = entry.is_repaired || entry.member == member;
  }
  ++version_;
}

const ReportTable::Entry* ReportTable::find_entry(MemberId member) const {
  const auto entry = std::find_if(entries_.begin(), entries_.end(),
                                  [member](const Entry& other) { return other.member == member; });
  return entry != entries_.end() ? &*entry : nullptr;
}

bool ReportTable::has_lapsed(MemberId member) const {
  const Entry* entry = find_entry(member);
  return entry == nullptr || entry->has_lapsed || entry->is_expired;
}

bool ReportTable::is_expired(MemberId member) const {
  const Entry* entry = find_entry(member);
  return entry == nullptr || entry->is_expired;
}

bool ReportTable::is_repaired(MemberId member) const {
  const Entry* entry = find_entry(member);
  return entry == nullptr || entry->is_repaired;
}

bool ReportTable::has_reported(MemberId member) const {
  const Entry* entry = find_entry(member);
  return entry == nullptr || has_reported(*entry);
}

bool ReportTable::have_all_reported(Coverage coverage, NodeMask ignored_nodes) const {
  return std::ranges::all_of(entries_, [&](const Entry& entry) {
    return has_reported(entry) || entry.is_covered(coverage) || is_member_on(entry, ignored_nodes);
  });
}

bool ReportTable::have_all_reported_or_expired(NodeMask ignored_nodes) const {
  return std::ranges::all_of(entries_, [&](const Entry& entry) {
    return has_reported(entry) || entry.is_expired || is_member_on(entry, ignored_nodes);
  });
}

}  // namespace interlock
