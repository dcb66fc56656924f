// Operations that the blocking and the asynchronous calls share.
#pragma once

#include <span>

#include "runtime/runtime.hpp"

namespace interlock::detail {

// The error for a handle that cannot be used on another node. `owner` is null if it is empty.
Status make_handle_error(std::string_view handle_name, Runtime* owner);

// Requests each of `specifications` with the other fields of `request`, and stores the IDs in
// `locks`. If the engine refuses one, withdraws the others and their events. Needs a Guard.
Status request_all_locks(Engine& engine, LockRequest request,
                         std::span<const LockSpecification> specifications,
                         std::span<LockId> locks);
// Releases `locks`, and sets each to LockId::none. Needs a Guard.
void release_all_locks(Engine& engine, std::span<LockId> locks);

DiskOperations::Operation make_disk_read(std::uint64_t offset, std::span<std::byte> buffer);
DiskOperations::Operation make_disk_write(std::uint64_t offset, std::span<const std::byte> bytes,
                                          bool is_durable);
DiskOperations::Operation make_disk_flush();

}  // namespace interlock::detail
