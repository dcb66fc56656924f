// The commands that clients and tools send to set up a connection.
#include <fmt/core.h>

#include "base/retry_cause.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"

namespace interlock::server {
namespace {

Status apply_hello_options(ClientSession& session, Arguments options) {
  if (options.empty()) {
    return {};
  }
  if (options.size() == 2 && matches_keyword(options[0], "SETNAME")) {
    return session.set_client_name(options[1]);
  }
  return {StatusCode::invalid_argument,
          fmt::format("unknown HELLO option {}: expected SETNAME name; the socket has no password",
                      quote_argument(options[0]))};
}

void write_server_description(ClientSession& session) {
  RespWriter& writer = session.get_writer();
  writer.begin_map(7);
  for (const char* text : {"server", "interlock", "version", INTERLOCK_VERSION, "proto"}) {
    writer.write_string(text);
  }
  writer.write_integer(writer.is_resp3() ? 3 : 2);
  writer.write_string("id");
  writer.write_integer(static_cast<std::int64_t>(session.get_id()));
  for (const char* text : {"mode", "standalone", "role", "master", "modules"}) {
    writer.write_string(text);
  }
  writer.begin_array(0);
}

}  // namespace

Progress run_ping(ClientSession& session, Arguments arguments) {
  if (arguments.empty()) {
    session.get_writer().write_status("PONG");
  } else {
    session.get_writer().write_string(arguments[0]);
  }
  return Progress::done;
}

Progress run_hello(ClientSession& session, Arguments arguments) {
  if (!arguments.empty()) {
    const Result<std::int64_t> version = parse_integer("the protocol version", arguments[0]);
    if (version.is_ok() && *version != 2 && *version != 3) {
      session.get_writer().write_error("NOPROTO", "unsupported protocol version: expected 2 or 3");
      return Progress::done;
    }
    const Status status =
        version.is_ok() ? apply_hello_options(session, arguments.subspan(1)) : version.get_status();
    if (!status.is_ok()) {
      return session.reply_with_status(status);
    }
    session.get_writer().set_resp3(*version == 3);
  }
  write_server_description(session);
  return Progress::done;
}

Progress run_session_begin(ClientSession& session, Arguments arguments) {
  if (!arguments.empty() && !matches_keyword(arguments[0], "DEDICATED")) {
    return session.reply_with_error(fmt::format(
        "unknown SESSION.BEGIN option {}: expected DEDICATED", quote_argument(arguments[0])));
  }
  session.begin_scope(arguments.empty() ? SessionScope::transaction : SessionScope::connection);
  return session.reply_with_status({});
}

Progress run_select(ClientSession& session, Arguments arguments) {
  const ServerState& server = session.get_server();
  SessionLockspace& lockspace = session.get_lockspace();
  const std::string_view name = arguments[0] == "0" ? kDefaultLockspaceName : arguments[0];
  if (!server.service && name == lockspace.get_name()) {
    return session.reply_with_status({});
  }
  if (!server.service) {
    return server.is_membership_unconfirmed
               ? Progress::blocked
               : session.reply_with_status(make_retryable_error(RetryCause::not_member));
  }
  const Status status = lockspace.select_lockspace(name);
  // A Redis client may have sent the number of a database.
  return status.get_code() == StatusCode::invalid_argument
             ? session.reply_with_error("the database is 0 or a lockspace: " + status.get_message())
             : session.reply_with_status(status);
}

// redis-benchmark asks for the two persistence settings, and warns if it gets no value.
Progress run_config(ClientSession& session, Arguments arguments) {
  if (!matches_keyword(arguments[0], "GET")) {
    return session.reply_with_error("unknown CONFIG subcommand " + quote_argument(arguments[0]));
  }
  RespWriter& writer = session.get_writer();
  const bool is_append_only = matches_keyword(arguments[1], "APPENDONLY");
  const bool is_known = is_append_only || matches_keyword(arguments[1], "SAVE");
  writer.begin_map(is_known ? 1 : 0);
  if (is_known) {
    writer.write_string(arguments[1]);
    writer.write_string(is_append_only ? "no" : "");
  }
  return Progress::done;
}

// An interactive redis-cli asks for COMMAND DOCS. The empty answer turns its Redis hints off.
Progress run_command_documentation(ClientSession& session, Arguments /*arguments*/) {
  session.get_writer().begin_array(0);
  return Progress::done;
}

Progress run_attach(ClientSession& session, Arguments arguments) {
  if (session.get_locks().get_size() != 0 || !session.get_writer().get_buffer().is_empty()) {
    return session.reply_with_error("ATTACH needs a new connection; Node::attach sends it");
  }
  session.request_attachment(arguments.empty() ? kDefaultLockspaceName : arguments[0]);
  return Progress::done;
}

Progress run_multi(ClientSession& session, Arguments /*arguments*/) {
  session.get_block().begin_queueing();
  return session.reply_with_status({});
}

// The reply to the EXEC of a block has been written by now.
Progress run_exec(ClientSession& session, Arguments /*arguments*/) {
  if (!session.get_block().is_executing()) {
    return session.reply_with_error("EXEC without MULTI");
  }
  session.get_block().end_execution(session.get_writer());
  return Progress::done;
}

Progress run_discard(ClientSession& session, Arguments /*arguments*/) {
  return session.reply_with_error("DISCARD without MULTI");
}

Progress run_quit(ClientSession& session, Arguments /*arguments*/) {
  session.end_input();
  return session.reply_with_status({});
}

}  // namespace interlock::server
