// PurgeQuery: releases the matching orphans of the whole cluster.
#include "admin/lock_tasks.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

class PurgeTask final : public QueryTask {
 public:
  PurgeTask(const NodeInspector& inspector, PurgeQuery query)
      : inspector_(inspector), query_(std::move(query)) {}

  std::optional<std::string> run_slice() override {
    std::optional<StatusCode> status;
    inspector_.run_on_engine([&](Engine& engine) {
      if (!orphans_) {
        start_purge(engine);
      }
      status = *status_;
    });
    return status ? std::optional(
                        encode(PurgeReport{orphans_->count_elements(), status == StatusCode::ok}))
                  : std::nullopt;
  }

 private:
  void start_purge(Engine& engine) {
    orphans_ = std::make_shared<EncodedList<LockDetails>>();
    const Status status =
        engine.start_query({.type = LockQueryType::purge_orphans,
                            .filter = {query_.prefix, query_.transaction, !query_.is_whole_name},
                            .restarts_timeout = true},
                           orphans_, [result = status_](StatusCode code) { *result = code; });
    if (!status.is_ok()) {
      *status_ = status.get_code();
    }
  }

  const NodeInspector& inspector_;
  PurgeQuery query_;
  // The engine writes these two until the purge ends, which can be after this task.
  std::shared_ptr<EncodedList<LockDetails>> orphans_;
  std::shared_ptr<std::optional<StatusCode>> status_ =
      std::make_shared<std::optional<StatusCode>>();
};

}  // namespace

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector, const PurgeQuery& query) {
  return std::make_unique<PurgeTask>(inspector, query);
}

}  // namespace interlock::admin
