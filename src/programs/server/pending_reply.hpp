#pragma once

#include <cstdint>
#include <interlock/types.hpp>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.hpp"
#include "server/resp_writer.hpp"

namespace interlock::server {

enum class ReplyType : std::uint8_t {
  ok,
  lock_id,
  hold_result,
  integer,
  bytes,
  disk_write,
  page,
  location,
  lock_list,
  rollback,
  prepare,
  prepared_list,
  prepared_end,
  adoption  // `integer` counts its granted locks.
};

// The reply to a command, which may await events of the library.
struct PendingReply {
  ReplyType type = ReplyType::ok;
  StatusCode status = StatusCode::ok;
  RetryCause retry_cause = RetryCause::none;
  std::uint32_t awaited_event_count = 1;
  LockId lock = LockId::none;  // The lock whose request it awaits, if any.
  MonotonicTime request_time;  // Of that request.
  bool is_queued = false;
  bool awaits_query = false;  // Its result becomes `locks`.
  std::optional<Mode> prior_mode;
  Mode granted_mode = Mode::NL;
  std::int64_t integer = 0;
  ResourceLocation location;
  std::vector<LockDetails> locks;
  // The locks that a rollback has changed, each with its new mode unless it was released.
  std::vector<std::pair<LockId, std::optional<Mode>>> changed_locks;
  std::set<LockId> converting_locks;  // Those whose requests a rollback awaits.
  std::vector<char> bytes;            // The buffer of a disk operation. A move keeps its address.
  std::shared_ptr<GrantData> grant_data;  // Of a page, whose buffer is `bytes`.
  std::string error_message;              // Replaces that of `status`, unless it is empty.
  // Of an adoption.
  std::string global_id;
  std::vector<LockId> adopted_locks;  // The first of `locks`, as far as they are requested.
  bool has_joined = false;
};

void write_mode(std::optional<Mode> mode, RespWriter& writer);
void write_reply(const PendingReply& reply, RespWriter& writer);

}  // namespace interlock::server
