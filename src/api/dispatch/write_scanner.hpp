// Finds the disk writes among the operations that a client has submitted and the node has not read.
#pragma once

#include <map>

#include "dispatch/client_state.hpp"

namespace interlock::detail {

// It serves one client, and visits each operation at most once. A client that corrupts its rings
// misleads it, which affects only the order of that process's releases. Not thread-safe.
class WriteScanner {
 public:
  // Returns false only if each write whose call has returned was taken from its ring. Needs that
  // `client` is not closed.
  bool may_have_unread_write(const ClientState& client);

 private:
  // Bounds the rings and operations that one call visits. The next call continues.
  static constexpr std::size_t kMaxStepCount = 8192;

  struct RingPositions {
    std::uint64_t scan_end = 0;
    std::uint64_t write_end = 0;  // Of the last write before scan_end.
  };

  bool may_have_unread_write(const SubmissionRing& ring, std::size_t& step_count);

  std::map<const SubmissionRing*, RingPositions> positions_;
};

}  // namespace interlock::detail
