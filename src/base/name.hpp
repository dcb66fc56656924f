// Resource names and their hash.
#pragma once

#include <boost/container/string.hpp>
#include <cstdint>
#include <string_view>

namespace interlock {

// Takes 24 bytes, and holds up to 22 without an allocation.
class StoredName {
 public:
  void assign(std::string_view name) { bytes_.assign(name.data(), name.size()); }
  std::string_view get_view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  boost::container::string bytes_;
};

// A name and its XXH3 hash. The hash selects the directory shard, so it is part of the protocol.
struct HashedName {
  explicit HashedName(std::string_view name);

  std::string_view bytes;
  std::uint64_t hash;
};

}  // namespace interlock
