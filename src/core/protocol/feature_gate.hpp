// How an operation refuses while the cluster's active version is too low for it.
#pragma once

#include <fmt/core.h>

#include <interlock/types.hpp>

#include "protocol/protocol_version.hpp"

namespace interlock {

// Returns `unsupported` if `active_version`, which is View::protocol_version, is below
// `first_version`. The active version never falls, so one check at the start of an operation covers
// all of its messages, and the answers to them.
inline Status require_protocol_version(std::uint32_t active_version, std::uint32_t first_version,
                                       std::string_view feature_name) {
  if (active_version >= first_version) [[likely]] {
    return {};
  }
  return {StatusCode::unsupported,
          fmt::format("protocol version {} is required for {}, and the cluster's active version is "
                      "{}; run `interlock upgrade finalize`",
                      first_version, feature_name, active_version)};
}

}  // namespace interlock
