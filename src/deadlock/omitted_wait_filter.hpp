// Decides, from the reported waits of one round, which of the omitted waits can be on a cycle.
//
// A cycle enters a plain wait only from a request behind it in the same queue. Following such edges
// backwards ends at a new request that is not plain. So a plain wait matters only if it is ahead of
// one, and the thousands that queue behind DDL usually do not. Not thread-safe.
#pragma once

#include <algorithm>
#include <map>

#include "deadlock/messages.hpp"

namespace interlock::deadlock {

class OmittedWaitFilter {
 public:
  void add_report(const WaitReport& report) {
    omitted_count_ += report.omitted_count;
    // A wait that is plain on its own node may then belong to a transaction that blocks others.
    includes_all_ = includes_all_ || report.has_contended_joined_part;
    for (const WaitEntry& entry : report.entries) {
      if (!includes_all_ && !entry.is_plain && !entry.lock.held_mode) {
        std::uint64_t& sequence = last_sequences_[entry.lock.name_hash];
        sequence = std::max(sequence, entry.sequence);
        includes_all_ = last_sequences_.size() > kMaxChunkSize;
      }
    }
  }

  std::uint64_t get_omitted_count() const { return omitted_count_; }

  OmittedWaitQuery make_query(RoundId round) const {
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
  // By name hash: the last new request that is not plain.
  std::map<std::uint64_t, std::uint64_t> last_sequences_;
};

}  // namespace interlock::deadlock
