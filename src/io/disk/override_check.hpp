// Verifies that nbdkit calls the functions that the preloaded plugin replaces. They are no part of
// its plugin interface, so another version could bypass a limit or a lock without any symptom.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

namespace interlock::disk {

// Those that every connection needs before it opens an export.
enum class Override : std::uint8_t { accept, read, key_file, priority, handshake, receive };

inline constexpr auto kOverrideNames = std::to_array<std::string_view>(
    {"accept4", "read", "gnutls_psk_set_server_credentials_file", "gnutls_priority_set_direct",
     "gnutls_handshake", "gnutls_record_recv"});

// Thread-safe.
class OverrideCheck {
 public:
  static void record_call(Override function) {
    if (std::atomic<bool>& flag = was_called[static_cast<std::size_t>(function)]; !flag) {
      flag = true;
    }
  }

  // Returns the name of a function that nbdkit has never called for a connection, or "".
  static std::string_view find_bypassed_function() {
    const auto flag = std::find(was_called.begin(), was_called.end(), false);
    return flag != was_called.end() ? kOverrideNames[flag - was_called.begin()] : "";
  }

 private:
  static inline std::array<std::atomic<bool>, kOverrideNames.size()> was_called{};
};

}  // namespace interlock::disk
