// What each resource stores of its locks, in five bytes unless it needs more.
#pragma once

#include <array>
#include <bit>
#include <optional>

#include "base/index_list.hpp"
#include "base/member_id.hpp"
#include "lock/mode.hpp"

namespace interlock {

struct MasterLock {
  LockId id = LockId::none;
  MemberId owner = MemberId::none;
  PoolIndex resource = 0;
  ListLinks links;  // In the holder list of held_mode.
  PoolIndex request = 0;
  std::optional<Mode> held_mode;
  // The blocked modes that need no further notice while held_mode stays the same.
  ModeMask notified_modes : kModeCount = 0;
  // held_mode is an upper bound, which the owner lowers to the actual mode after a recall.
  bool is_revocable : 1 = false;
  bool is_delegation : 1 = false;
  bool is_persistent : 1 = false;  // See kPersistent.
  // Its owner has departed, and the value block has already been invalidated for it.
  bool has_invalidated_value : 1 = false;
  bool is_witnessed : 1 = false;  // A witness may have a record of it.
  // It is retained although its owner may have acknowledged its release, or never used it.
  bool is_upper_bound : 1 = false;
  // No irrevocable holder in the list, up to and including this one, needs a notice for this mode.
  std::uint8_t prefix_notified_mode_index : 3 = 0;
};
static_assert(sizeof(MasterLock) == 32);
using MasterLockIndex = ResolvedIndex<MasterLock>;

class QueueHeads {
 private:
  friend class HolderLists;

  PoolIndex index_ = 0;  // Of the Expansion, or else the front of the only list of holders.
  std::uint8_t held_modes_ : kModeCount = 0;
  std::uint8_t has_contention_ : 1 = 0;
  std::uint8_t is_expanded_ : 1 = 0;
};

// One list of holders per mode for each resource. Revocable locks come first.
//
// Invariant: a resource has an Expansion exactly while it has holders in several modes, a
// contention or a value. Every operation is O(1). Not thread-safe.
class HolderLists {
 public:
  explicit HolderLists(Pool<MasterLock>& locks) : locks_(locks) {}

  static ModeMask get_held_modes(const QueueHeads& heads) { return heads.held_modes_; }
  // The result is valid until the holders change.
  IndexList<MasterLock> get_holders(const QueueHeads& heads, Mode mode) const {
    if ((heads.held_modes_ & get_mode_bit(mode)) == 0) {
      return {};
    }
    return heads.is_expanded_ != 0 ? expansions_[heads.index_].holders[get_mode_index(mode)]
                                   : IndexList<MasterLock>(heads.index_);
  }

  // Starts to load the record at which get_holders() begins.
  void prefetch_holders(const QueueHeads& heads) const {
    heads.is_expanded_ != 0 ? expansions_.prefetch_record(heads.index_)
                            : locks_.prefetch_record(heads.index_);
  }

  void add_holder(QueueHeads& heads, MasterLockIndex lock, Mode mode, bool is_revocable) {
    if ((heads.held_modes_ & ~get_mode_bit(mode)) != 0) {
      expand_heads(heads);
    }
    update_holders(heads, mode, [&](IndexList<MasterLock>& holders) {
      is_revocable ? holders.push_front(locks_, lock) : holders.push_back(locks_, lock);
    });
  }
  void remove_holder(QueueHeads& heads, MasterLockIndex lock, Mode mode) {
    update_holders(heads, mode,
                   [&](IndexList<MasterLock>& holders) { holders.erase(locks_, lock); });
    try_contract_heads(heads);
  }

  // The indexes of records that few resources have. 0 stands for none.
  static bool has_contention(const QueueHeads& heads) { return heads.has_contention_ != 0; }
  // Needs has_contention().
  PoolIndex get_contention(const QueueHeads& heads) const {
    return expansions_[heads.index_].contention;
  }
  void set_contention(QueueHeads& heads, PoolIndex contention) {
    expand_heads(heads).contention = contention;
    heads.has_contention_ = contention != 0 ? 1 : 0;
    try_contract_heads(heads);
  }
  PoolIndex get_value(const QueueHeads& heads) const {
    return heads.is_expanded_ != 0 ? expansions_[heads.index_].value : 0;
  }
  void set_value(QueueHeads& heads, PoolIndex value) {
    if (value != get_value(heads)) {
      expand_heads(heads).value = value;
      try_contract_heads(heads);
    }
  }

  // Every QueueHeads must be discarded.
  void clear() { expansions_.clear(); }
  void trim_memory(TrimBudget& budget) { expansions_.trim_memory(budget); }
  std::uint32_t get_expansion_count() const { return expansions_.get_size(); }

 private:
  struct Expansion {
    std::array<IndexList<MasterLock>, kModeCount> holders;
    PoolIndex contention = 0;
    PoolIndex value = 0;
  };

  void update_holders(QueueHeads& heads, Mode mode, auto&& update) {
    IndexList<MasterLock> inline_holders(heads.index_);
    IndexList<MasterLock>& holders = heads.is_expanded_ != 0
                                         ? expansions_[heads.index_].holders[get_mode_index(mode)]
                                         : inline_holders;
    update(holders);
    heads.index_ = inline_holders.get_front();
    heads.held_modes_ = holders.is_empty() ? heads.held_modes_ & ~get_mode_bit(mode)
                                           : heads.held_modes_ | get_mode_bit(mode);
  }

  // With no holder, any list serves as the only one.
  static std::size_t get_only_mode_index(const QueueHeads& heads) {
    return std::countr_zero<unsigned>(heads.held_modes_ | get_mode_bit(Mode::EX));
  }

  Expansion& expand_heads(QueueHeads& heads) {
    if (heads.is_expanded_ == 0) {
      const PoolIndex index = expansions_.allocate();
      expansions_[index].holders[get_only_mode_index(heads)] = IndexList<MasterLock>(heads.index_);
      heads.index_ = index;
      heads.is_expanded_ = 1;
    }
    return expansions_[heads.index_];
  }

  void try_contract_heads(QueueHeads& heads) {
    if (heads.is_expanded_ == 0 || heads.has_contention_ != 0 ||
        (heads.held_modes_ & (heads.held_modes_ - 1)) != 0) {
      return;
    }
    if (const Expansion& expansion = expansions_[heads.index_]; expansion.value == 0) {
      expansions_.free(
          std::exchange(heads.index_, expansion.holders[get_only_mode_index(heads)].get_front()));
      heads.is_expanded_ = 0;
    }
  }

  Pool<MasterLock>& locks_;
  Pool<Expansion> expansions_;
};

}  // namespace interlock
