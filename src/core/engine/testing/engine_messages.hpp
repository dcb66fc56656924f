// The peer messages that the fuzzers forge and the simulator prints.
#pragma once

#include <boost/mp11/list.hpp>

#include "deadlock/messages.hpp"
#include "protocol/blocking_probe_messages.hpp"
#include "protocol/direct_grant_messages.hpp"
#include "protocol/handover_messages.hpp"
#include "protocol/lock_messages.hpp"
#include "protocol/pacing_messages.hpp"
#include "protocol/persistent_lock_messages.hpp"
#include "protocol/query_messages.hpp"
#include "protocol/retained_lock_messages.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

using EngineMessages = boost::mp11::mp_list<
    AcquireMessage, RestoreMessage, LocateMessage, UpdateMessage, ReleaseMessage, SplitMessage,
    GrantedMessage, QueuedMessage, RefusedMessage, BoundMessage, BlockingMessage, ReleasedMessage,
    RecallMessage, LocatedMessage, AssignMessage, RemoveMessage, RegisterMessage,
    FlushMarkerMessage, RegistrationDoneMessage, RestorationDoneMessage, PredecessorMessage,
    LookupMessage, LookupReply, SuspendMessage, SuspendReply, ResumeMessage, TransferMessage,
    RebindMessage, DroppedMessage, PrepareReleaseMessage, ReleasePreparedMessage,
    WitnessRecordMessage, WitnessAcknowledgementMessage, WitnessCompleteMessage,
    WitnessResetMessage, RestoreDemandMessage, RestoreDemandDoneMessage, GuardDemandMessage,
    GuardDemandDoneMessage, StallNoticeMessage, DepartedRecordMessage,
    DepartedRecordsCompleteMessage, RetainedLockQuery, RetainedLockReport, RetainedLockConflict,
    LockChangeRequest, ClaimRequest, KeeperQuery, KeeperReply, PrepareFlushRequest,
    PrepareFlushReply, BarrierRequest, BarrierReply, ResourceQuery, OwnerQuery, LockQueryReport,
    BlockingProbe, BlockingProbeReply, SuccessorMessage, DirectGrantMessage, DirectGrantSentMessage,
    DirectGrantAcceptedMessage, DirectGrantRecallMessage, DirectGrantRecalledMessage,
    ConversionAlert, deadlock::RoundRequest, deadlock::WaitQuery, deadlock::WaitReport,
    deadlock::HoldQuery, deadlock::HoldReport, deadlock::ConfirmationQuery,
    deadlock::ConfirmationReport, deadlock::CancelCommand, deadlock::CancelReport,
    deadlock::OmittedWaitQuery, deadlock::TermNotice, deadlock::ResolverProbe,
    deadlock::ResolverProbeReply, deadlock::VoteRequest, deadlock::Vote,
    deadlock::EarlyConfirmation, deadlock::ThrashingNotice, deadlock::FocusQuery,
    deadlock::ReportProbe, deadlock::ReportProbeReply, RestoreRefusedMessage, RestorePacingMessage>;

}  // namespace interlock
