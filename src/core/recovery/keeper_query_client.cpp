#include "recovery/keeper_query_client.hpp"

namespace interlock {

Status KeeperQueryClient::start_query(KeeperQuery message, bool restarts_timeout, Output output,
                                      EndHandler handle_end) {
  if (queries_.size() >= kMaxLockQueryCount) {
    return make_query_limit_error();
  }
  const std::uint64_t id = ++last_query_id_;
  queries_[id] = {std::move(message), restarts_timeout, std::move(output), std::move(handle_end),
                  context_.now};
  tasks_.schedule_task([this, id] { send_part(id); });
  return {};
}

void KeeperQueryClient::send_part(std::uint64_t id) {
  if (const auto entry = queries_.find(id); entry != queries_.end()) {
    Query& query = entry->second;
    const MemberId keeper = context_.view.get_keeper();
    // The link reports a change only to a request in flight, and none is during a retry's delay.
    if (std::exchange(query.keeper, keeper) != keeper && query.message.cursor != 0) {
      return handle_reply(id, {.outcome = KeeperOutcome::keeper_changed});
    }
    link_.send_request(query.message,
                       [this, id](const KeeperReply& reply) { handle_reply(id, reply); });
  }
}

void KeeperQueryClient::handle_reply(std::uint64_t id, const KeeperReply& reply) {
  const auto entry = queries_.find(id);
  if (entry == queries_.end()) {
    return;
  }
  Query& query = entry->second;
  if (query.output) {
    for (const LockDetails& details : reply.locks) {
      query.output->append_element(details);
    }
  }
  if (query.restarts_timeout && !reply.locks.empty()) {
    query.start_time = context_.now;
  }
  if (reply.is_continued) {
    return;
  }
  const LockQueryType type = query.message.type;
  query.message.cursor = reply.next_cursor.value_or(0);
  if (reply.outcome == KeeperOutcome::keeper_changed && type != LockQueryType::purge_orphans &&
      type != LockQueryType::end_prepared) {
    if (query.output) {
      *query.output = {};
    }
    send_part(id);
  } else if (reply.outcome == KeeperOutcome::undecided) {
    tasks_.schedule_retry([this, id] { send_part(id); });
  } else if (reply.outcome == KeeperOutcome::ok && reply.next_cursor) {
    send_part(id);
  } else {
    finish_query(id, get_status_code(reply.outcome), reply.covers_orphan);
  }
}

void KeeperQueryClient::finish_query(std::uint64_t id, StatusCode status, bool covers_orphan) {
  queries_.extract(id).mapped().handle_end(status, covers_orphan);
}

void KeeperQueryClient::fail_older(MonotonicTime time, StatusCode status) {
  for (auto next = queries_.begin(); next != queries_.end();) {
    if (const auto& [id, query] = *next++; query.start_time <= time) {
      finish_query(id, status, /*covers_orphan=*/false);
    }
  }
}

}  // namespace interlock
