// HoldersQuery: counts the locks that block waiters, and keeps those that an operator needs to see.
#include <fmt/core.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "admin/lock_scan.hpp"
#include "admin/lock_tasks.hpp"
#include "lock/mode.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

bool is_held_longer(const LockEntry& first, const LockEntry& second) {
  return first.hold_age > second.hold_age;
}

class HoldersTask final : public QueryTask {
 public:
  HoldersTask(const NodeInspector& inspector, HoldersQuery query)
      : scan_(inspector, false), query_(std::move(query)) {
    std::sort(query_.waiting_transactions.begin(), query_.waiting_transactions.end());
    for (const ContendedName& name : query_.names) {
      blocking_modes_[name.name] = name.blocking_modes;
    }
  }

  std::optional<std::string> run_slice() override {
    for (LockEntry& holder : scan_.read_slice(std::bind_front(&HoldersTask::is_blocking, this))) {
      add_holder(std::move(holder));
    }
    return scan_.is_finished() ? std::optional(finish_report()) : std::nullopt;
  }

  Duration get_slice_gap() const override { return scan_.get_slice_gap(); }

 private:
  struct Group {
    std::uint64_t count = 0;
    std::vector<LockEntry> oldest_holders;
  };

  bool is_blocking(const LockDescription& lock) const {
    if (!lock.held_mode || *lock.held_mode == Mode::NL ||
        (!lock.range.is_whole() && !lock.has_blocked)) {
      return false;
    }
    const auto entry = blocking_modes_.find(lock.name);
    return entry != blocking_modes_.end() && (entry->second & get_mode_bit(*lock.held_mode)) != 0;
  }

  void add_holder(LockEntry holder) {
    Group& group = groups_[{holder.name, holder.held_mode.value_or(Mode::NL)}];
    ++group.count;
    // Only the caller can tell which ranges overlap a waiter, so `limit` does not cut them. They
    // leave a quarter of the entries to other holders.
    const bool is_range = !holder.range.value.get_view().is_whole();
    if (is_range && ++range_count_ > kMaxEntryCount / 4 * 3) {
      report_.is_truncated = true;
      return;
    }
    if (is_range || std::binary_search(query_.waiting_transactions.begin(),
                                       query_.waiting_transactions.end(), holder.transaction)) {
      if (reserve_entry()) {
        report_.holders.push_back(std::move(holder));
      }
      return;
    }
    // A heap with the youngest holder at the front.
    std::vector<LockEntry>& holders = group.oldest_holders;
    const bool has_capacity = holders.size() < query_.limit && reserve_entry();
    holders.push_back(std::move(holder));
    std::push_heap(holders.begin(), holders.end(), is_held_longer);
    if (!has_capacity) {
      std::pop_heap(holders.begin(), holders.end(), is_held_longer);
      holders.pop_back();
    }
  }

  bool reserve_entry() {
    const bool has_capacity = ++reserved_count_ <= kMaxEntryCount;
    report_.is_truncated |= !has_capacity;
    return has_capacity;
  }

  std::string finish_report() {
    for (auto& [key, group] : groups_) {
      report_.counts.push_back({key.first, key.second, group.count});
      std::move(group.oldest_holders.begin(), group.oldest_holders.end(),
                std::back_inserter(report_.holders));
    }
    return encode(report_);
  }

  LockScan scan_;
  HoldersQuery query_;
  // The keys point into query_.
  boost::unordered_flat_map<std::string_view, ModeMask, std::hash<std::string_view>>
      blocking_modes_;
  std::map<std::pair<std::string, Mode>, Group> groups_;
  std::uint64_t reserved_count_ = 0;
  std::uint64_t range_count_ = 0;
  HolderList report_;
};

}  // namespace

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const HoldersQuery& query) {
  if (std::max(query.names.size(), query.waiting_transactions.size()) > kMaxFilterCount) {
    throw ProtocolError(
        fmt::format("a query has at most {} names, and as many transactions", kMaxFilterCount));
  }
  return std::make_unique<HoldersTask>(inspector, query);
}

}  // namespace interlock::admin
