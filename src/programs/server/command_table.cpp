#include <fmt/core.h>

#include <array>

#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

// What a command needs from the node.
enum class Requirement : std::uint8_t {
  none,
  query,    // An unfenced connection. It waits while the membership is unconfirmed.
  member,   // The same, and the client must not rely on a lost lock.
  request,  // As `member`, but the handler decides whether to wait, since a timeout must not.
};

struct Command {
  std::string_view name;
  std::string_view usage;
  std::size_t min_argument_count;
  std::size_t max_argument_count;
  Progress (*run)(ClientSession& session, Arguments arguments);
  Requirement requirement = Requirement::member;
  void (*prefetch)(ClientSession& session, Arguments arguments) = nullptr;

  bool accepts_argument_count(std::size_t count) const {
    return count >= min_argument_count && count <= max_argument_count;
  }
};

constexpr std::size_t kAny = kMaxArgumentCount;

Progress run_capabilities(ClientSession& session, Arguments arguments);

// The most frequent commands come first. This many of them are those of is_lock_command().
constexpr std::size_t kLockCommandCount = 9;
constexpr auto kCommands = std::to_array<Command>({
    {"LOCK",
     " name mode [NOWAIT] [NOTIFY] [TIMEOUT ms] [PERSISTENT] [FAILRETAINED] [NOTXN] [ASYNC]"
     " [ADOPT] [OWNER owner] [RANGE begin end] [INTRANGE begin end]",
     2, kAny, run_lock, Requirement::request, prefetch_lock},
    {"UNLOCK", " lock_id [INVALIDATE] [ORPHAN]", 1, 3, run_unlock, Requirement::member,
     prefetch_unlock},
    {"UNLOCKALL", " [INVALIDATE] [ORPHAN]", 0, 2, run_unlock_all},
    {"CONVERT",
     " lock_id mode [NOWAIT] [NOTIFY] [TIMEOUT ms] [PERSISTENT] [FAILRETAINED] [ASYNC]"
     " [KEEP]",
     2, kAny, run_convert, Requirement::request},
    {"LOCK.ATLEAST",
     " name mode [NOWAIT] [NOTIFY] [TIMEOUT ms] [PERSISTENT] [FAILRETAINED] [ASYNC]"
     " [RANGE begin end] [INTRANGE begin end]",
     2, kAny, run_lock_at_least, Requirement::request},
    {"VALUE.GET", " lock_id", 1, 1, run_value_get},
    {"VALUE.SET", " lock_id bytes", 2, 2, run_value_set},
    {"TXN.END", " [INVALIDATE] [ORPHAN]", 0, 2, run_transaction_end},
    {"SESSION.BEGIN", " [DEDICATED]", 0, 1, run_session_begin, Requirement::none},
    {"PING", " [message]", 0, 1, run_ping, Requirement::none},
    {"TXN.OWNER", " owner", 1, 1, run_transaction_owner},
    {"LOCK.OWNER", " lock_id owner", 2, 2, run_lock_owner},
    {"LOCK.CONFIRM", " lock_id", 1, 1, run_lock_confirm},
    {"LOCK.TOKEN", " lock_id", 1, 1, run_lock_token},
    {"CANCEL", " lock_id", 1, 1, run_cancel},
    {"LOCK.REVERT", " lock_id", 1, 1, run_lock_revert},
    {"PAGE.GET", " lock_id", 1, 1, run_page_get},
    {"PAGE.SET", " lock_id version bytes [ONDISK]", 3, 4, run_page_set},
    {"PAGE.WRITTEN", " name version", 2, 2, run_page_written},
    {"PAGE.UNWRITTEN", " [previous_name]", 0, 1, run_page_unwritten},
    {"COMMITNUMBER.GET", "", 0, 0, run_commit_number_get},
    {"COMMITNUMBER.ISSUE", "", 0, 0, run_commit_number_issue},
    {"DISK.READ", " offset length", 2, 2, run_disk_read},
    {"DISK.WRITE", " offset bytes name", 2, 3, run_disk_write},
    {"LEASE", "", 0, 0, run_lease, Requirement::request},
    {"DISK.UNGUARDED", "", 0, 0, run_disk_unguarded, Requirement::none},
    {"DISK.OWNER", "", 0, 0, run_disk_owner, Requirement::none},
    {"DISK.SIZE", "", 0, 0, run_disk_size, Requirement::query},
    {"LOCATE", " name", 1, 1, run_locate, Requirement::query},
    {"LOCK.QUERY", " name", 1, 1, run_lock_query, Requirement::query},
    {"ORPHAN.LIST", " [NAME name|PREFIX prefix] [TXN id]", 0, 4, run_orphan_list,
     Requirement::query},
    {"ORPHAN.PURGE", " [NAME name|PREFIX prefix] [TXN id]", 0, 4, run_orphan_purge},
    {"TXN.PREPARE", " global_id", 1, 1, run_transaction_prepare},
    {"TXN.ADOPT", " global_id", 1, 1, run_transaction_adopt},
    {"PREPARED.LIST", " [PREFIX prefix]", 0, 2, run_prepared_list, Requirement::query},
    {"PREPARED.LOCKS", " global_id", 1, 1, run_prepared_locks, Requirement::query},
    {"PREPARED.END", " global_id", 1, 1, run_prepared_end},
    {"TXN.SAVEPOINT", "", 0, 0, run_transaction_savepoint},
    {"TXN.ROLLBACK", " savepoint [INVALIDATE] [ORPHAN]", 1, 3, run_transaction_rollback},
    {"TXN.BEGIN", "", 0, 0, run_transaction_begin},
    {"TXN.ID", "", 0, 0, run_transaction_id},
    {"TXN.JOIN", " id", 1, 1, run_transaction_join},
    {"TXN.LABEL", " label", 1, 1, run_transaction_label},
    {"TXN.COST", " cost", 1, 1, run_transaction_cost},
    {"TXN.ATTACH", " lock_id", 1, 1, run_transaction_attach},
    {"TXN.DETACH", " lock_id", 1, 1, run_transaction_detach},
    {"MULTI", "", 0, 0, run_multi, Requirement::none},
    {"EXEC", "", 0, 0, run_exec, Requirement::none},
    {"DISCARD", "", 0, 0, run_discard, Requirement::none},
    {"HELLO", " [2|3 [SETNAME name]]", 0, kAny, run_hello, Requirement::none},
    {"INFO", " [section]...", 0, kAny, run_info, Requirement::none},
    {"ECHO", " message", 1, 1, run_ping, Requirement::none},
    {"CLIENT", kClientUsage, 1, 3, run_client, Requirement::none},
    {"SELECT", " 0|lockspace", 1, 1, run_select, Requirement::none},
    {"CONFIG", " GET parameter", 2, 2, run_config, Requirement::none},
    {"COMMAND", " [subcommand]...", 0, kAny, run_command_documentation, Requirement::none},
    {"CAPABILITIES", "", 0, 0, run_capabilities, Requirement::none},
    {"ATTACH", " [lockspace]", 0, 1, run_attach, Requirement::query},
    {"QUIT", "", 0, 0, run_quit, Requirement::none},
});

