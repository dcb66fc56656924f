// The kinds of message that Statistics counts separately.
#pragma once

#include "protocol/handover_messages.hpp"
#include "protocol/lock_messages.hpp"
#include "protocol/outbox.hpp"
#include "protocol/pacing_messages.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

template <typename... Messages>
std::uint64_t count_sent_messages(const Outbox& outbox) {
  return (outbox.get_sent_message_count(Messages::kType) + ...);
}

inline void add_message_counts(const Outbox& outbox, Statistics& statistics) {
  statistics.sent_message_count = outbox.get_sent_message_count();
  statistics.sent_packet_count = outbox.get_sent_packet_count();
  for (MessageType type = kFirstMembershipMessageType; type < kDeadlockMessageTypeEnd; ++type) {
    (is_membership_message(type) ? statistics.sent_membership_message_count
                                 : statistics.sent_deadlock_message_count) +=
        outbox.get_sent_message_count(type);
  }
  statistics.sent_rebuild_message_count = count_sent_messages<
      FlushMarkerMessage, RegisterMessage, RegistrationDoneMessage, PredecessorMessage,
      LookupMessage, LookupReply, SuspendMessage, SuspendReply, ResumeMessage, TransferMessage,
      RebindMessage, RestoreMessage, BoundMessage, RestoreDemandMessage, RestoreDemandDoneMessage,
      GuardDemandMessage, GuardDemandDoneMessage, WitnessResetMessage, RestorationDoneMessage,
      RestorePacingMessage, WitnessCompleteMessage, DepartedRecordMessage,
      DepartedRecordsCompleteMessage>(outbox);
  statistics.sent_witness_message_count =
      count_sent_messages<WitnessRecordMessage, WitnessAcknowledgementMessage>(outbox);
}

}  // namespace interlock
