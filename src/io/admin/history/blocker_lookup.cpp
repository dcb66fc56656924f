#include "admin/history/blocker_lookup.hpp"

#include "admin/history/wait_summary.hpp"
#include "admin/node_exchange.hpp"
#include "base/text.hpp"
#include "config/key_file.hpp"
#include "lock/mode.hpp"

namespace interlock::admin {
namespace {

// The holder of a shorter wait is probably gone before its node answers.
constexpr std::int64_t kMinWaitMs = 50;
constexpr Duration kAnswerTimeout = std::chrono::milliseconds(500);

std::vector<NodeRequest> make_requests(const NodeInspector& inspector,
                                       const QueueHeadsQuery& query) {
  std::vector<NodeRequest> requests;
  for (const auto& [node, address] : inspector.list_member_addresses()) {
    const QueryHeader header{
        .cluster_id = inspector.config.cluster_id, .node = node, .type = QueueHeadsQuery::kType};
    requests.push_back({address, encode(header) + encode(query)});
  }
  return requests;
}

const LockEntry* find_first_request(const std::vector<QueueHeads>& reports, std::string_view name) {
  const LockEntry* first = nullptr;
  for (const QueueHeads& report : reports) {
    for (const LockEntry& request : report.first_requests) {
      if (request.name == name && (first == nullptr || precedes_in_queue(request, *first))) {
        first = &request;
      }
    }
  }
  return first;
}

// Queues are FIFO, so each request waits for the holders that conflict with the first one.
void set_blocker(WaitSummary& sample, const std::vector<QueueHeads>& reports,
                 const LockEntry& first) {
  const auto is_conflicting = [&first](const std::string& name, std::optional<Mode> mode) {
    return name == first.name && (get_conflict_mask(first.requested_mode.value_or(Mode::NL)) &
                                  get_mode_bit(mode.value_or(Mode::NL))) != 0;
  };
  sample.first_request = describe_waiter(first);
  const LockEntry* oldest = nullptr;
  for (const QueueHeads& report : reports) {
    for (const HolderCount& count : report.counts) {
      sample.holder_count += is_conflicting(count.name, count.mode) ? count.count : 0;
    }
    for (const LockEntry& holder : report.holders) {
      if (!is_conflicting(holder.name, holder.held_mode)) {
        continue;
      }
      if (!holder.range.value.get_view().overlaps(first.range.value.get_view())) {
        --sample.holder_count;
      } else if ((holder.node != first.node || holder.lock != first.lock) &&
                 (oldest == nullptr || holder.hold_age > oldest->hold_age)) {
        oldest = &holder;
      }
    }
  }
  if (oldest != nullptr) {
    sample.holder = describe_holder(*oldest);
  }
}

}  // namespace

void add_blockers(const NodeInspector& inspector, std::vector<WaitSummary>& samples,
                  const std::stop_token& stop_token) {
  QueueHeadsQuery query;
  std::vector<WaitSummary*> selected_samples;
  for (WaitSummary& sample : samples) {
    if (!sample.name.empty() && sample.longest_wait_ms >= kMinWaitMs) {
      query.names.push_back(unescape_bytes(sample.name).value_or(""));
      selected_samples.push_back(&sample);
    }
  }
  if (query.names.empty()) {
    return;
  }
  const std::vector<PresharedKey> keys = load_current_keys(inspector.config.key_file).keys;
  std::vector<QueueHeads> reports;
  for (const Result<std::string>& answer :
       exchange_messages(inspector.config.key_file, keys, make_requests(inspector, query),
                         kAnswerTimeout, [&stop_token] { return stop_token.stop_requested(); })) {
    reports.push_back(decode_answer<QueueHeads>(answer));
  }
  for (std::size_t index = 0; index < query.names.size(); ++index) {
    if (const LockEntry* first = find_first_request(reports, query.names[index])) {
      set_blocker(*selected_samples[index], reports, *first);
    }
  }
}

}  // namespace interlock::admin
