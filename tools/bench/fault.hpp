// Scheduled faults, and their text form on the command line and in traces.
#pragma once

#include <array>
#include <string_view>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock::bench {

enum class FaultAction : std::uint8_t {
  kill,
  restart,
  pause,
  resume,
  isolate,
  heal,
  leave,
  starve,
  drop,
  drain,
  undrain,
  kill_voter,
  restart_voter,
  pause_voter,
  resume_voter,
  wipe_voter,
  revert_voter,
};

// Indexed by FaultAction.
inline constexpr std::array<std::string_view, 17> kFaultActionNames{
    "kill",          "restart",     "pause",        "resume",     "isolate",     "heal",
    "leave",         "starve",      "drop",         "drain",      "undrain",     "kill-voter",
    "restart-voter", "pause-voter", "resume-voter", "wipe-voter", "revert-voter"};

struct Fault {
  FaultAction action = FaultAction::kill;
  NodeMask nodes = 0;
  Duration offset{};
  bool is_on_master = false;  // Of the workload's hot name, which only a running cluster knows.
  NodeMask voters = 0;        // A fault has either these or `nodes`.

  NodeMask resolve_nodes(NodeId master) const {
    return is_on_master ? get_node_bit(master) : nodes;
  }
};

struct FaultOption {
  Fault fault;
  Duration period{};  // 0 for a fault that happens once.
};

// `action` is in any letter case, and `nodes` is a comma-separated list of IDs below `node_count`,
// or of voter IDs.
Result<Fault> parse_fault(std::string_view action, std::string_view nodes, Duration offset,
                          std::size_t node_count);

// Parses ACTION:NODES@SECONDS[/PERIOD], where NODES may also be `master`.
Result<FaultOption> parse_fault_option(std::string_view text, std::size_t node_count);

constexpr NodeMask get_all_nodes(std::size_t node_count) {
  return ~NodeMask{0} >> (kMaxNodeCount - node_count);
}

}  // namespace interlock::bench
