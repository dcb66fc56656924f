// The parts of an owner and of a destination in another master's handover.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "recovery/serving_roles.hpp"
#include "requester/request_completer.hpp"

namespace interlock {

// After a transfer, no other master knows this node's own locks on the resource. So its witnesses
// get *temporary records* of them before it replies to the SuspendMessage. Those end with the
// sender's round, by when a transferred lock has a record of its own.
//
// Handlers throw ProtocolError.
class HandoverReceiver {
 public:
  HandoverReceiver(NodeContext& context, ServingRoles& serving, MasterLink& link,
                   RequestCompleter& completer)
      : context_(context), serving_(serving), link_(link), completer_(completer) {}

  // Precedes ServingRoles::install_view().
  void end_epoch(const View& previous_view);

  // Takes only messages of the current epoch.
  void handle_message(MemberId sender, const SuspendMessage& message);
  void handle_message(MemberId sender, const ResumeMessage& message);
  void handle_message(MemberId sender, const TransferMessage& message);
  void handle_message(MemberId sender, const RebindMessage& message);

  // Ends each batch of input.
  void send_replies() {
    if (!pending_replies_.empty()) [[unlikely]] {
      send_witnessed_replies();
    }
  }

 private:
  struct TemporaryRecord {
    NodeId witness = 0;
    MasterHandle handle = 0;
    std::string name;
  };
  struct PendingReply {
    MemberId master = MemberId::none;
    RoundNumber round;
    std::map<NodeId, std::uint64_t> record_numbers;  // See WitnessLink::send_temporary_record().
  };

  using RoundKey = std::pair<NodeId, std::uint32_t>;  // The sender's node and its RoundNumber.

  void send_witnessed_replies();
  void erase_temporary_records(RoundKey round);
  void install_resources(NodeId sender, const std::vector<TransferredLock>& locks);

  NodeContext& context_;
  ServingRoles& serving_;
  MasterLink& link_;
  RequestCompleter& completer_;
  WitnessLink& witness_link_ = serving_.master.get_witness_link();
  std::deque<PendingReply> pending_replies_;
  std::map<RoundKey, std::vector<TemporaryRecord>> temporary_records_;
  // Encoded TransferMessages, by the sender's node.
  std::map<NodeId, std::vector<std::string>> continued_transfers_;
  MasterHandle last_temporary_handle_ = 0;
};

}  // namespace interlock