Progress run_capabilities(ClientSession& session, Arguments /*arguments*/) {
  RespWriter& writer = session.get_writer();
  writer.begin_map(kCommands.size());
  for (const Command& command : kCommands) {
    writer.write_string(command.name);
    writer.write_string(command.usage.substr(command.usage.empty() ? 0 : 1));
  }
  return Progress::done;
}

// Returns null for an unknown name.
const Command* find_command(std::string_view name) {
  const auto* command = std::find_if(kCommands.begin(), kCommands.end(), [&](const Command& entry) {
    return matches_keyword(name, entry.name);
  });
  return command != kCommands.end() ? command : nullptr;
}

// A connection whose user has lost the lockspace can still end what it has.
bool may_run_without_permission(ClientSession& session, const Command& command) {
  const std::array endings{
      run_unlock,          run_unlock_all,           run_cancel,
      run_convert,  // It refuses all but a down-conversion.
      run_transaction_end, run_transaction_rollback, run_lock_revert, run_lock_confirm, run_lease};
  return (session.get_locks().get_size() != 0 || session.get_transaction_id()) &&
         std::ranges::find(endings, command.run) != endings.end();
}

bool refuse_after_lock_loss(ClientSession& session, const Command& command) {
  if (command.requirement < Requirement::member || !session.may_have_lost_locks()) [[likely]] {
    return false;
  }
  session.get_writer().write_error(
      "LOCKSLOST",
      "this process may have lost locks with another connection, whose commands may have taken "
      "effect, including this one; send SESSION.BEGIN as the first command of each transaction");
  return true;
}

