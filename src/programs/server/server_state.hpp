// The state that all connections of one node share. Only the server's thread uses it.
#pragma once

#include <spdlog/fwd.h>

#include <atomic>
#include <cstdint>
#include <deque>
#include <interlock/interlock.hpp>
#include <memory>
#include <vector>

#include "admin/connection_registry.hpp"
#include "base/time.hpp"
#include "server/client_lock_table.hpp"
#include "server/lock_losses.hpp"
#include "server/resp_parser.hpp"
#include "server/server_lockspaces.hpp"

namespace interlock::server {

class ConnectionSet;

struct NotxnRequest {
  MonotonicTime time;
  ConnectionId connection = 0;
  LockId lock = LockId::none;
};

struct ServerState {
  NodeId node_id = 0;
  bool has_fence_agent = false;
  spdlog::logger* logger = nullptr;
  std::shared_ptr<admin::ConnectionRegistry> registry =
      std::make_shared<admin::ConnectionRegistry>();
  ConnectionSet* connections = nullptr;
  // Those of the last kMaxQueuedEventDelay, oldest first, whether or not they have ended.
  std::deque<NotxnRequest> notxn_requests;
  std::unique_ptr<LockService> service;  // Of the default lockspace. Null while the node rejoins.
  ServerLockspaces lockspaces;
  RespParser parser;
  LockLosses lock_losses;
  MonotonicTime fence_time;  // On the boot clock: when the node noticed its latest fence.

  // These three are updated once per event-loop iteration.
  MonotonicTime now;
  bool is_lease_valid = false;
  // The lease lapsed or the node was fenced a moment ago. Lock commands wait for the outcome, so
  // that a node that was paused answers nothing from the state of an evicted incarnation.
  bool is_membership_unconfirmed = false;

  MonotonicTime start_time;
  std::uint64_t connection_count = 0;
  std::uint64_t max_connection_count = 0;
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t rejected_connection_count = 0;
  std::uint64_t command_count = 0;
  std::atomic<std::uint64_t> rejoin_count = 0;  // The NodeJoiner also raises it.
};

}  // namespace interlock::server
