#include "recovery/lock_query_client.hpp"

#include <algorithm>
#include <tuple>

#include "base/status_macros.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxQueryCount = 65536;
// The other members answer a round in one step, so this limits their stalls and send queues. A name
// has at most one round.
constexpr std::size_t kMaxUnansweredRoundCount = 16;
// Includes the rounds that await their barrier, and so the slowest member. start_rounds() takes
// time quadratic in it.
constexpr std::size_t kMaxRoundCount = 128;

// Holders, queued conversions, queued new requests, and then the requests without a position.
auto get_queue_key(const ReportedLock& lock) {
  const LockDetails& details = lock.details;
  const bool is_pending = details.requested_mode.has_value();
  return std::tuple(std::string_view(details.name), is_pending, is_pending && lock.sequence == 0,
                    !details.held_mode, lock.sequence, details.owner, details.transaction);
}

void sort_reported_locks(std::vector<ReportedLock>& locks) {
  if (!std::ranges::is_sorted(locks, {}, get_queue_key)) {
    std::ranges::stable_sort(locks, {}, get_queue_key);
  }
}

}  // namespace

Status LockQueryClient::start_query(const LockQuery& query, Output output,
                                    std::function<void(StatusCode)> handle_end) {
  INTERLOCK_RETURN_IF_ERROR(validate_query(query));
  if (queries_.size() >= kMaxQueryCount) {
    return {RetryCause::limit,
            fmt::format("this node has {} unanswered lock queries", kMaxQueryCount)};
  }
  const std::uint64_t id = ++last_query_id_;
  queries_[id] = {query.type,
                  std::string(query.filter.name),
                  query.filter.transaction,
                  query.filter.is_prefix,
                  query.restarts_timeout,
                  std::move(output),
                  std::move(handle_end),
                  context_.now};
  if (query.type != LockQueryType::resource) {
    orphans_.schedule_after_barrier([this, id] { read_orphans(id); });
  } else {
    enqueue_query(id, queries_[id].name);
    start_rounds();
  }
  return {};
}

void LockQueryClient::enqueue_query(std::uint64_t id, const std::string& name) {
  const auto [entry, is_new] = waiting_queries_.try_emplace(name);
  entry->second.push_back(id);
  if (is_new) {
    waiting_names_.push_back(name);
  }
}

void LockQueryClient::start_rounds() {
  std::size_t unanswered_count = std::ranges::count_if(rounds_, [](const auto& entry) {
    return entry.second.part_count == 0 ||
           entry.second.finished_part_count < entry.second.part_count;
  });
  auto name = waiting_names_.begin();
  while (!is_suspended_ && name != waiting_names_.end() && rounds_.size() < kMaxRoundCount &&
         unanswered_count < kMaxUnansweredRoundCount) {
    if (std::ranges::any_of(rounds_,
                            [&](const auto& entry) { return entry.second.name == *name; })) {
      ++name;
      continue;
    }
    const std::uint64_t round_id = ++last_query_id_;
    rounds_[round_id] = {*name, std::move(waiting_queries_.extract(*name).mapped())};
    context_.outbox.send(shard_map_.get_directory_node(HashedName(*name)),
                         ResourceQuery{{context_.view.epoch, context_.self, *name}, round_id});
    name = waiting_names_.erase(name);
    ++unanswered_count;
  }
}

void LockQueryClient::record_part(Round& round, const LockQueryReport& report) {
  round.locks.insert(round.locks.end(), report.locks.begin(), report.locks.end());
  round.part_count += report.part_count;
  if (report.ends_part && ++round.finished_part_count == round.part_count) {
    sort_reported_locks(round.locks);
    // The master may not know of its demotion. A serving member then announces the new epoch first.
    barrier_.start_barrier([this, round_id = report.query] { deliver_round(round_id); });
    start_rounds();
  }
}

void LockQueryClient::deliver_round(std::uint64_t round_id) {
  const auto entry = rounds_.find(round_id);
  if (entry == rounds_.end()) {
    return;
  }
  Round& round = entry->second;
  for (std::size_t count = 0; count < context_.slice_size && !round.query_ids.empty();
       round.query_ids.pop_front()) {
    if (const auto query = queries_.find(round.query_ids.front()); query != queries_.end()) {
      for (const ReportedLock& lock : round.locks) {
        query->second.output->append_element(lock.details);
      }
      count += 1 + round.locks.size();
      finish_query(query->first, StatusCode::ok);
    }
  }
  if (!round.query_ids.empty()) {
    return orphans_.schedule_task([this, round_id] { deliver_round(round_id); });
  }
  rounds_.erase(entry);
  start_rounds();
}

