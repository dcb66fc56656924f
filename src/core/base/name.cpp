#include "base/name.hpp"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace interlock {

HashedName::HashedName(std::string_view name)
    : bytes(name), hash(XXH3_64bits(name.data(), name.size())) {}

}  // namespace interlock
