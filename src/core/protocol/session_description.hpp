// The session behind a lock, as operators see it.
#pragma once

#include <cstdint>
#include <functional>
#include <interlock/types.hpp>
#include <string>

namespace interlock {

enum class SessionType : std::uint8_t { embedded, socket, attached };

struct SessionDescription {
  SessionType session_type = SessionType::embedded;
  std::uint64_t session_id = 0;  // Unique among the node's current sessions of one type.
  std::uint32_t process_id = 0;
  std::string default_label;

  std::string_view select_label(std::string_view transaction_label) const {
    return transaction_label.empty() ? default_label : transaction_label;
  }
};

// Only the engine's host knows the sessions. The engine calls this on its own thread.
using OwnerDescriber = std::function<SessionDescription(LockId lock)>;

inline SessionDescription describe_unknown_owner(LockId /*lock*/) { return {}; }

}  // namespace interlock
