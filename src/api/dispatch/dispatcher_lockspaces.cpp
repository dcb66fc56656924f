// The operations of Dispatcher that apply the lockspaces' definitions.
#include "dispatch/dispatcher.hpp"

namespace interlock::detail {

void Dispatcher::apply_lockspace_definitions() {
  const std::uint64_t revision = context_.engine.get_membership().get_record_revision();
  if (std::exchange(record_revision_, revision) == revision ||
      lockspaces_ == context_.engine.get_lockspaces()) [[likely]] {
    return;
  }
  lockspaces_ = context_.engine.get_lockspaces();
  fair_share_.set_shares(lockspaces_);
  for (const std::unique_ptr<ClientState>& client : context_.clients) {
    if (client && client->is_attached() && !client->is_closed && !client->is_revoked &&
        !lockspaces_.get_definition(client->lockspace).permits_user(client->user_id)) {
      revoke_client(*client);
    }
  }
  ++context_.page.lockspace_revision;
}

// The client keeps its locks, since it may still be writing under them.
void Dispatcher::revoke_client(ClientState& client) {
  for (const std::unique_ptr<SessionState>& session : client.reader.get_sessions()) {
    if (session) {
      session->block.is_active = 0;  // Ends its fast path. See FastSlot.
      context_.upgrades.revoke_offer(session->port.upgrade_key);
    }
  }
  context_.publisher.transfer_client_locks(client);
  context_.active_sessions.remove_client(client);
  client.is_revoked = true;
}

}  // namespace interlock::detail
