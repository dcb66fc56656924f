// What the options of a fence agent reveal about the host that they select.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace interlock::fencing {

// Returns a digest of the options that select a host, or 0 if `options` has none at all. It covers
// no password, and does not depend on comments, blanks or the order of the lines.
std::uint64_t hash_target_options(std::string_view options);

// Returns the comment line with which an operator states that an options file selects `host`.
std::string format_host_confirmation(std::string_view host);
bool has_host_confirmation(std::string_view options, std::string_view host);

}  // namespace interlock::fencing
