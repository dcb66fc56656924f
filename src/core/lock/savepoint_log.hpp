// What a transaction has requested since its first savepoint, so that a rollback can undo it.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <interlock/interlock.hpp>
#include <map>
#include <vector>

#include "lock/mode.hpp"

namespace interlock {

// It records nothing before the first savepoint. A rollback takes time for the requests that it
// undoes, and none for earlier ones. Not thread-safe.
class SavepointLog {
 public:
  // `ticket` is the caller's position in its sequence of operations.
  Savepoint create_savepoint(std::uint64_t ticket = 0) {
    if (marks_.empty() || marks_.back().request_count != requests_.size() ||
        precedes_prepare(marks_.back().savepoint)) {
      marks_.push_back({Savepoint{++savepoint_count_}, requests_.size()});
    }
    // A reused mark has no request to undo before `ticket`, so no earlier conversion counts.
    marks_.back().ticket = ticket;
    return marks_.back().savepoint;
  }
  // `hold` has no prior mode for a new lock.
  void record_request(const HoldResult& hold, Mode mode) {
    if (!marks_.empty() && !(hold.prior_mode && is_at_least(*hold.prior_mode, mode))) [[unlikely]] {
      requests_.push_back(hold);
    }
  }

  // Follows each call that may prepare the transaction. Returns the last savepoint.
  Savepoint record_prepare() {
    return last_savepoint_before_prepare_ = Savepoint{savepoint_count_};
  }
  // A rollback to it would end a part of the transaction, unless that prepare was refused.
  bool precedes_prepare(Savepoint savepoint) const {
    return savepoint != Savepoint{} && savepoint <= last_savepoint_before_prepare_;
  }
  static Status make_prepared_error(Savepoint savepoint) {
    return {StatusCode::invalid_argument,
            fmt::format("savepoint {} precedes the prepare of the transaction, which now ends only "
                        "as a whole",
                        static_cast<std::uint64_t>(savepoint))};
  }

  // Discards the later savepoints. The caller then calls take_undo() until is_rollback_complete().
  Status begin_rollback(Savepoint savepoint) {
    const auto mark = std::ranges::lower_bound(marks_, savepoint, {}, &Mark::savepoint);
    if (mark == marks_.end() || mark->savepoint != savepoint) {
      return {StatusCode::invalid_argument, fmt::format("the transaction has no savepoint {}",
                                                        static_cast<std::uint64_t>(savepoint))};
    }
    marks_.erase(mark + 1, marks_.end());
    return {};
  }
  std::uint64_t get_rollback_ticket() const { return marks_.back().ticket; }
  bool is_rollback_complete() const {
    return requests_.size() == marks_.back().request_count && prior_modes_.empty();
  }
  // Takes one step. Returns a lock to release, or one to convert down to its prior mode, or
  // nothing. The lock may have ended.
  std::optional<HoldResult> take_undo() {
    if (requests_.size() == marks_.back().request_count) {
      const auto entry = prior_modes_.extract(prior_modes_.begin());
      return HoldResult{entry.key(), entry.mapped()};
    }
    const HoldResult hold = requests_.back();
    requests_.pop_back();
    if (hold.prior_mode) {
      prior_modes_[hold.lock] = *hold.prior_mode;
      return std::nullopt;
    }
    prior_modes_.erase(hold.lock);
    return hold;
  }

 private:
  struct Mark {
    Savepoint savepoint{};
    std::size_t request_count = 0;
    std::uint64_t ticket = 0;
  };

  std::vector<Mark> marks_;
  std::vector<HoldResult> requests_;
  std::map<LockId, Mode> prior_modes_;  // Of the rollback in progress.
  std::uint64_t savepoint_count_ = 0;
  Savepoint last_savepoint_before_prepare_{};
};

}  // namespace interlock
