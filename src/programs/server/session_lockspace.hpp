// The lockspace of one connection.
#pragma once

#include "server/server_state.hpp"

namespace interlock::server {

// A connection can select a lockspace until a command has used one. It stays there through rejoins
// of the node, and its user is checked again after each change of the definitions. Not thread-safe.
class SessionLockspace {
 public:
  SessionLockspace(ServerState& server, std::uint32_t user_id)
      : server_(server), user_id_(user_id) {}

  const std::string& get_name() const { return name_; }
  LockspaceId get_id() const { return id_; }
  std::uint32_t get_user_id() const { return user_id_; }

  // The other methods need a node that is a member, and must not run on the engine's thread while
  // needs_check().
  Status select_lockspace(std::string_view name) {
    if (is_used_ && name != name_) {
      return {StatusCode::invalid_argument,
              "this connection has used lockspace " + name_ + "; send SELECT on a new connection"};
    }
    const Result<LockspaceId> id =
        server_.lockspaces.open_lockspace(*server_.service, name, user_id_);
    if (id.is_ok()) {
      name_ = name;
      id_ = *id;
    }
    return id.get_status();
  }
  bool needs_check() const {
    return permitted_change_count_ != server_.lockspaces.get_change_count();
  }
  // Precedes each command that uses the lockspace.
  Status use_lockspace() {
    if (!needs_check()) [[likely]] {
      return {};
    }
    Status status = select_lockspace(std::string(name_));
    if (status.is_ok()) {
      is_used_ = true;
      permitted_change_count_ = server_.lockspaces.get_change_count();
    }
    return status;
  }

 private:
  ServerState& server_;
  std::uint32_t user_id_;
  std::string name_{kDefaultLockspaceName};
  LockspaceId id_ = kDefaultLockspace;
  std::uint64_t permitted_change_count_ = 0;
  bool is_used_ = false;
};

}  // namespace interlock::server
