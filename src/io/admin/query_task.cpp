#include "admin/query_task.hpp"

#include <fmt/core.h>

#include "admin/history/history_task.hpp"
#include "admin/lock_tasks.hpp"
#include "admin/transaction_log.hpp"
#include "base/text.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

class SingleSliceTask final : public QueryTask {
 public:
  explicit SingleSliceTask(std::function<std::string()> answer) : answer_(std::move(answer)) {}
  std::optional<std::string> run_slice() override { return answer_(); }

 private:
  std::function<std::string()> answer_;
};

// Copies one cycle per slice, newest first. A cycle that is resolved meanwhile shifts the others
// away from the newest, so one may be read twice but none is skipped.
class DeadlocksTask final : public QueryTask {
 public:
  DeadlocksTask(const NodeInspector& inspector, const DeadlocksQuery& query)
      : inspector_(inspector), limit_(query.limit) {}

  std::optional<std::string> run_slice() override {
    std::optional<DeadlockReport> deadlock;
    inspector_.run_on_engine([&](const Engine& engine) {
      const std::deque<DeadlockReport>& recent = engine.get_recent_deadlocks();
      if (read_count_ < recent.size()) {
        deadlock = recent[recent.size() - ++read_count_];
      }
    });
    if (!deadlock || report_.size() >= limit_ || participant_count_ >= kMaxEntryCount) {
      return encode(report_);
    }
    if (std::none_of(report_.begin(), report_.end(), [&](const DeadlockReport& other) {
          return other.time == deadlock->time && encode(other) == encode(*deadlock);
        })) {
      participant_count_ += deadlock->cycle.size();
      report_.push_back(*std::move(deadlock));
    }
    return std::nullopt;
  }

 private:
  const NodeInspector& inspector_;
  std::uint32_t limit_;
  std::size_t read_count_ = 0;
  std::size_t participant_count_ = 0;
  DeadlocksQuery::Report report_;
};

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const StatusQuery& query) {
  return std::make_unique<SingleSliceTask>(
      [&inspector, query] { return encode(inspector.make_report(query)); });
}

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const AbortQuery& query) {
  return std::make_unique<SingleSliceTask>([&inspector, query] {
    AbortReport report;
    inspector.run_on_engine([&](Engine& engine) {
      const std::optional<std::string> description =
          describe_transaction(inspector, engine, query.transaction);
      const std::uint64_t prior_count = engine.get_statistics().cancelled_count;
      report.part_count = engine.abort_transaction(query.transaction);
      report.cancelled_count = engine.get_statistics().cancelled_count - prior_count;
      if (description || report.part_count != 0) {
        inspector.log_action(fmt::format(
            "an operator ran `interlock abort`: {} cancelled_count={}",
            description.value_or("transaction=" + format_transaction_id(query.transaction)),
            report.cancelled_count));
      }
    });
    return encode(report);
  });
}

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector,
                                       const DeadlocksQuery& query) {
  return std::make_unique<DeadlocksTask>(inspector, query);
}

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const HistoryQuery& query) {
  return create_history_task(*inspector.config.find_node(inspector.node), query,
                             inspector.get_lockspaces());
}

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const QuiesceQuery& query) {
  return std::make_unique<SingleSliceTask>([&inspector, query] {
    QuiesceReport report;
    inspector.run_on_engine([&](Engine&) { report = inspector.set_quiescing(query.is_quiescing); });
    return encode(report);
  });
}

void check_header(const NodeInspector& inspector, const QueryHeader& header) {
  if (header.version < kMinProtocolVersion || header.version > kOperatorProtocolVersion + 1) {
    throw ProtocolError(
        fmt::format("{} {}, not {}", kVersionRefusal, kOperatorProtocolVersion, header.version));
  }
  if (header.cluster_id != inspector.config.cluster_id || header.node != inspector.node) {
    throw ProtocolError(fmt::format("this is node {} of cluster {}, not node {} of cluster {}",
                                    inspector.node, inspector.config.cluster_id, header.node,
                                    escape_bytes(header.cluster_id.substr(0, 128))));
  }
}

// Ignores trailing bytes, so that later versions can add fields.
template <typename Query>
std::unique_ptr<QueryTask> decode_task(const NodeInspector& inspector, Decoder& decoder) {
  Query query;
  decoder.read(query);
  return create_task(inspector, query);
}

}  // namespace

std::unique_ptr<QueryTask> create_query_task(const NodeInspector& inspector,
                                             std::string_view message) {
  Decoder decoder(message);
  QueryHeader header;
  decoder.read(header);
  check_header(inspector, header);
  switch (header.type) {
    case QueryType::status:
      return decode_task<StatusQuery>(inspector, decoder);
    case QueryType::activity:
      return decode_task<ActivityQuery>(inspector, decoder);
    case QueryType::locks:
      return decode_task<LocksQuery>(inspector, decoder);
    case QueryType::waits:
      return decode_task<WaitsQuery>(inspector, decoder);
    case QueryType::holders:
      return decode_task<HoldersQuery>(inspector, decoder);
    case QueryType::deadlocks:
      return decode_task<DeadlocksQuery>(inspector, decoder);
    case QueryType::terminate:
      return decode_task<TerminateQuery>(inspector, decoder);
    case QueryType::queue_heads:
      return decode_task<QueueHeadsQuery>(inspector, decoder);
    case QueryType::history:
      return decode_task<HistoryQuery>(inspector, decoder);
    case QueryType::purge:
      return decode_task<PurgeQuery>(inspector, decoder);
    case QueryType::prepared:
      return decode_task<PreparedQuery>(inspector, decoder);
    case QueryType::quiesce:
      return decode_task<QuiesceQuery>(inspector, decoder);
    case QueryType::abort:
      return decode_task<AbortQuery>(inspector, decoder);
  }
  throw ProtocolError(fmt::format("query type {} is unknown", static_cast<int>(header.type)));
}

}  // namespace interlock::admin
