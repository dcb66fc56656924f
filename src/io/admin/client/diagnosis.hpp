// Explains a survey: what is wrong with the cluster, and why requests stall.
#pragma once

#include <string>
#include <vector>

#include "admin/client/cluster_client.hpp"

namespace interlock::admin {

struct Finding {
  std::string code;  // Stable; docs/reference/commands.md lists them.
  NodeMask nodes = 0;
  std::string message;  // Holds no unescaped bytes of a user.
};

struct Diagnosis {
  std::vector<Finding> problems;  // Causes before their effects. None if the cluster is healthy.
  std::vector<Finding> warnings;  // The lock manager works, but an operator may have to act.
};

// A pure function.
Diagnosis diagnose_cluster(const Survey& survey);

}  // namespace interlock::admin
