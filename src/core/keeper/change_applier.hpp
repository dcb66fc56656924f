// Applies the changes of a lock's holder or adopter to the log.
#pragma once

#include "keeper/keeper_tables.hpp"

namespace interlock {

// Decides one request, and leaves the commit of its changes to the caller. Nothing else may use the
// tables between its first and its last slice.
class ChangeApplier {
 public:
  ChangeApplier(KeeperTables& tables, MemberId sender, LockChangeRequest request);

  // Visits at most `max_count` changes in each of its passes. Returns whether it has finished.
  bool run_slice(std::size_t max_count);
  MemberId get_sender() const { return sender_; }
  RequestEffects take_effects() { return std::move(effects_); }

 private:
  enum class Pass : std::uint8_t { checking, applying, reporting };

  bool is_prepare() const { return request_.group && !request_.group->global_id.empty(); }
  // Returns the next changes of the current pass.
  std::span<const LockChange> take_changes(std::size_t max_count);
  // If the pass has visited every change, the last pass follows.
  bool try_finish_pass();
  // Returns 0 unless the sender holds the lock.
  PoolIndex find_held_lock(StoredId id) const;
  bool has_claim(const LockChange& change) const;
  bool has_taken_effect() const;
  KeeperOutcome check_change(const LockChange& change);
  KeeperOutcome check_capacity(PoolIndex group, std::size_t lock_count,
                               std::size_t text_size) const;
  void apply_group();
  void apply_change(const LockChange& change);
  void change_held_lock(PoolIndex lock, const LockChange& change);
  void adopt_lock(const LockChange& change);
  void record_orphan(const LockChange& change);

  KeeperTables& tables_;
  LockStore& store_ = tables_.store;
  const MemberId sender_;
  const LockChangeRequest request_;
  Pass pass_ = Pass::checking;
  std::size_t visited_count_ = 0;  // Of the changes, in this pass.
  std::size_t new_lock_count_ = 0;
  std::size_t text_size_ = 0;  // Of the new locks.
  PoolIndex group_ = 0;
  RequestEffects effects_;
};

}  // namespace interlock