void LockQueryClient::read_orphans(std::uint64_t id) {
  const auto entry = queries_.find(id);
  if (entry == queries_.end()) {
    return;
  }
  Query& query = entry->second;
  if (is_suspended_) {
    return suspended_reads_.push_back(id);
  }
  const bool is_purge = query.type == LockQueryType::purge_orphans;
  const PersistentLockRegistry& registry = orphans_.get_registry();
  const auto is_undecided = [this](const PersistentLock* holder) {
    return holder->is_unconfirmed && context_.view.contains(holder->key.holder.owner);
  };
  // While an adopter's predecessor remains, that one represents the lock.
  const auto is_selected = [&](const PersistentLock& holder) {
    return !is_undecided(&holder) ||
           std::ranges::none_of(registry.list_holders(holder.key), [this](const auto* other) {
             return other->is_orphan || !context_.view.contains(other->key.holder.owner);
           });
  };
  PersistentLockRegistry::Entries orphans =
      registry.list_orphans({query.name, query.transaction, query.is_prefix},
                            query.cursor.get_key(), kMaxLocksPerMessage, is_selected);
  if (orphans.empty()) {
    return is_purge && query.needs_another_pass ? repeat_pass(id, query)
                                                : finish_query(id, StatusCode::ok);
  }
  orphans.erase(std::ranges::find_if(orphans, is_undecided), orphans.end());
  if (orphans.empty()) {
    return orphans_.schedule_retry([this, id] { read_orphans(id); });
  }
  query.cursor.set_key(orphans.back()->key);
  for (const PersistentLock* orphan : orphans) {
    const bool is_retained = registry.is_retained(orphan->key);
    if (!is_purge) {
      query.output->append_element(describe_orphan(*orphan, is_retained));
    } else if (is_retained) {
      return finish_query(id, StatusCode::retryable);
    } else {
      query.unpurged_locks.push_back(orphan->key.holder);
    }
  }
  std::ranges::sort(query.unpurged_locks);
  send_next_purge(id, query);
}

void LockQueryClient::repeat_pass(std::uint64_t id, Query& query) {
  query.cursor = {};
  query.needs_another_pass = false;
  orphans_.schedule_retry([this, id] { read_orphans(id); });
}

// One part at a time, so that a large purge stalls no node.
void LockQueryClient::send_next_purge(std::uint64_t id, Query& query) {
  std::vector<LockReference>& locks = query.unpurged_locks;
  if (locks.empty()) {
    return orphans_.schedule_task([this, id] { read_orphans(id); });
  }
  const MemberId owner = locks.back().owner;
  OwnerQuery part{.origin = context_.self, .query = id, .is_purge = true};
  for (; !locks.empty() && locks.back().owner == owner &&
         std::ssize(part.locks) < kMaxLocksPerMessage;
       locks.pop_back()) {
    part.locks.push_back(locks.back().lock);
  }
  query.awaited_keeper = owner;
  query.awaited_orphan_count = part.locks.size();
  context_.send(owner, part);
}

void LockQueryClient::handle_report(MemberId /*sender*/, const LockQueryReport& report) {
  for (const auto& [details, sequence] : report.locks) {
    if (details.name.size() > kMaxNameSize || details.label.size() > kMaxLabelSize) {
      throw ProtocolError("a reported lock has a name or a label of more than 255 bytes");
    }
  }
  if (const auto round = rounds_.find(report.query); round != rounds_.end()) {
    return record_part(round->second, report);
  }
  const auto entry = queries_.find(report.query);
  if (entry == queries_.end() || entry->second.type != LockQueryType::purge_orphans) {
    return;
  }
  Query& query = entry->second;
  query.locks.insert(query.locks.end(), report.locks.begin(), report.locks.end());
  if (query.restarts_timeout && !report.locks.empty()) {
    query.start_time = context_.now;
  }
  query.awaited_keeper = MemberId::none;
  query.needs_another_pass |= report.locks.size() != query.awaited_orphan_count;
  if (query.unpurged_locks.empty()) {
    move_to_output(query);
  }
  send_next_purge(report.query, query);
}

void LockQueryClient::move_to_output(Query& query) {
  sort_reported_locks(query.locks);
  for (const ReportedLock& lock : std::exchange(query.locks, {})) {
    query.output->append_element(lock.details);
  }
}

void LockQueryClient::finish_query(std::uint64_t id, StatusCode status) {
  Query query = std::move(queries_.extract(id).mapped());
  move_to_output(query);
  query.handle_end(status);
}

void LockQueryClient::begin_epoch() {
  is_suspended_ = true;
  rounds_.clear();
  waiting_queries_.clear();
  waiting_names_.clear();
  for (auto next = queries_.begin(); next != queries_.end();) {
    auto& [id, query] = *next++;
    if (query.type == LockQueryType::resource) {
      enqueue_query(id, query.name);
      continue;
    }
    query.needs_another_pass = true;  // Its barrier follows the releases that the rebuild delays.
    const MemberId keeper = query.awaited_keeper;
    if (keeper != MemberId::none && !context_.view.contains(keeper)) {
      finish_query(id, StatusCode::retryable);
    }
  }
}

void LockQueryClient::resume_queries() {
  for (const std::uint64_t id : std::exchange(suspended_reads_, {})) {
    orphans_.schedule_after_barrier([this, id] { read_orphans(id); });
  }
  is_suspended_ = false;
  start_rounds();
}

void LockQueryClient::fail_older(MonotonicTime time, StatusCode status) {
  for (auto next = queries_.begin(); next != queries_.end();) {
    if (const auto& [id, query] = *next++; query.start_time <= time) {
      finish_query(id, status);
    }
  }
  const auto is_finished = [this](std::uint64_t id) { return !queries_.contains(id); };
  std::erase_if(suspended_reads_, is_finished);
  // Queries fail in the order of their IDs.
  std::erase_if(rounds_,
                [&](const auto& entry) { return is_finished(entry.second.query_ids.back()); });
  for (auto& [name, ids] : waiting_queries_) {
    ids.erase(ids.begin(), std::ranges::find_if_not(ids, is_finished));
  }
  if (std::erase_if(waiting_queries_, [](const auto& entry) { return entry.second.empty(); }) !=
      0) {
    std::erase_if(waiting_names_,
                  [this](const std::string& name) { return !waiting_queries_.contains(name); });
  }
  start_rounds();
}

}  // namespace interlock
