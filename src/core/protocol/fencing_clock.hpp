// The source of a master's fencing tokens.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/member_id.hpp"
#include "protocol/codec.hpp"

namespace interlock {

// A token is the epoch, followed by a counter that all resources of the master share. A resource
// changes its master either with a new epoch, or by a message that carries this clock. So the
// tokens of one resource rise, and no resource stores one.
class FencingClock {
 public:
  static constexpr int kCounterBitCount = 63 - std::bit_width(kMaxEpoch);
  static constexpr std::uint64_t kCounterLimit = std::uint64_t{1} << kCounterBitCount;

  // The next higher value is reserved too, for a conversion from PW under an upgrade right.
  FencingToken issue_token() { return (last_token_ += 2) - 1; }
  FencingToken get_last_token() const { return last_token_; }
  std::uint64_t get_counter() const { return last_token_ % kCounterLimit; }
  // Whether the node must stop, so that the counter never reaches the next epoch's tokens.
  bool is_exhausted() const { return is_exhausted(last_token_); }
  static bool is_exhausted(FencingToken token) {
    return token % kCounterLimit >= kCounterLimit / 4 * 3;
  }

  void begin_epoch(std::uint32_t epoch) {
    last_token_ = std::max(last_token_, FencingToken{epoch} << kCounterBitCount);
  }
  // Takes another node's get_last_token(). Throws ProtocolError.
  void observe_token(FencingToken token) {
    if (token >= last_token_ - get_counter() + kCounterLimit / 8 * 7) {
      throw ProtocolError(fmt::format("fencing_token={:#x} is beyond the current epoch", token));
    }
    last_token_ = std::max(last_token_, token);
  }

 private:
  FencingToken last_token_ = 0;
};

}  // namespace interlock
