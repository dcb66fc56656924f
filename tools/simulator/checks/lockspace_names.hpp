// How the model names a resource of a lockspace. It shares no code with the engine's tags.
//
// "{2}r0" is the name "r0" in lockspace 2. Every other name is in the default lockspace, where
// "r0{2}" is the name whose bytes are the engine's form of "{2}r0".
#pragma once

#include <string>

namespace interlock::simulator {

inline constexpr std::size_t kModelTagSize = 3;

inline std::string make_model_tag(std::uint32_t lockspace) {
  return "{" + std::to_string(lockspace) + "}";
}

inline std::uint32_t get_model_lockspace(std::string_view name) {
  return name.starts_with('{') ? name[1] - '0' : 0;
}

// Returns 0 unless `name` imitates a name of another lockspace.
inline std::uint32_t get_imitated_lockspace(std::string_view name) {
  return name.size() > kModelTagSize && name.ends_with('}') ? name[name.size() - 2] - '0' : 0;
}

}  // namespace interlock::simulator
