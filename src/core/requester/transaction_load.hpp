// A transaction's part of the state of load control.
#pragma once

#include <array>
#include <cstdint>
#include <interlock/types.hpp>

#include "requester/recent_count.hpp"

namespace interlock {

// Hashes of what a first request shows of its transaction's kind. See ContentionMonitor.
using TransactionClass = std::array<std::uint16_t, 2>;

enum class ChainKind : std::uint8_t {
  none,
  ordered,  // See LockOrderSampler.
  unordered,
  conversion,  // One lock both blocks in PR and waits.
};

enum class AdmissionState : std::uint8_t { created, delayed, admitted };

// Each kind has a backlog and credit of its own, so that none waits for another.
enum class AdmissionKind : std::uint8_t {
  starting,
  resumed,    // It continues after a wait in a shared mode.
  unrelated,  // See ContentionMonitor.
};

struct TransactionLoad {
  // LoadControl writes these.
  TransactionClass transaction_class{};
  AdmissionState state = AdmissionState::created;
  AdmissionKind kind = AdmissionKind::starting;
  bool needs_credit = true;

  // ContentionMonitor writes these.
  ChainKind chain_kind = ChainKind::none;
  bool is_in_class_counts = false;
  bool has_shared_wait = false;  // It last waited for an intention lock, and held no other kind.
  bool has_waited = false;
  RecentCount::PeriodNumber running_period = 0;
  RecentCount::PeriodNumber waiting_period = 0;
  std::uint32_t wait_count = 0;
  LockId blocking_lock = LockId::none;  // The latest one in PR, PW or EX that had a notice.
};

}  // namespace interlock
