// The commands of the node socket. command_table.cpp states what each needs.
#pragma once

#include "server/client_session.hpp"
#include "server/command_arguments.hpp"

namespace interlock::server {

// Runs the command that arguments[0] names. Bad input gets an error reply.
Progress run_command(ClientSession& session, Arguments arguments);
// Returns the error of run_command() for an unknown name or a wrong number of arguments.
Status validate_command(Arguments arguments);
// Replies LOCKSLOST and returns true if the valid command in `arguments` may rely on a lost lock.
bool refuse_after_lock_loss(ClientSession& session, Arguments arguments);
// Whether it is a short command on locks, which may run on the engine's thread.
bool is_lock_command(Arguments arguments);
// Makes the round trip of a later command in advance, if it has one that no client can observe.
// Ignores bad input, which the command reports when it runs. Needs a session with a pending reply.
void prefetch_command(ClientSession& session, Arguments arguments);

// The handlers get the arguments after the command's name, whose count is already checked.

// lock_commands.cpp
Progress run_lock(ClientSession& session, Arguments arguments);
Progress run_lock_at_least(ClientSession& session, Arguments arguments);
Progress run_convert(ClientSession& session, Arguments arguments);
Progress run_cancel(ClientSession& session, Arguments arguments);
Progress run_unlock(ClientSession& session, Arguments arguments);
Progress run_value_get(ClientSession& session, Arguments arguments);
Progress run_value_set(ClientSession& session, Arguments arguments);
Progress run_lock_revert(ClientSession& session, Arguments arguments);
Progress run_lock_confirm(ClientSession& session, Arguments arguments);
Progress run_lock_token(ClientSession& session, Arguments arguments);
Progress run_lease(ClientSession& session, Arguments arguments);
Progress run_locate(ClientSession& session, Arguments arguments);
void prefetch_lock(ClientSession& session, Arguments arguments);
void prefetch_unlock(ClientSession& session, Arguments arguments);

Result<LockId> parse_lock_id(std::string_view text);
// Parses the ID of one of the session's own locks.
Result<LockId> parse_own_lock(ClientSession& session, std::string_view text);
Result<LockId> parse_held_lock(ClientSession& session, std::string_view text);
Progress submit_conversion(ClientSession& session, std::string_view lock_id,
                           const RequestArguments& request);

// page_commands.cpp
Progress run_page_get(ClientSession& session, Arguments arguments);
Progress run_page_set(ClientSession& session, Arguments arguments);
Progress run_page_written(ClientSession& session, Arguments arguments);
Progress run_page_unwritten(ClientSession& session, Arguments arguments);
Progress run_commit_number_get(ClientSession& session, Arguments arguments);
Progress run_commit_number_issue(ClientSession& session, Arguments arguments);

// transaction_commands.cpp
Progress run_unlock_all(ClientSession& session, Arguments arguments);
Progress run_transaction_end(ClientSession& session, Arguments arguments);
Progress run_transaction_savepoint(ClientSession& session, Arguments arguments);
Progress run_transaction_rollback(ClientSession& session, Arguments arguments);
Progress run_transaction_begin(ClientSession& session, Arguments arguments);
Progress run_transaction_id(ClientSession& session, Arguments arguments);
Progress run_transaction_join(ClientSession& session, Arguments arguments);
Progress run_transaction_label(ClientSession& session, Arguments arguments);
Progress run_transaction_cost(ClientSession& session, Arguments arguments);
Progress run_transaction_attach(ClientSession& session, Arguments arguments);
Progress run_transaction_detach(ClientSession& session, Arguments arguments);
Progress run_transaction_owner(ClientSession& session, Arguments arguments);
Progress run_lock_owner(ClientSession& session, Arguments arguments);

// query_commands.cpp
Progress run_lock_query(ClientSession& session, Arguments arguments);
Progress run_orphan_list(ClientSession& session, Arguments arguments);
Progress run_orphan_purge(ClientSession& session, Arguments arguments);

// prepared_commands.cpp
Progress run_transaction_prepare(ClientSession& session, Arguments arguments);
Progress run_transaction_adopt(ClientSession& session, Arguments arguments);
Progress run_prepared_list(ClientSession& session, Arguments arguments);
Progress run_prepared_locks(ClientSession& session, Arguments arguments);
Progress run_prepared_end(ClientSession& session, Arguments arguments);

// disk_commands.cpp
Progress run_disk_read(ClientSession& session, Arguments arguments);
Progress run_disk_write(ClientSession& session, Arguments arguments);
Progress run_disk_unguarded(ClientSession& session, Arguments arguments);
Progress run_disk_owner(ClientSession& session, Arguments arguments);
Progress run_disk_size(ClientSession& session, Arguments arguments);

// connection_commands.cpp
Progress run_ping(ClientSession& session, Arguments arguments);
Progress run_hello(ClientSession& session, Arguments arguments);
Progress run_session_begin(ClientSession& session, Arguments arguments);
Progress run_select(ClientSession& session, Arguments arguments);
Progress run_config(ClientSession& session, Arguments arguments);
Progress run_command_documentation(ClientSession& session, Arguments arguments);
Progress run_attach(ClientSession& session, Arguments arguments);
Progress run_multi(ClientSession& session, Arguments arguments);
Progress run_exec(ClientSession& session, Arguments arguments);
Progress run_discard(ClientSession& session, Arguments arguments);
Progress run_quit(ClientSession& session, Arguments arguments);

// client_command.cpp
inline constexpr std::string_view kClientUsage =
    " ID|GETNAME|CAUSES|SETNAME name|SETINFO key value|LIST|KILL ID id|KILL PID pid";
Progress run_client(ClientSession& session, Arguments arguments);

// info_command.cpp
Progress run_info(ClientSession& session, Arguments arguments);

}  // namespace interlock::server
