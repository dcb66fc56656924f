#include "requester/locator.hpp"

#include "requester/errors.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxQueryCount = 65536;

}  // namespace

Status Locator::locate(std::string_view name, EventTarget target) {
  if (Status status = validate_name(context_.view.lockspaces.remove_tag(name)); !status.is_ok()) {
    return status;
  }
  if (queries_.size() >= kMaxQueryCount) {
    return {RetryCause::limit,
            fmt::format("this node has {} unanswered locate queries", kMaxQueryCount)};
  }
  const std::uint64_t id = ++last_query_id_;
  send_query(id, queries_[id] = {std::string(name), target, context_.now});
  return {};
}

void Locator::send_query(std::uint64_t id, Query& query) {
  query.epoch = context_.view.epoch;
  context_.outbox.send(shard_map_.get_directory_node(HashedName(query.name)),
                       LocateMessage{{query.epoch, context_.self, query.name}, id});
}

void Locator::handle_located(MemberId /*sender*/, const LocatedMessage& message) {
  if (const auto entry = queries_.extract(message.query)) {
    const Query& query = entry.mapped();
    context_.emit_event(
        query.target,
        {.type = EventType::located,
         .location = {shard_map_.get_directory_node(HashedName(query.name)), message.master}});
  }
}

void Locator::resend_lost_queries() {
  for (auto& [id, query] : queries_) {
    if (query.epoch != context_.view.epoch) {
      send_query(id, query);
    }
  }
}

void Locator::fail_older(MonotonicTime time, StatusCode status) {
  while (!queries_.empty() && queries_.begin()->second.start_time <= time) {
    context_.emit_event(queries_.begin()->second.target,
                        {.type = EventType::located, .status = status});
    queries_.erase(queries_.begin());
  }
}

}  // namespace interlock
