// Reserves the blocks of a sparse file.
#pragma once

#include <cstdint>

namespace interlock::posix {

// Changes neither the content nor the size. Returns 0 or an error number, and 0 on a file system
// that cannot reserve blocks.
int allocate_range(int descriptor, std::uint64_t offset, std::uint64_t size);

}  // namespace interlock::posix
