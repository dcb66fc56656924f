// The locks that attached recovery handlers have adopted.
#pragma once

#include "dispatch/client_state.hpp"
#include "engine/engine.hpp"
#include "lock/mode.hpp"

namespace interlock::detail {

// After complete_recovery(), only the adopted locks protect the unrepaired data, and only a
// recovery of this node repeats the repair. So they must not end with their process. Not
// thread-safe.
class AdoptedLocks {
 public:
  // `transaction` may be 0.
  void record_adoption(ClientState& client, Handle lock, Handle transaction) {
    if (client.is_attached()) {
      adoptions_.push_back({&client, lock, transaction});
    }
  }

  void record_completion(const Engine& engine, LockspaceId lockspace) {
    std::erase_if(adoptions_,
                  [&](const Adoption& adoption) { return !adoption.find_lock(engine); });
    for (Adoption& adoption : adoptions_) {
      adoption.precedes_completion |= adoption.client->lockspace == lockspace;
    }
  }

  // Forgets the adoptions of a closed client. Returns whether it still holds one in CW, PW or EX
  // that preceded a complete_recovery().
  [[nodiscard]] bool remove_client(const ClientState& client, const Engine& engine) {
    bool has_unfinished_repair = false;
    std::erase_if(adoptions_, [&](const Adoption& adoption) {
      if (adoption.client != &client) {
        return false;
      }
      const std::optional<LockId> lock = adoption.find_lock(engine);
      has_unfinished_repair |=
          adoption.precedes_completion && lock &&
          is_at_least(engine.get_held_mode(*lock).value_or(Mode::NL), Mode::CW);
      return true;
    });
    return has_unfinished_repair;
  }

 private:
  struct Adoption {
    ClientState* client = nullptr;
    Handle lock = 0;
    Handle transaction = 0;
    bool precedes_completion = false;

    // Returns nothing once the client has released the lock or ended its transaction.
    std::optional<LockId> find_lock(const Engine& engine) const {
      const auto has_ended = [](const HandleBinding* binding) {
        return binding == nullptr || binding->has_deferred_end;
      };
      const HandleBinding* const binding = client->find_binding(lock, BindingType::lock);
      if (has_ended(binding) || (transaction != 0 && has_ended(client->find_binding(
                                                         transaction, BindingType::transaction)))) {
        return std::nullopt;
      }
      return binding->get_lock(engine);
    }
  };

  std::vector<Adoption> adoptions_;
};

}  // namespace interlock::detail
