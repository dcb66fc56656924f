// PurgeQuery and PreparedQuery, which one node runs for the whole cluster.
#include <fmt/core.h>

#include "admin/lock_tasks.hpp"
#include "admin/ranking.hpp"
#include "base/text.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

// Runs Engine::start_query(), and polls for its end.
class ClusterQueryTask final : public QueryTask {
 public:
  using ReportEncoder = std::function<std::string(StatusCode, const EncodedList<LockDetails>&)>;

  ClusterQueryTask(const NodeInspector& inspector, const LockQuery& query,
                   ReportEncoder encode_report)
      : inspector_(inspector),
        name_(query.filter.name),
        query_(query),
        encode_report_(std::move(encode_report)) {
    query_.filter.name = name_;
  }

  std::optional<std::string> run_slice() override {
    std::optional<StatusCode> status;
    inspector_.run_on_engine([&](Engine& engine) {
      if (!entries_) {
        start_query(engine);
      }
      status = *status_;
    });
    return status ? std::optional(encode_report_(*status, *entries_)) : std::nullopt;
  }

 private:
  void start_query(Engine& engine) {
    entries_ = std::make_shared<EncodedList<LockDetails>>();
    const Status status = engine.start_query(
        query_, entries_, [result = status_](StatusCode code) { *result = code; });
    if (!status.is_ok()) {
      *status_ = status.get_code();
    }
  }

  const NodeInspector& inspector_;
  const std::string name_;
  LockQuery query_;
  ReportEncoder encode_report_;
  // The engine writes these two until the query ends, which can be after this task.
  std::shared_ptr<EncodedList<LockDetails>> entries_;
  std::shared_ptr<std::optional<StatusCode>> status_ =
      std::make_shared<std::optional<StatusCode>>();
};

LockQueryType get_lock_query_type(PreparedAction action) {
  switch (action) {
    case PreparedAction::list_transactions:
      return LockQueryType::list_prepared;
    case PreparedAction::list_locks:
      return LockQueryType::list_prepared_locks;
    case PreparedAction::end_transaction:
      return LockQueryType::end_prepared;
  }
  throw ProtocolError(fmt::format("action {} is unknown", static_cast<int>(action)));
}

}  // namespace

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const PurgeQuery& query) {
  return std::make_unique<ClusterQueryTask>(
      inspector,
      LockQuery{.type = LockQueryType::purge_orphans,
                .filter = {query.prefix, query.transaction, !query.is_whole_name},
                .restarts_timeout = true},
      [](StatusCode status, const EncodedList<LockDetails>& orphans) {
        return encode(PurgeReport{orphans.count_elements(), status == StatusCode::ok});
      });
}

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const PreparedQuery& query) {
  const auto encode_report = [&inspector, query](StatusCode status,
                                                 const EncodedList<LockDetails>& entries) {
    PreparedReport report{.status = status, .entries = entries.decode_elements()};
    report.match_count = report.entries.size();
    keep_first(report.entries, std::min(query.limit, kMaxEntryCount),
               [](const LockDetails& first, const LockDetails& second) {
                 return first.name < second.name;
               });
    for (const LockDetails& lock : report.entries) {
      report.ranges.value.push_back(*encode_range(lock.range));
    }
    if (query.action == PreparedAction::end_transaction && report.match_count != 0) {
      inspector.run_on_engine([&](Engine& /*engine*/) {
        inspector.log_action(
            fmt::format("an operator ran `interlock end-prepared`: global_id={} lock_count={}",
                        escape_bytes(query.global_id), report.match_count));
      });
    }
    return encode(report);
  };
  return std::make_unique<ClusterQueryTask>(
      inspector,
      LockQuery{get_lock_query_type(query.action),
                {.name = query.global_id,
                 .is_prefix = query.action == PreparedAction::list_transactions}},
      encode_report);
}

}  // namespace interlock::admin
