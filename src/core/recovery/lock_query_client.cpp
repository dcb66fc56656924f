#include "recovery/lock_query_client.hpp"

#include <algorithm>
#include <tuple>

namespace interlock {
namespace {

// The other members answer a round in one step, so this limits their stalls and send queues. A name
// has at most one round.
constexpr std::size_t kMaxUnansweredRoundCount = 16;
// Includes the rounds that await their barrier, and so the slowest member. start_rounds() takes
// time quadratic in it.
constexpr std::size_t kMaxRoundCount = 128;
// A round is repeated if a persistent lock may have passed to a member that was not asked. Beside
// orphans, ordinary releases look the same, and could go on for ever.
constexpr std::uint32_t kMaxRepetitionCount = 16;

// Holders, queued conversions, queued new requests, and then the requests without a position.
auto get_queue_key(const ReportedLock& lock) {
  const LockDetails& details = lock.details;
  const bool is_pending = details.requested_mode.has_value();
  return std::tuple(is_pending, is_pending && lock.sequence == 0, !details.held_mode, lock.sequence,
                    details.owner, details.transaction);
}

}  // namespace

bool LockQueryClient::QueueOrder::operator()(const ReportedLock& first,
                                             const ReportedLock& second) const {
  return get_queue_key(first) < get_queue_key(second);
}

Status LockQueryClient::start_query(std::string_view name, Output output,
                                    std::function<void(StatusCode)> handle_end) {
  if (queries_.size() >= kMaxLockQueryCount) {
    return make_query_limit_error();
  }
  const std::uint64_t id = ++last_query_id_;
  queries_[id] = {std::string(name), std::move(output), std::move(handle_end), context_.now};
  enqueue_query(id, queries_[id].name);
  start_rounds();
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
    send_query(round_id, *name);
    name = waiting_names_.erase(name);
    ++unanswered_count;
  }
}

void LockQueryClient::send_query(std::uint64_t round_id, std::string_view name) {
  context_.outbox.send(shard_map_.get_directory_node(HashedName(name)),
                       ResourceQuery{{context_.view.epoch, context_.self, name}, round_id});
}

void LockQueryClient::record_part(Round& round, const LockQueryReport& report) {
  round.locks.insert(report.locks.begin(), report.locks.end());
  round.part_count += report.part_count;
  round.lacks_persistent_lock |= report.lacks_persistent_lock.value;
  if (report.ends_part && ++round.finished_part_count == round.part_count) {
    if (std::exchange(round.lacks_persistent_lock, false) &&
        round.repetition_count++ < kMaxRepetitionCount) {
      round.locks.clear();
      round.part_count = round.finished_part_count = 0;
      return send_query(report.query, round.name);
    }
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
  std::size_t count = 0;
  for (; count < context_.slice_size && !round.locks.empty(); ++count) {
    auto lock = round.locks.extract(round.locks.begin());
    lock.value().details.name = round.name;
    round.result.append_element(lock.value().details);
  }
  for (; count < context_.slice_size && !round.query_ids.empty(); round.query_ids.pop_front()) {
    if (const auto query = queries_.find(round.query_ids.front()); query != queries_.end()) {
      *query->second.output = round.result;
      ++count;
      finish_query(query->first, StatusCode::ok);
    }
  }
  if (!round.query_ids.empty()) {
    return tasks_.schedule_task([this, round_id] { deliver_round(round_id); });
  }
  rounds_.erase(entry);
  start_rounds();
}

void LockQueryClient::handle_report(MemberId /*sender*/, const LockQueryReport& report) {
  for (const auto& [details, sequence] : report.locks) {
    if (details.name.size() > kMaxQualifiedNameSize || details.label.size() > kMaxLabelSize) {
      throw ProtocolError("a reported lock has a name or a label of more than 255 bytes");
    }
  }
  if (const auto round = rounds_.find(report.query); round != rounds_.end()) {
    record_part(round->second, report);
  }
}

void LockQueryClient::finish_query(std::uint64_t id, StatusCode status) {
  queries_.extract(id).mapped().handle_end(status);
}

void LockQueryClient::begin_epoch() {
  is_suspended_ = true;
  rounds_.clear();
  waiting_queries_.clear();
  waiting_names_.clear();
  for (const auto& [id, query] : queries_) {
    enqueue_query(id, query.name);
  }
}

void LockQueryClient::resume_queries() {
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
