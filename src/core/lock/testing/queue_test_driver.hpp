// Drives LockQueues for one resource, for tests. Lock N belongs to transaction N.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "lock/lock_queues.hpp"

namespace interlock {

class QueueTestDriver final : private QueueListener {
 public:
  explicit QueueTestDriver(std::uint32_t slice_size = UINT32_MAX) : budget_(slice_size) {}

  // Requests a new lock, or converts the one that `number` has.
  void request_mode(int number, Mode mode, bool no_wait = false) {
    const PoolIndex lock = get_or_create_lock(number);
    if (queues_.can_grant(heads_, lock, mode)) {
      queues_.grant_request(heads_, lock, {.mode = mode});
    } else if (no_wait) {
      cancel_request(number);
    } else {
      queues_.enqueue_request(heads_, lock, {.mode = mode});
    }
    serve_queues();
  }

  // Precedes the lock's first request.
  void create_range_lock(int number, const KeyRange& range) {
    if (!range.is_whole()) {
      queues_.set_range(heads_, get_or_create_lock(number), encode_range(range)->get_view());
    }
  }

  void cancel_request(int number) {
    if (!queues_.get_lock(locks_.at(number)).held_mode) {
      release_lock(number);
      return;
    }
    queues_.withdraw_request(heads_, locks_.at(number));
    serve_queues();
  }

  void release_lock(int number) {
    queues_.destroy_lock(heads_, locks_.extract(number).mapped());
    serve_queues();
  }

  void restore_lock(int number, std::optional<Mode> held_mode, std::optional<Mode> requested_mode,
                    std::uint64_t sequence) {
    const PoolIndex lock = get_or_create_lock(number);
    if (held_mode) {
      queues_.set_held_mode(heads_, lock, *held_mode);
      queues_.notify_holder(heads_, lock);
    }
    if (requested_mode) {
      queues_.restore_request(heads_, lock, {.mode = *requested_mode}, sequence);
    }
  }

  void force_held_mode(int number, Mode mode) {
    queues_.force_held_mode(heads_, get_or_create_lock(number), mode);
  }

  void resume_granting() {
    queues_.resume_granting(heads_);
    serve_queues();
  }

  // For example "granted=[2:EX] converting=[1:NL->EX] waiting=[3:PR]".
  std::string describe_queues() const {
    std::vector<std::string> granted;
    std::map<std::uint64_t, std::string> converting;
    std::map<std::uint64_t, std::string> waiting;
    for (const auto& [number, lock] : locks_) {
      const MasterLock& record = queues_.get_locks()[lock];
      const std::string_view held_name = get_mode_name(record.held_mode.value_or(Mode::NL));
      if (record.request == 0) {
        granted.push_back(fmt::format("{}:{}", number, held_name));
        continue;
      }
      const PendingRequest& pending = queues_.get_requests()[record.request];
      const std::string_view requested_name = get_mode_name(pending.request.mode);
      if (record.held_mode) {
        converting[pending.sequence] = fmt::format("{}:{}->{}", number, held_name, requested_name);
      } else {
        waiting[pending.sequence] = fmt::format("{}:{}", number, requested_name);
      }
    }
    return fmt::format("granted=[{}] converting=[{}] waiting=[{}]", fmt::join(granted, " "),
                       join_values(converting), join_values(waiting));
  }

  // Lock numbers and blocked modes, since the last call.
  std::vector<std::pair<int, Mode>> take_notices() { return std::exchange(notices_, {}); }
  // The numbers of the locks whose requests wait, directly or not, for the lock `number`.
  std::set<int> find_blocked_requests(int number) const {
    std::set<int> numbers;
    for (const PoolIndex lock : queues_.find_blocked_requests(
             heads_,
             [&](const MasterLock& holder) { return holder.id == static_cast<LockId>(number); })) {
      numbers.insert(static_cast<int>(queues_.get_lock(lock).id));
    }
    return numbers;
  }
  // Returns the first_waiter_sequence of each report since the last call, including the postponed.
  std::vector<std::uint64_t> take_position_reports() {
    queues_.report_positions(UINT32_MAX, [this](PoolIndex) { return &heads_; });
    return std::exchange(position_reports_, {});
  }
  // Begins an iteration, and runs one slice of the pending notices. Returns false if there are
  // none.
  bool continue_notices() {
    budget_.begin_iteration();
    if (!queues_.has_pending_notices()) {
      return false;
    }
    queues_.continue_notices([this](PoolIndex) { return &heads_; });
    return true;
  }
  const WorkBudget& get_budget() const { return budget_; }
  bool has_ranges() const { return queues_.has_ranges(heads_); }
  std::uint64_t get_visited_node_count() const { return queues_.get_visited_range_node_count(); }
  bool is_empty() const { return LockQueues::is_empty(heads_); }
  int get_conversion_deadlock_count() const { return conversion_deadlock_count_; }
  int get_provisional_grant_count() const { return provisional_grant_count_; }

 private:
  static std::string join_values(const std::map<std::uint64_t, std::string>& entries) {
    std::string text;
    for (const auto& [sequence, entry] : entries) {
      text += (text.empty() ? "" : " ") + entry;
    }
    return text;
  }

  PoolIndex get_or_create_lock(int number) {
    const auto [entry, is_new] = locks_.try_emplace(number);
    if (is_new) {
      entry->second = queues_.create_lock(1, MemberId::none, static_cast<LockId>(number));
    }
    return entry->second;
  }

  // Also plays the requester that converts a provisional PW down to the mode it asked for.
  void serve_queues() {
    queues_.grant_queued(heads_);
    while (!provisional_grants_.empty()) {
      const auto [lock, mode] = provisional_grants_.back();
      provisional_grants_.pop_back();
      queues_.set_held_mode(heads_, lock, mode);
      queues_.grant_queued(heads_);
      queues_.notify_holder(heads_, lock);
    }
  }

  void handle_grant(PoolIndex lock, ModeRequest request, ModeMask blocked_modes) override {
    if (queues_.get_lock(lock).is_revocable) {
      ++provisional_grant_count_;
      provisional_grants_.emplace_back(lock, request.mode);
    }
    visit_modes(blocked_modes, [&](Mode mode) { handle_blocking(lock, mode); });
  }
  void handle_queued(const PendingRequest& /*pending*/, std::uint64_t sequence) override {
    position_reports_.push_back(sequence);
  }
  void handle_blocking(PoolIndex lock, Mode mode) override {
    notices_.emplace_back(static_cast<int>(queues_.get_lock(lock).id), mode);
  }
  void handle_conversion_deadlock(PoolIndex /*first_lock*/,
                                  const PendingRequest& /*pending*/) override {
    ++conversion_deadlock_count_;
  }

  WorkBudget budget_;
  LockQueues queues_{*this, budget_};
  QueueHeads heads_;
  std::map<int, PoolIndex> locks_;
  std::vector<std::pair<PoolIndex, Mode>> provisional_grants_;
  std::vector<std::pair<int, Mode>> notices_;
  std::vector<std::uint64_t> position_reports_;
  int conversion_deadlock_count_ = 0;
  int provisional_grant_count_ = 0;
};

}  // namespace interlock
