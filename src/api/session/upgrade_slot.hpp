// The upgrade right of the lock that a session was granted last. See journal/fast-path.md.
#pragma once

#include <atomic>
#include <optional>

#include "session/operation.hpp"

namespace interlock::detail {

// One word has either the offered lock or the session's conversion of it, so a conversion fails
// unless the engine's revocation returns it. Zero is an empty slot.
class UpgradeSlot {
 public:
  // For the engine, on an empty slot.
  void offer_upgrade(Handle lock) {
    word_.store(make_word(lock, Mode::NL), std::memory_order_release);
  }
  // For the engine. Empties the slot, and accepts any content.
  std::optional<Mode> revoke_offer() {
    const auto mode = static_cast<Mode>(word_.exchange(0) % (1 << kModeBitCount));
    return is_upgrade(mode) ? std::optional(mode) : std::nullopt;
  }

  // For the session. Returns whether `lock` now holds `mode`.
  bool try_upgrade(Handle lock, Mode mode) {
    std::uint64_t expected = make_word(lock, Mode::NL);
    return is_upgrade(mode) && word_.compare_exchange_strong(expected, make_word(lock, mode));
  }

 private:
  static constexpr int kModeBitCount = 3;

  // These modes are above every mode that is granted with an upgrade right.
  static bool is_upgrade(Mode mode) { return mode == Mode::PW || mode == Mode::EX; }
  static std::uint64_t make_word(std::uint64_t value, Mode mode) {
    return value << kModeBitCount | static_cast<std::uint64_t>(mode);
  }

  std::atomic<std::uint64_t> word_;
};

}  // namespace interlock::detail
