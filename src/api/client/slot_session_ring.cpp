#include "client/slot_session_ring.hpp"

#include <algorithm>

#include "client/client.hpp"

namespace interlock::detail {
namespace {

bool is_mostly_held(const ClientSession& session) {
  const auto is_held = [](const FastSlot& slot) {
    return slot.load_state().state == FastState::held;
  };
  return std::ranges::count_if(session.get_block().get_used_slots(), is_held) >
         SessionBlock::kFastSlotCount / 2;
}

}  // namespace

SlotSessionRing::SlotSessionRing(ClientSession& owner) : owner_(owner) {}

SlotSessionRing::~SlotSessionRing() = default;

// The next session has had the longest time to empty. If it has not, a new one precedes it.
void SlotSessionRing::advance_session() try {
  is_current_full_ = false;
  const auto get_next_session = [this]() -> ClientSession& {
    return next_index_ < further_sessions_.size() ? *further_sessions_[next_index_] : owner_;
  };
  if (further_sessions_.size() + 1 < kMaxSessionCount && is_mostly_held(get_next_session())) {
    Client& client = owner_.get_client();
    further_sessions_.reserve(kMaxSessionCount);
    further_sessions_.insert(further_sessions_.begin() + next_index_,
                             std::make_unique<ClientSession>(client, client.allocate_ring_block()));
  }
  current_session_ = &get_next_session();
  next_index_ = (next_index_ + 1) % (further_sessions_.size() + 1);
} catch (const std::bad_alloc&) {
  // The engine grants what finds no slot.
}

}  // namespace interlock::detail
