#include "deadlock/confirmation_log.hpp"

#include <algorithm>
#include <iterator>

namespace interlock::deadlock {

void ConfirmationLog::begin_term() {
  std::move(current_queries_.begin(), current_queries_.end(), std::back_inserter(earlier_queries_));
  current_queries_.clear();
  earlier_term_end_time_ = kNever;
}

void ConfirmationLog::expire_queries(MonotonicTime now, const WaitQuery& wait_query) {
  std::erase_if(current_queries_, [&wait_query](const ConfirmationQuery& query) {
    return query.round.number < wait_query.round.number &&
           std::ranges::count(wait_query.running_rounds, query.round.number) == 0;
  });
  if ((view_.nodes & ~wait_query.nodes_in_term) == 0) {
    earlier_term_end_time_ = std::min(earlier_term_end_time_, now);
    earlier_queries_.clear();
    victim_nodes_ = decltype(victim_nodes_)();
  }
}

bool ConfirmationLog::index_earlier_query() {
  if (earlier_queries_.empty()) {
    return false;
  }
  for (const LockCheck& check : earlier_queries_.front().checks) {
    victim_nodes_[{check.lock.lock, check.lock.version}] |= check.victim_nodes;
  }
  earlier_queries_.pop_front();
  return true;
}

bool ConfirmationLog::is_needed_by_earlier_term(LockVersion request, NodeMask nodes_in_term) const {
  const auto found = victim_nodes_.find({request.lock, request.version});
  return found != victim_nodes_.end() && (found->second & view_.nodes & ~nodes_in_term) != 0;
}

}  // namespace interlock::deadlock
