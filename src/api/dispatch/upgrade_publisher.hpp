// The engine's side of the sessions' UpgradeSlots.
#pragma once

#include "dispatch/client_state.hpp"
#include "engine/engine.hpp"

namespace interlock::detail {

// Offers a session the upgrade right that came with its latest grant. Before the engine gives up
// the right or converts the lock, the offer is revoked, and the session's conversion becomes an
// ordinary one. Locks are named by their encoded BindingKey. Not thread-safe.
class UpgradePublisher {
 public:
  explicit UpgradePublisher(Engine& engine) : engine_(engine) {}

  // `port` is a session's, and is about to receive `grant`. With an offer, `grant` gets the fencing
  // token of the upgrade.
  void offer_upgrade(Port& port, Event& grant);
  void revoke_offer(void* key) {
    if (!offers_.empty()) {
      end_offer(key);
    }
  }
  void revoke_all_offers();

 private:
  struct Offer {
    Port* port = nullptr;
    Handle lock = 0;
  };

  void end_offer(void* key);

  Engine& engine_;
  boost::unordered_flat_map<void*, Offer> offers_;
};

}  // namespace interlock::detail
