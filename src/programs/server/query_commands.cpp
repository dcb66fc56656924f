// The commands that list the locks of a resource, and list or purge orphans.
#include "runtime/server_hooks.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"

namespace interlock::server {
namespace {

Result<OrphanFilter> parse_filter(Arguments arguments) {
  OrphanFilter filter;
  for (; !arguments.empty(); arguments = arguments.subspan(2)) {
    const bool is_prefix = matches_keyword(arguments[0], "PREFIX");
    if (arguments.size() >= 2 && (is_prefix || matches_keyword(arguments[0], "NAME")) &&
        filter.name.empty()) {
      filter.is_prefix = is_prefix;
      filter.name = arguments[1];
      if (Status status = validate_name(filter.name); !status.is_ok()) {
        return status;
      }
    } else if (arguments.size() >= 2 && matches_keyword(arguments[0], "TXN") &&
               !filter.transaction) {
      const Result<TransactionId> id = parse_transaction_argument(arguments[1]);
      if (!id.is_ok()) {
        return id.get_status();
      }
      filter.transaction = *id;
    } else {
      return make_argument_error(
          "unknown, repeated or incomplete option {}: expected NAME name, PREFIX prefix or TXN id",
          quote_argument(arguments[0]));
    }
  }
  return filter;
}

Progress submit_query(ClientSession& session, LockQueryType type,
                      const Result<OrphanFilter>& filter) {
  return session.await_event(filter.is_ok()
                                 ? submit_lock_query(session.get_service().queue, {type, *filter},
                                                     session.get_id(), session.get_context())
                                 : filter.get_status(),
                             {.type = ReplyType::lock_list, .awaits_query = true});
}

}  // namespace

Progress run_lock_query(ClientSession& session, Arguments arguments) {
  return submit_query(session, LockQueryType::resource, OrphanFilter{arguments[0]});
}

Progress run_orphan_list(ClientSession& session, Arguments arguments) {
  return submit_query(session, LockQueryType::list_orphans, parse_filter(arguments));
}

Progress run_orphan_purge(ClientSession& session, Arguments arguments) {
  return submit_query(session, LockQueryType::purge_orphans, parse_filter(arguments));
}

}  // namespace interlock::server