Progress refuse_command(ClientSession& session, const Command& command, StatusCode code,
                        RetryCause cause = RetryCause::none) {
  if (command.run == run_unlock_all || command.run == run_transaction_end) {
    session.end_transaction_scope();
  }
  session.get_writer().write_error(code, cause);
  return Progress::done;
}

}  // namespace

Status validate_command(Arguments arguments) {
  const Command* command = find_command(arguments.front());
  if (command == nullptr) {
    return {StatusCode::invalid_argument,
            fmt::format("unknown command {}", quote_argument(arguments.front()))};
  }
  if (!command->accepts_argument_count(arguments.size() - 1)) {
    return {StatusCode::invalid_argument,
            fmt::format("wrong number of arguments: expected {}{}", command->name, command->usage)};
  }
  return {};
}

bool refuse_after_lock_loss(ClientSession& session, Arguments arguments) {
  return refuse_after_lock_loss(session, *find_command(arguments.front()));
}

bool is_lock_command(Arguments arguments) {
  const Command* command = arguments.empty() ? nullptr : find_command(arguments.front());
  return command != nullptr && command < &kCommands[kLockCommandCount];
}

void prefetch_command(ClientSession& session, Arguments arguments) {
  const Command* command = find_command(arguments.front());
  if (command != nullptr && command->prefetch != nullptr &&
      command->accepts_argument_count(arguments.size() - 1)) {
    command->prefetch(session, arguments.subspan(1));
  }
}

Progress run_command(ClientSession& session, Arguments arguments) {
  const Command* command = find_command(arguments.front());
  if (command == nullptr || !command->accepts_argument_count(arguments.size() - 1)) {
    return session.reply_with_status(validate_command(arguments));
  }
  if (command->requirement != Requirement::none) {
    const ServerState& server = session.get_server();
    if (session.report_fence() || session.may_block_rejoin()) {
      return refuse_command(session, *command, StatusCode::fenced);
    }
    if (refuse_after_lock_loss(session, *command)) {
      return Progress::done;
    }
    // The process may have been paused since this iteration began. The next one updates the flags,
    // and runs the command again.
    if (server.is_lease_valid && server.service && !server.service->node.is_lease_valid()) {
      return Progress::yielded;
    }
    if (server.is_membership_unconfirmed &&
        (command->requirement != Requirement::request || !server.service)) {
      return Progress::blocked;
    }
    if (!server.service) {
      return refuse_command(session, *command, StatusCode::retryable, RetryCause::not_member);
    }
    forward_commit_numbers(server.service->node, session.get_process_id());
    // The engine checks the user of ATTACH.
    if (command->run != run_attach) {
      if (const Status status = session.get_lockspace().use_lockspace();
          !status.is_ok() && !may_run_without_permission(session, *command)) [[unlikely]] {
        return session.reply_with_status(status);
      }
    }
    if (command->requirement != Requirement::query) {
      session.record_lock_use();
    }
  }
  return command->run(session, arguments.subspan(1));
}

}  // namespace interlock::server
