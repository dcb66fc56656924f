// Detects that the nodes of one configuration are split between two copies of the disk image.
#pragma once

#include "admin/node_inspector.hpp"

namespace interlock::admin {

// Returns io_error if another configured node keeps a lease from a different disk service than the
// node of `inspector`. That node has joined, and its application has no lock yet. Of two nodes that
// start at once and can reach each other, at least one fails. A node that does not answer within
// 300 ms is ignored. Blocks the calling thread. Throws std::runtime_error.
Status verify_common_disk(const NodeInspector& inspector, const std::vector<PresharedKey>& keys);

}  // namespace interlock::admin
