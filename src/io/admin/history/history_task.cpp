#include "admin/history/history_task.hpp"

#include <algorithm>

#include "admin/history/history_files.hpp"
#include "admin/history/wait_summary.hpp"
#include "admin/name_filter.hpp"
#include "base/text.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

class HistoryTask final : public QueryTask {
 public:
  HistoryTask(const NodeConfig& node, const HistoryQuery& query, LockspaceTable lockspaces)
      : reader_(get_history_file(node), query.since_ms, query.until_ms),
        query_(query),
        lockspaces_(std::move(lockspaces)) {}

  std::optional<std::string> run_slice() override {
    for (WaitSummary& sample : reader_.read_samples()) {
      if (matches_name(sample) && matches_label(sample)) {
        table_.add_summary(std::move(sample), false);
      }
    }
    if (!reader_.is_finished()) {
      return std::nullopt;
    }
    return encode(
        HistoryReport{table_.take_summaries(kMaxSummaryCount), reader_.get_status().get_message()});
  }

 private:
  bool matches_name(const WaitSummary& sample) const {
    return matches_name_filter(lockspaces_, query_, unescape_bytes(sample.name).value_or(""));
  }

  bool matches_label(const WaitSummary& sample) const {
    const auto has_label = [this](const WaitParticipant& participant) {
      return participant.label.find(query_.label_part) != std::string::npos;
    };
    return query_.label_part.empty() || (sample.holder && has_label(*sample.holder)) ||
           (sample.first_request && has_label(*sample.first_request)) ||
           std::ranges::any_of(sample.waiters, has_label, &WaiterGroup::oldest_request);
  }

  HistoryReader reader_;
  HistoryQuery query_;
  LockspaceTable lockspaces_;
  SummaryTable table_;
};

}  // namespace

std::unique_ptr<QueryTask> create_history_task(const NodeConfig& node, const HistoryQuery& query,
                                               LockspaceTable lockspaces) {
  return std::make_unique<HistoryTask>(node, query, std::move(lockspaces));
}

}  // namespace interlock::admin
