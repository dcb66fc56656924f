// Decides, from the reported waits of one round, which of the omitted waits can be on a cycle.
//
// A cycle enters a leaf wait only from a request behind it in the same queue. Following such edges
// backwards ends at a new request that is not a leaf. So a leaf wait matters only if it is ahead of
// one, and the thousands that queue behind DDL usually do not. A wait that is a leaf on its own
// node does not count as a leaf if a joined part of its transaction is contended. Not thread-safe.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "deadlock/messages.hpp"

namespace interlock::deadlock {

class OmittedWaitFilter {
 public:
  void add_report(const WaitReport& report) {
    omitted_count_ += report.omitted_count;
    for (const TransactionId transaction : report.joined_transactions) {
      if (!includes_all_) {
        joined_transactions_.insert(transaction);
        includes_all_ = joined_transactions_.size() >= kMaxChunkSize;
      }
    }
  }

  std::uint64_t get_omitted_count() const { return omitted_count_; }

  // Needs every member's report. Its answers must precede add_wait().
  OmittedWaitQuery make_transaction_query(RoundId round) const {
    OmittedWaitQuery query{round};
    if (!includes_all_) {
      query.transactions.assign(joined_transactions_.begin(), joined_transactions_.end());
    }
    return query;
  }

  void add_wait(const WaitEntry& entry) {
    if (!includes_all_ && !entry.lock.held_mode &&
        (!entry.is_leaf || joined_transactions_.contains(entry.lock.transaction.id))) {
      std::uint64_t& sequence = last_sequences_[entry.lock.name_hash];
      sequence = std::max(sequence, entry.sequence);
      includes_all_ = last_sequences_.size() > kMaxChunkSize;
    }
  }

  OmittedWaitQuery make_position_query(RoundId round) const {
    OmittedWaitQuery query{round, includes_all_};
    if (!includes_all_) {
      for (const auto& [name_hash, sequence] : last_sequences_) {
        query.positions.push_back({name_hash, sequence});
      }
    }
    return query;
  }

 private:
  std::uint64_t omitted_count_ = 0;
  bool includes_all_ = false;
  std::set<TransactionId> joined_transactions_;
  // By name hash: the last new request that is not a leaf.
  std::map<std::uint64_t, std::uint64_t> last_sequences_;
};

}  // namespace interlock::deadlock
