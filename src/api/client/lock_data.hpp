// A client's handling of GrantData, ReleaseData and commit numbers. Thread-safe.
#pragma once

#include "client/lock_requests.hpp"

namespace interlock::detail {

// Precedes borrow_grant_slot(). `data` may be null.
Status validate_grant_data(Client& client, const GrantData* data);
// Returns 0 if `data` is null.
inline DataSlotId borrow_grant_slot(Client& client, GrantData* data) {
  return data != nullptr ? client.get_data_slots().borrow_slot(!data->page_buffer.empty(), data)
                         : 0;
}
// Returns an operation of `type` that fills the slot, for the lock, port and context of `request`.
Operation make_grant_slot_operation(Client& client, DataSlotId id, OperationType type,
                                    const Operation& request, MonotonicTime deadline = kNever);
// Precedes the submission of `request`, whose grant then fills the slot.
void submit_grant_slot(ClientSession& session, DataSlotId id, const Operation& request,
                       const RequestLimit& limit);
// Borrows a slot for read_page(), and records the lock's present mode and request number.
LockRequestRecord begin_page_read(Client& client, LockId lock, GrantData& data);
// The only function that writes a GrantData or its buffer. Call it when the application receives
// the grant or the read `request`. If the lock has since ended or had another request, or the lease
// has lapsed, the page is `unknown`, the value is invalid and the buffer is unchanged. Returns the
// slot to its pool.
void deliver_grant_slot(Client& client, const LockRequestRecord& request);
// Returns the slot to its pool, and leaves its GrantData unchanged.
inline void discard_grant_slot(Client& client, DataSlotId id) {
  client.get_data_slots().return_slot(id);
}

// Precedes submit_release_data(), and any change of `lock`. `data` may be null.
Status validate_release_data(Client& client, LockId lock, const ReleaseData* data,
                             Mode new_mode = Mode::NL);
// For the calls that release several locks.
Status refuse_release_data(const ReleaseOptions& options);
// Precedes the submission of the release or the conversion. `port` is its queue, or 0.
void submit_release_data(ClientSession& session, LockId lock, const ReleaseData* data,
                         PortId port = 0, void* context = nullptr);
// Both steps, before a release.
Status pass_release_data(ClientSession& session, LockId lock, const ReleaseOptions& options,
                         PortId port = 0, void* context = nullptr);

// Fails if `lock` has a range.
Status refuse_range_lock(Client& client, LockId lock);
Status require_pages(const Client& client, std::string_view feature_name = "pages");

// These implement the methods of Node.
CommitNumber get_commit_number(Client& client);
Result<CommitNumber> issue_commit_number(Client& client);

}  // namespace interlock::detail
