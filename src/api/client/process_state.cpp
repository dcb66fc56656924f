#include "client/process_state.hpp"

#include <memory>
#include <random>

namespace interlock::detail {

ProcessState& get_process_state() {
  static std::atomic<ProcessState*> current_state = nullptr;
  ProcessState* state = current_state;
  if (state == nullptr || state->identity.is_forked_child()) {
    auto new_state = std::make_unique<ProcessState>();
    new_state->parent_state = state;
    std::random_device random;
    new_state->token = std::uniform_int_distribution<std::uint64_t>(1)(random);
    if (current_state.compare_exchange_strong(state, new_state.get())) {
      return *new_state.release();
    }
  }
  return *state;
}

}  // namespace interlock::detail
