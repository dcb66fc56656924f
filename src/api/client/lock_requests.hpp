// The beginning and the end of each lock request in the client's LockStateTable. Thread-safe.
#pragma once

#include "client/client.hpp"
#include "lock/mode.hpp"

namespace interlock::detail {

enum class RequestKind : std::uint8_t {
  new_lock,
  conversion,  // An explicit one.
  hold,        // "Hold at least" of a lock that exists.
  rollback,
};

// A request, as it was classified at its submission.
struct LockRequestRecord {
  bool is_new_lock() const { return kind == RequestKind::new_lock; }
  bool raises_mode() const { return is_new_lock() || !is_at_least(prior_mode, mode); }
  // Such a request has taken effect with its call.
  bool lowers_mode() const { return !raises_mode() && mode != prior_mode; }

  LockId lock = LockId::none;
  Mode mode = Mode::NL;
  RequestKind kind = RequestKind::new_lock;
  Mode prior_mode = Mode::NL;
  bool is_adoption = false;
  bool adds_persistence = false;
  bool needs_acknowledgement = false;
  std::uint32_t number = 0;  // See LockState.
  DataSlotId data_slot = 0;  // For RequestOptions::grant_data.
  RequestLimit limit;
  FencingToken prior_fencing_token = 0;
};

// `request` has its lock, mode, kind and limit, and gets its other fields. Fails, and changes
// nothing, if the lock has a pending request. Otherwise the caller must go on with
// submit_conversion(), skip_conversion() or receive_grant().
Status begin_conversion(ClientSession& session, LockRequestRecord& request,
                        const RequestOptions& options);
// `operation` has the options, the ports and the context.
void submit_conversion(ClientSession& session, const LockRequestRecord& request,
                       Operation operation);
// For a request that changes nothing.
void skip_conversion(Client& client, const LockRequestRecord& request);

// Withdraws a pending "hold at least" of hold.lock. Returns the conversion to hold.prior_mode, or
// to the mode of an explicit conversion since the savepoint. If that lowers_mode(), the caller must
// go on with submit_conversion(). Returns nothing if the rollback leaves the lock alone.
std::optional<LockRequestRecord> begin_rollback(ClientSession& session, const HoldResult& hold,
                                                std::uint64_t savepoint_ticket);

// Makes the engine end the conversion `request_number` of `lock`, and undo it unless it has lowered
// the mode. Does nothing once a later conversion has been submitted.
void withdraw_conversion(ClientSession& session, LockId lock, std::uint32_t request_number);

// Tells the engine that the application has an adoption, or a conversion between CW and PR.
void confirm_grant(Client& client, LockId lock);
// The application is about to receive `grant`, which is the engine's event. Returns false if the
// request has been withdrawn meanwhile; its outcome is then `cancelled`. Without
// `confirms_exchange`, a conversion between CW and PR keeps both modes until confirm_grant().
bool receive_grant(Client& client, const LockRequestRecord& request, const Event& grant,
                   bool confirms_exchange = true);
// The application is about to receive the failure of `request`.
void receive_failure(Client& client, const LockRequestRecord& request);
// The application will never receive the outcome of `request`, which stays in the engine.
void discard_outcome(Client& client, const LockRequestRecord& request);

}  // namespace interlock::detail
