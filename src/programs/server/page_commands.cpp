// The commands on pages and commit numbers.
#include <fmt/core.h>

#include "protocol/validation.hpp"
#include "runtime/server_hooks.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"

namespace interlock::server {
namespace {

// Each entry costs the socket's thread a call of the engine.
constexpr std::size_t kMaxListedPageCount = 128;

Result<PageImage> parse_page(Arguments arguments) {
  const Result<std::int64_t> version = parse_integer("version", arguments[0]);
  if (!version.is_ok()) {
    return version.get_status();
  }
  if (arguments.size() == 3 && !matches_keyword(arguments[2], "ONDISK")) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("option {} is not ONDISK", quote_argument(arguments[2])));
  }
  return PageImage{std::as_bytes(std::span(arguments[1])), static_cast<std::uint64_t>(*version),
                   /*is_on_disk=*/arguments.size() == 3};
}

}  // namespace

Progress run_page_get(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_held_lock(session, arguments[0]);
  if (!lock.is_ok()) {
    return session.reply_with_status(lock.get_status());
  }
  if (session.get_locks().find_lock(*lock)->held_mode <= Mode::CR) {
    return session.reply_with_error("PAGE.GET needs a lock in CW, PR, PW or EX");
  }
  PendingReply reply{.type = ReplyType::page, .bytes = std::vector<char>(kMaxPageSize)};
  reply.grant_data =
      std::make_shared<GrantData>(GrantData{std::as_writable_bytes(std::span(reply.bytes))});
  const Status status =
      session.get_service().queue.read_page(*lock, *reply.grant_data, session.get_context());
  return session.await_event(status, std::move(reply));
}

Progress run_page_set(ClientSession& session, Arguments arguments) {
  const Result<LockId> lock = parse_held_lock(session, arguments[0]);
  const Result<PageImage> page =
      lock.is_ok() ? parse_page(arguments.subspan(1)) : lock.get_status();
  if (!page.is_ok()) {
    return session.reply_with_status(page.get_status());
  }
  if (session.get_locks().get_async_requests().contains(*lock)) {
    return session.reply_with_status(make_pending_request_error(*lock));
  }
  return session.reply_with_status(
      stage_page(session.get_service().queue, *lock, *page, session.get_context()));
}

Progress run_page_written(ClientSession& session, Arguments arguments) {
  const Result<std::int64_t> version = parse_integer("version", arguments[1]);
  return session.reply_with_status(
      version.is_ok() ? session.get_service().node.confirm_page_written(arguments[0], *version)
                      : version.get_status());
}

Progress run_page_unwritten(ClientSession& session, Arguments arguments) {
  const Result<std::vector<UnwrittenPage>> pages = session.get_service().node.list_unwritten_pages(
      arguments.empty() ? std::string_view() : arguments[0], kMaxListedPageCount);
  if (!pages.is_ok()) {
    return session.reply_with_status(pages.get_status());
  }
  RespWriter& writer = session.get_writer();
  writer.begin_array(std::ssize(*pages));
  for (const UnwrittenPage& page : *pages) {
    writer.begin_array(2);
    writer.write_string(page.name);
    writer.write_unsigned(page.version);
  }
  return Progress::done;
}

Progress run_commit_number_get(ClientSession& session, Arguments /*arguments*/) {
  session.get_writer().write_unsigned(session.get_service().node.get_commit_number());
  return Progress::done;
}

Progress run_commit_number_issue(ClientSession& session, Arguments /*arguments*/) {
  const Result<CommitNumber> number = session.get_service().node.issue_commit_number();
  if (!number.is_ok()) {
    return session.reply_with_status(number.get_status());
  }
  session.get_writer().write_unsigned(*number);
  return Progress::done;
}

}  // namespace interlock::server
