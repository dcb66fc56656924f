// Reloading and generation of keys. load_keys() is declared in cluster_config.hpp.
#pragma once

#include <chrono>
#include <cstddef>
#include <string>

#include "config/cluster_config.hpp"

namespace interlock {

// A listener calls load_current_keys() this often. Otherwise it would miss the removal of a key
// that no connection follows before the file becomes unusable.
inline constexpr std::chrono::seconds kKeyRefreshInterval(1);

struct CurrentKeys {
  std::vector<PresharedKey> keys;  // Empty only if this process has never loaded the file.
  Status file_status;
};

// Calls load_keys(). After an error, returns the keys that this process last loaded from
// `key_file`. Thread-safe.
CurrentKeys load_current_keys(const std::filesystem::path& key_file);

// For the start of a service. Every error is io_error, so that a service manager tries again: the
// file may be absent or incomplete only while it is being distributed.
Status verify_key_file(const std::filesystem::path& key_file);

// Returns the line of `key` in the format that GnuTLS and libnbd read.
std::string format_key_line(const PresharedKey& key);

// Returns byte_count cryptographically random bytes as lower-case hexadecimal digits.
std::string generate_random_hexadecimal(std::size_t byte_count);

// Returns one line of a key file, with a new identity and a new secret.
std::string generate_key_line();

}  // namespace interlock
