#include "dispatch/upgrade_publisher.hpp"

namespace interlock::detail {

[[gnu::noinline]] void UpgradePublisher::offer_upgrade(Port& port, Event& grant) {
  const LockId lock = grant.lock;
  if (port.owner.is_revoked || !engine_.try_share_upgrade_right(lock)) {
    return;
  }
  void* const key = engine_.get_notice_context(lock);
  const PoolIndex index = BindingKey::decode(key).index;
  ClientState& client = port.owner;
  if (client.bindings[index].conversion_storage != ConversionStorage::none ||
      offers_.contains(key)) {
    return;
  }
  revoke_offer(port.upgrade_key);
  port.upgrade_key = key;
  const Handle handle = make_handle(client.bindings[index].generation, index);
  offers_.emplace(key, Offer{&port, handle});
  grant.fencing_token = engine_.get_stored_token(lock);
  port.get_upgrade_slot().offer_upgrade(handle);
}

[[gnu::noinline]] void UpgradePublisher::end_offer(void* key) {
  const auto entry = offers_.find(key);
  if (entry == offers_.end()) {
    return;
  }
  const auto [port, handle] = entry->second;
  offers_.erase(entry);
  port->upgrade_key = nullptr;
  const std::optional<Mode> mode = port->get_upgrade_slot().revoke_offer();
  ClientState& client = port->owner;
  if (HandleBinding* const binding = client.find_binding(handle, BindingType::lock);
      mode && binding != nullptr) {
    engine_.add_upgrade(binding->get_lock(engine_), *mode);
    client.raise_max_mode(*binding, *mode);
  }
}

void UpgradePublisher::revoke_all_offers() {
  // Erasing an entry invalidates no other iterator.
  for (auto entry = offers_.begin(); entry != offers_.end();) {
    end_offer((entry++)->first);
  }
}

}  // namespace interlock::detail
