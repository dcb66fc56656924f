// All that a requester does about the direct grants that a master of release 0.5.0 plans.
#pragma once

#include "protocol/direct_grant_messages.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

// This node neither sends nor accepts a direct grant. That protocol lets both ends decline, and the
// master then sends the grant. See the proof in journal/direct-grants-removal.md.
class DirectGrantDecliner {
 public:
  explicit DirectGrantDecliner(NodeContext& context) : context_(context) {}

  static void handle_message(MemberId /*master*/, const SuccessorMessage& /*message*/) {}
  static void handle_message(MemberId /*holder*/, const DirectGrantMessage& /*message*/) {}
  // The master defers conversions, handovers and recoveries on the resource until it has an answer.
  void handle_message(MemberId master, const DirectGrantRecallMessage& message) {
    context_.send(master, DirectGrantRecalledMessage{message.handle, message.lock, message.token});
  }

 private:
  NodeContext& context_;
};

}  // namespace interlock
