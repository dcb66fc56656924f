// CLIENT: a connection's own identity, and the operator's view of all connections.
#include <fmt/core.h>

#include <boost/algorithm/string/replace.hpp>

#include "protocol/lockspace_access.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/connection_set.hpp"

namespace interlock::server {
namespace {

// A space separates the fields of CLIENT LIST.
std::string escape_field(std::string_view bytes) {
  return boost::replace_all_copy(escape_bytes(bytes), " ", "\\x20");
}

// A caller sees the connections of each lockspace that its user may open.
void visit_permitted_sessions(ClientSession& caller,
                              const std::function<void(ClientSession&)>& visit) {
  ServerState& server = caller.get_server();
  server.connections->visit_sessions([&](ClientSession& session) {
    if (authorize_user(server.lockspaces.get_table(), session.get_lockspace().get_name(),
                       caller.get_lockspace().get_user_id())
            .is_ok()) {
      visit(session);
    }
  });
}

std::string list_clients(ClientSession& caller) {
  using namespace std::chrono_literals;
  std::string text;
  visit_permitted_sessions(caller, [&](ClientSession& session) {
    const std::optional<TransactionId> transaction = session.get_transaction_id();
    text += fmt::format(
        "id={} pid={} name={} age={} idle={} resp={} txn={} label={} locks={} pending={} "
        "lockspace={}\n",
        session.get_id(), session.get_process_id(), escape_field(session.get_client_name()),
        session.get_age() / 1s, session.get_idle_time() / 1s,
        session.get_writer().is_resp3() ? 3 : 2,
        transaction ? format_transaction_id(*transaction) : "", escape_field(session.get_label()),
        session.get_locks().get_size(), session.get_pending_request_count(),
        session.get_lockspace().get_name());
  });
  return text;
}

// As in Redis, the calling connection is skipped.
Progress kill_clients(ClientSession& caller, std::string_view filter, std::string_view argument) {
  const bool selects_process = matches_keyword(filter, "PID");
  if (!selects_process && !matches_keyword(filter, "ID")) {
    return caller.reply_with_error(
        fmt::format("unknown CLIENT KILL filter {}: expected ID or PID", quote_argument(filter)));
  }
  const Result<std::int64_t> value = parse_integer(selects_process ? "PID" : "ID", argument);
  if (!value.is_ok()) {
    return caller.reply_with_status(value.get_status());
  }
  if (caller.get_server().has_fence_agent) {
    return caller.reply_with_error(std::string(admin::kTerminationRefusal));
  }
  ConnectionSet& connections = *caller.get_server().connections;
  const std::string reason = fmt::format("CLIENT KILL from pid {}", caller.get_process_id());
  std::int64_t count = 0;
  visit_permitted_sessions(caller, [&](ClientSession& session) {
    const std::uint64_t key = selects_process ? session.get_process_id() : session.get_id();
    if (&session != &caller && std::cmp_equal(key, *value)) {
      count += connections.terminate_connection(session.get_id(), reason) ? 1 : 0;
    }
  });
  caller.get_writer().write_integer(count);
  return Progress::done;
}

}  // namespace

Progress run_client(ClientSession& session, Arguments arguments) {
  const auto is_subcommand = [arguments](std::string_view name, std::size_t argument_count) {
    return matches_keyword(arguments[0], name) && arguments.size() == 1 + argument_count;
  };
  RespWriter& writer = session.get_writer();
  if (is_subcommand("SETNAME", 1)) {
    return session.reply_with_status(session.set_client_name(arguments[1]));
  }
  if (is_subcommand("KILL", 2)) {
    return kill_clients(session, arguments[1], arguments[2]);
  }
  if (is_subcommand("LIST", 0)) {
    writer.write_string(list_clients(session));
  } else if (is_subcommand("SETINFO", 2)) {
    writer.write_ok();
  } else if (is_subcommand("CAUSES", 0)) {
    session.enable_pushed_causes();
    writer.write_ok();
  } else if (is_subcommand("ID", 0)) {
    writer.write_integer(static_cast<std::int64_t>(session.get_id()));
  } else if (!is_subcommand("GETNAME", 0)) {
    return session.reply_with_error(
        fmt::format("unknown CLIENT subcommand {} or wrong number of arguments: expected CLIENT{}",
                    quote_argument(arguments[0]), kClientUsage));
  } else if (session.get_client_name().empty()) {
    writer.write_null();
  } else {
    writer.write_string(session.get_client_name());
  }
  return Progress::done;
}

}  // namespace interlock::server
