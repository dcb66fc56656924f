// LocksQuery and WaitsQuery: counts the matching locks, and keeps the first ones.
#include "admin/lock_scan.hpp"
#include "admin/lock_tasks.hpp"
#include "admin/name_filter.hpp"
#include "admin/ranking.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

struct LockSelection {
  bool selects_pending_only = false;
  std::function<bool(const LockDescription&)> matches;
  bool (*precedes)(const LockEntry&, const LockEntry&) = nullptr;
  std::size_t limit = 0;
};

class LockListTask final : public QueryTask {
 public:
  LockListTask(const NodeInspector& inspector, LockSelection selection)
      : scan_(inspector, selection.selects_pending_only), selection_(std::move(selection)) {}

  std::optional<std::string> run_slice() override {
    std::vector<LockEntry> entries = scan_.read_slice([this](const LockDescription& lock) {
      const bool is_match = selection_.matches(lock);
      report_.match_count += is_match ? 1 : 0;
      return is_match && (!last_kept_name_ || lock.name <= *last_kept_name_);
    });
    std::vector<LockEntry>& locks = report_.locks;
    std::move(entries.begin(), entries.end(), std::back_inserter(locks));
    if (locks.size() > 2 * selection_.limit || scan_.is_finished()) {
      keep_first(locks, selection_.limit, selection_.precedes);
      if (selection_.precedes == precedes_by_name) {
        last_kept_name_ = locks.empty() ? "" : locks.back().name;
      }
    }
    return scan_.is_finished() ? std::optional(encode(report_)) : std::nullopt;
  }

  Duration get_slice_gap() const override { return scan_.get_slice_gap(); }

 private:
  LockScan scan_;
  LockSelection selection_;
  // Once the list is full, a lock with a greater name need not be copied on the engine thread.
  std::optional<std::string> last_kept_name_;
  LockList report_;
};

}  // namespace

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const LocksQuery& query) {
  const auto matches = [query, table = inspector.get_lockspaces()](const LockDescription& lock) {
    return matches_name_filter(table, query, lock.name) &&
           (!query.transaction || lock.transaction == *query.transaction) &&
           (!query.selects_orphans_only || lock.is_orphan);
  };
  return std::make_unique<LockListTask>(
      inspector, LockSelection{query.selects_pending_only, matches, precedes_by_name,
                               std::min(query.limit, kMaxEntryCount)});
}

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const WaitsQuery& query) {
  const auto matches = [query](const LockDescription& lock) {
    return lock.sequence != 0 || lock.wait_age >= query.unanswered_age;
  };
  const auto is_older = [](const LockEntry& first, const LockEntry& second) {
    return first.wait_age > second.wait_age;
  };
  return std::make_unique<LockListTask>(inspector,
                                        LockSelection{true, matches, is_older, kMaxEntryCount});
}

}  // namespace interlock::admin
