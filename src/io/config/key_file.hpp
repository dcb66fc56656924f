// Generation of keys and IDs. load_keys() is declared in cluster_config.hpp.
#pragma once

#include <cstddef>
#include <string>

namespace interlock {

// Returns byte_count cryptographically random bytes as lower-case hexadecimal digits.
std::string generate_random_hexadecimal(std::size_t byte_count);

// Returns one line of a key file, with a new identity and a new secret.
std::string generate_key_line();

}  // namespace interlock
