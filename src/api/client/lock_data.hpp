// A client's handling of GrantData, ReleaseData and commit numbers. Thread-safe.
#pragma once

#include "client/client.hpp"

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
// Returns the slot. With `is_delivered`, first copies it to its GrantData.
void finish_grant_slot(Client& client, DataSlotId id, bool is_delivered);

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
