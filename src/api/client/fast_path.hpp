// The client's side of the fast path: locks under a published delegation, with no operation.
#pragma once

#include <optional>

#include "client/client.hpp"

namespace interlock::detail {

struct FastGrant {
  Handle lock = 0;
  std::uint32_t slot_index = 0;
};

// Grants `name` in `mode` if its delegation is published, the lease is valid and `slot_session`
// has a free slot. That is `session`, or one of its SlotSessionRing. `lock` gives the transaction
// and the notice target. In a steady state it writes only to the block of `slot_session`.
std::optional<FastGrant> try_acquire_fast_lock(ClientSession& session, ClientSession& slot_session,
                                               const HashedName& name, Mode mode, FastLock lock);

// One slot of any session of a client.
class FastSlotReference {
 public:
  // `location` is HandleRecord::owner.
  FastSlotReference(Client& client, std::uint64_t location);
  FastSlotReference(const ClientSession& owner, std::uint32_t slot_index);

  FastSlot& get_slot() const { return slot_; }

  // Makes the engine take over `lock` before it runs the next operation of `session`.
  void transfer_lock(ClientSession& session, Handle lock) const;
  // Returns true if `lock` has ended. Otherwise the engine takes it over, and must release it.
  bool try_release_lock(ClientSession& session, Handle lock) const;

 private:
  std::uint64_t location_;
  FastSlot& slot_;
};

}  // namespace interlock::detail
