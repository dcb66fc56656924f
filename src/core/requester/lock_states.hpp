// The states of a lock and of its request, and their legal transitions.
#pragma once

#include <cstdint>

#include "base/check.hpp"

namespace interlock {

enum class LockOwner : std::uint8_t {
  node,  // The lock is a delegation, or a reservation that no request has claimed.
  application,
  none,  // It is released. The record remains until its master has been told.
};

// How a lock is known to its master.
enum class Binding : std::uint8_t {
  unsent,     // No master knows it.
  routed,     // Its request was sent by name to a node that may forward it. No answer yet.
  restoring,  // The same for its RestoreMessage.
  bound,      // Its master has recorded it.
  covered,    // It was granted under a delegation, and the master knows only that.
  splitting,  // It is leaving a delegation. No answer yet.
};

enum class RequestState : std::uint8_t {
  created,
  backlogged,   // It waits for the RequestWindow, or for its refusal by the RetryLimiter.
  admitted,     // It awaits a master's answer.
  queued,       // A master has given it a position.
  undelivered,  // A master has granted it. It waits for the lease, or for its publication.
};

template <typename... States>
constexpr unsigned make_state_mask(States... states) {
  return (0U | ... | (1U << static_cast<unsigned>(states)));
}

// Returns the one of `masks` that has the index of `state`. They are packed into one integer, since
// an array would be built on the stack in each call.
constexpr unsigned select_mask(auto state, auto... masks) {
  static_assert(sizeof...(masks) <= 8);
  std::uint64_t table = 0;
  unsigned count = 0;
  ((table |= std::uint64_t{masks} << 8 * count++), ...);
  return static_cast<std::uint8_t>(table >> 8 * static_cast<unsigned>(state));
}

constexpr unsigned get_next_states(LockOwner owner) {
  using enum LockOwner;
  return select_mask(owner, make_state_mask(application, none),  // node
                     make_state_mask(none),                      // application
                     make_state_mask()                           // none
  );
}

constexpr unsigned get_next_states(Binding binding) {
  using enum Binding;
  return select_mask(binding, make_state_mask(routed, covered),            // unsent
                     make_state_mask(bound, routed, restoring, unsent),    // routed
                     make_state_mask(bound, routed, restoring, unsent),    // restoring
                     make_state_mask(bound, routed, restoring, unsent),    // bound
                     make_state_mask(covered, splitting, unsent),          // covered
                     make_state_mask(bound, restoring, splitting, unsent)  // splitting
  );
}

// A request can end in any state.
constexpr unsigned get_next_states(RequestState state) {
  using enum RequestState;
  return select_mask(state, make_state_mask(backlogged, admitted),    // created
                     make_state_mask(admitted),                       // backlogged
                     make_state_mask(queued, undelivered, admitted),  // admitted
                     make_state_mask(queued, undelivered),            // queued
                     make_state_mask(queued, admitted)                // undelivered
  );
}

// Returns `next`.
template <typename State>
State check_transition(State current, State next) {
  INTERLOCK_CHECK((get_next_states(current) & make_state_mask(next)) != 0,
                  "illegal transition: current={} next={} in {}", static_cast<int>(current),
                  static_cast<int>(next), __PRETTY_FUNCTION__);
  return next;
}

}  // namespace interlock
