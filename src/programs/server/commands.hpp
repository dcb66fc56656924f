// The commands of the node socket. command_table.cpp states what each needs.
#pragma once

#include "server/session.hpp"

namespace interlock::server {

// Runs the command that arguments[0] names. Bad input gets an error reply.
Progress run_command(Session& session, Arguments arguments);
// Makes the round trip of a later command in advance, if it has one that no client can observe.
// Ignores bad input, which the command reports in its turn. Needs a session with a pending reply.
void prefetch_command(Session& session, Arguments arguments);

// The handlers get the arguments after the command's name, whose count is already checked.

// lock_commands.cpp
Progress run_lock(Session& session, Arguments arguments);
Progress run_lock_at_least(Session& session, Arguments arguments);
Progress run_convert(Session& session, Arguments arguments);
Progress run_cancel(Session& session, Arguments arguments);
Progress run_unlock(Session& session, Arguments arguments);
Progress run_value_get(Session& session, Arguments arguments);
Progress run_value_set(Session& session, Arguments arguments);
Progress run_locate(Session& session, Arguments arguments);
void prefetch_lock(Session& session, Arguments arguments);
void prefetch_unlock(Session& session, Arguments arguments);

// Parses the ID of one of the session's own locks.
Result<LockId> parse_own_lock(Session& session, std::string_view text);

// transaction_commands.cpp
Progress run_unlock_all(Session& session, Arguments arguments);
Progress run_transaction_end(Session& session, Arguments arguments);
Progress run_transaction_id(Session& session, Arguments arguments);
Progress run_transaction_join(Session& session, Arguments arguments);
Progress run_transaction_label(Session& session, Arguments arguments);
Progress run_transaction_cost(Session& session, Arguments arguments);
Progress run_transaction_attach(Session& session, Arguments arguments);
Progress run_transaction_detach(Session& session, Arguments arguments);

// disk_commands.cpp
Progress run_disk_read(Session& session, Arguments arguments);
Progress run_disk_write(Session& session, Arguments arguments);
Progress run_disk_size(Session& session, Arguments arguments);

// connection_commands.cpp
Progress run_ping(Session& session, Arguments arguments);
Progress run_hello(Session& session, Arguments arguments);
Progress run_client(Session& session, Arguments arguments);
Progress run_select(Session& session, Arguments arguments);
Progress run_config(Session& session, Arguments arguments);
Progress run_command_documentation(Session& session, Arguments arguments);
Progress run_quit(Session& session, Arguments arguments);

// info_command.cpp
Progress run_info(Session& session, Arguments arguments);

}  // namespace interlock::server
