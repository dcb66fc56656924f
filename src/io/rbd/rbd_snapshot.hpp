// The command's side of snapshot_protocol.hpp.
#pragma once

#include "rbd/rbd_module.hpp"

namespace interlock::rbd {

// As Module::take_snapshot().
Result<std::unique_ptr<Snapshot>> take_rbd_snapshot(const ClusterConfig& config,
                                                    const SnapshotMembership& membership,
                                                    const Module::AreaVisitor& verify_image);

}  // namespace interlock::rbd
