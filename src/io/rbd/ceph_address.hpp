// The address of a Ceph client, as text.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace interlock::rbd {

// Returns `address`, which is [TYPE:]HOST:PORT/NONCE, as HOST:PORT/NONCE. librados formats the
// nonce in the process's global C++ locale, and Ceph parses it up to the first separator of digits.
inline std::string normalize_address(std::string_view address) {
  for (const std::string_view type : {"v1:", "v2:", "any:"}) {
    address.remove_prefix(address.starts_with(type) ? type.size() : 0);
  }
  const std::size_t nonce_offset = address.find('/') + 1;
  std::string result(address.substr(0, nonce_offset));
  std::ranges::copy_if(address.substr(nonce_offset), std::back_inserter(result),
                       [](char byte) { return byte >= '0' && byte <= '9'; });
  return result;
}

}  // namespace interlock::rbd
