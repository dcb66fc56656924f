// Keeps a node from using an older image than the others have used, or another copy.
#pragma once

#include <spdlog/logger.h>

#include <stop_token>
#include <thread>

#include "admin/node_inspector.hpp"

namespace interlock::admin {

// Gives the verdicts of the node's RunGate, on a thread of its own. It asks the other configured
// nodes before the node uses any run of the disk service, at a join and as a member.
//
// Invariant: a node uses a run only if a running member vouches for it, or an operator has
// confirmed it, or each node that may have used a newer image has reached that run or is kept out.
// Reaching a run proves that its image has every change that the node knows, since the service
// refuses the node otherwise. RunGate::get_awaited_scope() says which nodes those are, and
// docs/reference/disk-format.md lists the cases.
//
// A node reports a run from before it asks. So of two nodes that can reach each other and request
// different runs, at least one finds the other.
class SplitCheck {
 public:
  // `inspector` and `logger` outlive it. Throws std::system_error.
  SplitCheck(const NodeInspector& inspector, spdlog::logger& logger);
  SplitCheck(const SplitCheck&) = delete;
  SplitCheck& operator=(const SplitCheck&) = delete;
  ~SplitCheck() { stop(); }

  void stop();

 private:
  std::stop_source stop_source_;
  std::thread thread_;
};

}  // namespace interlock::admin
