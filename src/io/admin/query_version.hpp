// The version in a query's header.
#pragma once

#include <algorithm>

#include "protocol/codec.hpp"

namespace interlock::admin {

// Returns the highest version of the AddedFields that are set in `value`, or 0.
template <typename Type>
std::uint32_t find_latest_field_version(const Type& value) {
  std::uint32_t version = 0;
  const auto visit = [&version](const auto& part) {
    version = std::max(version, find_latest_field_version(part));
  };
  if constexpr (codec_detail::Added<Type>) {
    version = value == Type{} ? 0 : Type::kAddedInVersion;
  } else if constexpr (codec_detail::kIsInstance<Type, std::optional>) {
    if (value) {
      visit(*value);
    }
  } else if constexpr (codec_detail::kIsInstance<Type, std::vector>) {
    std::ranges::for_each(value, visit);
  } else if constexpr (std::is_aggregate_v<Type>) {
    boost::pfr::for_each_field(value, visit);
  }
  return version;
}

// A node accepts versions up to its own plus one, and ignores the fields that it does not know. So
// with this version, exactly those nodes refuse `query` that would ignore a part of it.
template <typename Query>
std::uint32_t select_header_version(const Query& query) {
  return std::max(
             {kMinProtocolVersion, get_first_version<Query>(), find_latest_field_version(query)}) +
         1;
}

}  // namespace interlock::admin
