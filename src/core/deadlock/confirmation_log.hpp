// The requests that one member has confirmed for unfinished rounds. It keeps resolvers of different
// terms from taking two victims from one cycle.
//
// A cancel takes effect only on a member that still follows its term. Its cycle was confirmed in
// that term, so the member of each other request on the cycle has logged the request. That member
// refuses to cancel it in a later term until the victim's node follows that term or has departed.
#pragma once

#include <deque>

#include "base/page_containers.hpp"
#include "deadlock/messages.hpp"
#include "protocol/view.hpp"

namespace interlock::deadlock {

class ConfirmationLog {
 public:
  explicit ConfirmationLog(const View& view) : view_(view) {}

  // All logged queries now belong to earlier terms.
  void begin_term();
  void add_query(ConfirmationQuery query) { current_queries_.push_back(std::move(query)); }
  // `wait_query` is of the current term.
  void expire_queries(MonotonicTime now, const WaitQuery& wait_query);
  // No cancel of an earlier term takes effect after this time. kNever while that is not known.
  MonotonicTime get_earlier_term_end_time() const { return earlier_term_end_time_; }

  // Returns false if no query of an earlier term remains to be indexed.
  bool index_earlier_query();
  // Needs index_earlier_query() to have returned false.
  bool is_needed_by_earlier_term(LockVersion request, NodeMask nodes_in_term) const;

 private:
  const View& view_;
  MonotonicTime earlier_term_end_time_ = kNever;
  std::deque<ConfirmationQuery> current_queries_;
  std::deque<ConfirmationQuery> earlier_queries_;
  // LockCheck::victim_nodes of the indexed queries, by lock and version.
  PageHashMap<std::pair<LockId, std::uint32_t>, NodeMask> victim_nodes_;
};

}  // namespace interlock::deadlock
