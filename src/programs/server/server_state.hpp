// The state that all connections of one node share. Only the server's thread uses it.
#pragma once

#include <cstdint>
#include <interlock/interlock.hpp>
#include <list>
#include <memory>
#include <string>

#include "base/time.hpp"
#include "server/lock_record_table.hpp"
#include "server/resp_parser.hpp"

namespace interlock::server {

enum class ReplyType : std::uint8_t { ok, lock_id, hold_result, integer, bytes, location };

// The reply to a command that awaits events. Its address is the context of those events.
struct PendingReply {
  ConnectionId connection = 0;
  ReplyType type = ReplyType::ok;
  StatusCode status = StatusCode::ok;
  std::uint32_t awaited_event_count = 0;
  LockId lock = LockId::none;  // The lock whose request it awaits, if any.
  bool is_queued = false;
  bool is_grant = false;
  // Bit m: a notice for mode m arrived after the grant, and follows the reply.
  std::uint8_t blocked_modes = 0;
  std::optional<Mode> prior_mode;
  Mode granted_mode = Mode::NL;
  std::int64_t integer = 0;
  ResourceLocation location;
  std::string bytes;  // The buffer of a disk operation.
};

// One incarnation of the node, and everything that its events can refer to.
struct LockService {
  LockService(Node opened_node, CompletionQueue node_queue)
      : node(std::move(opened_node)), queue(std::move(node_queue)) {}

  // Recycled, so that a command allocates nothing. After a fence it also keeps the buffers of
  // unfinished disk operations, and so must outlive `queue`.
  std::list<PendingReply> spare_replies;
  LockRecordTable locks;
  Node node;
  CompletionQueue queue;
};

struct ServerState {
  NodeId node_id = 0;
  std::unique_ptr<LockService> service;  // Null while the node rejoins.
  RespParser parser;

  // Both are updated once per event-loop iteration.
  bool is_lease_valid = false;
  // The lease lapsed or the node was fenced a moment ago. Lock commands wait for the outcome, so
  // that a node that was paused answers nothing from the state of an evicted incarnation.
  bool is_membership_in_doubt = false;

  MonotonicTime start_time;
  std::uint64_t connection_count = 0;
  std::uint64_t max_connection_count = 0;
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t rejected_connection_count = 0;
  std::uint64_t command_count = 0;
  std::uint64_t rejoin_count = 0;
};

}  // namespace interlock::server
