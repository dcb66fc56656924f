// A node's commit number: a Lamport clock below the epoch.
#pragma once

#include "protocol/fencing_clock.hpp"
#include "protocol/outbox.hpp"

namespace interlock {

// Applications issue the numbers, and the clock follows the highest one. Each lock message follows
// the sender's clock, and a lock ends either by such a message or with an epoch. So the clock of a
// grant's node has every number that was issued under an earlier conflicting lock.
class CommitClock {
 public:
  explicit CommitClock(Outbox& outbox) : outbox_(outbox) {}

  CommitNumber get_number() const { return clock_.get_last_token(); }
  std::uint64_t get_counter() const { return clock_.get_counter(); }

  // Needs no message, since a node announces its record before any message of that epoch.
  void begin_epoch(std::uint32_t epoch) { clock_.begin_epoch(epoch); }
  // Throws ProtocolError if `number` is beyond the current epoch.
  void raise_number(CommitNumber number) {
    if (number > get_number()) {
      clock_.observe_token(number);
      outbox_.set_commit_number(number);
    }
  }
  void handle_message(MemberId /*sender*/, const CommitNumberMessage& message) {
    raise_number(message.number);
  }

 private:
  Outbox& outbox_;
  FencingClock clock_;
};

}  // namespace interlock
