// A request that its master has recorded, and has not decided yet.
#pragma once

#include "base/index_list.hpp"
#include "lock/mode.hpp"
#include "lock/mode_request.hpp"

namespace interlock {

struct PendingRequest {
  ModeRequest request;
  PoolIndex lock = 0;
  ListLinks links;
  bool is_suspended = false;
  bool is_indexed = false;              // See QueueOrder.
  bool has_assigned_sequence = false;   // The caller has chosen its deferred_sequence.
  Mode combined_mode = Mode::NL;        // Covers the held and the requested mode.
  std::uint64_t sequence = 0;           // 0 while deferred or suspended.
  std::uint64_t deferred_sequence = 0;  // Orders the deferred requests.
};

// In `excluded_modes`: a request that is not recorded may be ahead of every queued one. It takes
// the bit of NL, which is never excluded.
inline constexpr ModeMask kUnknownRequest = get_mode_bit(Mode::NL);

// The modes in which no lock may be revocable while a request for one of `combined_modes` is queued
// or granted. PW also excludes CR, since such a lock's owner hands out copies of the value block.
inline ModeMask get_recalled_modes(ModeMask combined_modes) {
  ModeMask modes = 0;
  visit_modes(combined_modes, [&](Mode mode) {
    modes |= get_conflict_mask(can_write_value(mode) ? Mode::EX : mode);
  });
  return modes;
}

}  // namespace interlock
