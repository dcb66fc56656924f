#include "recovery/lock_query_client.hpp"

#include <algorithm>
#include <tuple>

#include "base/status_macros.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxQueryCount = 65536;

// Holders, queued conversions, queued new requests, and then the requests without a position.
auto get_queue_key(const ReportedLock& lock) {
  const LockDetails& details = lock.details;
  const bool is_pending = details.requested_mode.has_value();
  return std::tuple(std::string_view(details.name), is_pending, is_pending && lock.sequence == 0,
                    !details.held_mode, lock.sequence, details.owner, details.transaction);
}

}  // namespace

Status LockQueryClient::start_query(const LockQuery& query, Output output, EventTarget target) {
  INTERLOCK_RETURN_IF_ERROR(validate_query(query));
  if (queries_.size() >= kMaxQueryCount) {
    return {StatusCode::retryable,
            fmt::format("this node has {} unanswered lock queries", kMaxQueryCount)};
  }
  const std::uint64_t id = ++last_query_id_;
  queries_[id] = {query.type,
                  std::string(query.filter.name),
                  query.filter.transaction,
                  query.filter.is_prefix,
                  std::move(output),
                  target,
                  context_.now};
  if (!is_suspended_) {
    send_query(id, queries_[id]);
  }
  return {};
}

void LockQueryClient::send_query(std::uint64_t id, const Query& query) {
  if (query.type == LockQueryType::resource) {
    context_.outbox.send(shard_map_.get_directory_node(HashedName(query.name)),
                         ResourceQuery{{context_.view.epoch, context_.self, query.name}, id});
  } else {
    barrier_.start_barrier([this, id] { select_orphans(id); });
  }
}

void LockQueryClient::select_orphans(std::uint64_t id) {
  const auto entry = queries_.find(id);
  if (entry == queries_.end()) {
    return;
  }
  Query& query = entry->second;
  const bool is_first_selection = query.locks.empty();
  query.unpurged_locks.clear();
  bool has_retained_orphan = false;
  orphans_.get_registry().visit_orphans({query.name, query.transaction, query.is_prefix},
                                        [&](MemberId owner, const PersistentLock& lock) {
                                          const bool is_retained = !context_.view.contains(owner);
                                          has_retained_orphan = has_retained_orphan || is_retained;
                                          query.unpurged_locks.push_back({owner, lock.lock});
                                          if (is_first_selection) {
                                            query.locks.push_back({{.name = lock.name,
                                                                    .owner = get_incarnation(owner),
                                                                    .transaction = lock.transaction,
                                                                    .label = lock.label,
                                                                    .held_mode = lock.mode,
                                                                    .is_persistent = true,
                                                                    .is_orphan = true,
                                                                    .is_retained = is_retained}});
                                          }
                                        });
  if (query.type != LockQueryType::purge_orphans || query.unpurged_locks.empty()) {
    finish_query(id, StatusCode::ok);
  } else if (has_retained_orphan) {
    finish_query(id, StatusCode::retryable);
  } else {
    send_next_purge(id, query);
  }
}

// One part at a time, so that a large purge stalls no node.
void LockQueryClient::send_next_purge(std::uint64_t id, Query& query) {
  std::vector<LockReference>& locks = query.unpurged_locks;
  const MemberId owner = locks.back().owner;
  OwnerQuery part{.origin = context_.self, .query = id, .is_purge = true};
  for (; !locks.empty() && locks.back().owner == owner &&
         std::ssize(part.locks) < kMaxLocksPerMessage;
       locks.pop_back()) {
    part.locks.push_back(locks.back().lock);
  }
  ++query.part_count;
  context_.send(owner, part);
}

void LockQueryClient::handle_report(MemberId /*sender*/, const LockQueryReport& report) {
  const auto entry = queries_.find(report.query);
  if (entry == queries_.end()) {
    return;
  }
  Query& query = entry->second;
  for (const auto& [details, sequence] : report.locks) {
    if (details.name.size() > kMaxNameSize || details.label.size() > kMaxLabelSize) {
      throw ProtocolError("a reported lock has a name or a label of more than 255 bytes");
    }
  }
  query.locks.insert(query.locks.end(), report.locks.begin(), report.locks.end());
  query.part_count += report.part_count;
  if (!query.unpurged_locks.empty()) {
    send_next_purge(report.query, query);
  }
  if (report.ends_part && ++query.finished_part_count == query.part_count) {
    // The master may not know of its demotion. A serving member then announces the new epoch first.
    barrier_.start_barrier([this, id = report.query] {
      if (queries_.contains(id)) {
        finish_query(id, StatusCode::ok);
      }
    });
  }
}

void LockQueryClient::finish_query(std::uint64_t id, StatusCode status) {
  Query query = std::move(queries_.extract(id).mapped());
  if (!std::ranges::is_sorted(query.locks, {}, get_queue_key)) {
    std::ranges::stable_sort(query.locks, {}, get_queue_key);
  }
  for (ReportedLock& lock : query.locks) {
    query.output->push_back(std::move(lock.details));
  }
  context_.emit_event(query.target, {.type = EventType::released, .status = status});
}

void LockQueryClient::begin_epoch() {
  is_suspended_ = true;
  for (auto& [id, query] : std::exchange(queries_, {})) {
    query.part_count = query.finished_part_count = 0;
    if (query.type != LockQueryType::purge_orphans) {  // A purge may have taken effect.
      query.locks.clear();
    }
    queries_[++last_query_id_] = std::move(query);
  }
}

void LockQueryClient::resume_queries() {
  if (std::exchange(is_suspended_, false)) {
    for (const auto& [id, query] : queries_) {
      send_query(id, query);
    }
  }
}

void LockQueryClient::fail_older(MonotonicTime time, StatusCode status) {
  while (!queries_.empty() && queries_.begin()->second.start_time <= time) {
    finish_query(queries_.begin()->first, status);
  }
}

}  // namespace interlock
