// Decides which names a focused round asks for, and which transactions it cannot judge.
//
// It follows the waits forward: from a name to its locks, and from their transactions to the names
// that those wait for. Once no new name appears, the round has every cycle that shares a request
// with one of its own. So it selects the victims that a complete round would. Not thread-safe.
#pragma once

#include <vector>

#include "base/page_containers.hpp"
#include "deadlock/round_reports.hpp"

namespace interlock::deadlock {

class NameClosure {
 public:
  void add_report(const WaitReport& report) {
    has_unlisted_transactions_ |= report.joined_transactions.size() >= kMaxChunkSize;
    incomplete_transactions_.insert(incomplete_transactions_.end(),
                                    report.joined_transactions.begin(),
                                    report.joined_transactions.end());
    for (const AwaitedName& name : report.awaited_names) {
      awaited_names_.push_back(name);
      if (are_names_complete_.try_emplace(name.name_hash, false).second) {
        unqueried_names_.push_back(name.name_hash);
      }
    }
    for (const std::uint64_t name_hash : report.omitted_name_hashes) {
      are_names_complete_[name_hash] = false;
    }
  }

  // A member has more joined transactions than a report can list, so any might have another part.
  bool has_unlisted_transactions() const { return has_unlisted_transactions_; }

  // Returns up to kMaxChunkSize names for the next query. The latest come first, which completes
  // some components if a round cannot ask for all names.
  std::vector<std::uint64_t> take_unqueried_names() {
    std::vector<std::uint64_t> names;
    for (; !unqueried_names_.empty() && names.size() < kMaxChunkSize; unqueried_names_.pop_back()) {
      names.push_back(unqueried_names_.back());
      are_names_complete_[names.back()] = true;
    }
    return names;
  }

  // Needs the answers to all queries.
  void exclude_incomplete_transactions(RoundReports& reports) const {
    for (const TransactionId transaction : incomplete_transactions_) {
      reports.exclude_transaction(transaction);
    }
    for (const auto& [transaction, name_hash] : awaited_names_) {
      if (!are_names_complete_.at(name_hash)) {
        reports.exclude_transaction(transaction);
      }
    }
  }

 private:
  bool has_unlisted_transactions_ = false;
  std::vector<TransactionId> incomplete_transactions_;
  std::vector<AwaitedName> awaited_names_;
  PageHashMap<std::uint64_t, bool> are_names_complete_;
  std::vector<std::uint64_t> unqueried_names_;
};

}  // namespace interlock::deadlock
