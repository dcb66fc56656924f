// Checks the lock log of an image that nobody writes.
#pragma once

#include "disk/log_chunks.hpp"

namespace interlock::disk {

// Reads what a starting cluster would read: the slots' headers, the checkpoint and the ring. Does
// not decode the records inside the checksummed sectors. An error names `path` and the damage.
Status verify_lock_log(const LogPlacement& placement, const BodyReader& read_body,
                       const std::filesystem::path& path);

}  // namespace interlock::disk
