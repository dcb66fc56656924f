// The methods of Node and CompletionQueue for pages and commit numbers.
#include "client/event_queue.hpp"
#include "client/lock_calls.hpp"
#include "client/lock_data.hpp"
#include "posix/cancellation_guard.hpp"
#include "protocol/validation.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock {
namespace {

using detail::OperationType;

Status prepare_page_read(detail::ClientSession& session, LockId lock, const GrantData& data) {
  if (data.page_buffer.empty()) {
    return make_argument_error("read_page needs a page_buffer");
  }
  INTERLOCK_RETURN_IF_ERROR(detail::refuse_range_lock(session.get_client(), lock));
  INTERLOCK_RETURN_IF_ERROR(detail::validate_grant_data(session.get_client(), &data));
  return detail::prepare_lock_operation(session, lock);
}

}  // namespace

Status CompletionQueue::read_page(LockId lock, GrantData& data, void* context) {
  const posix::CancellationGuard cancellation_guard;
  detail::Client& client = queue_->get_client();
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  detail::EventQueue::Submission submission(*queue_);
  INTERLOCK_RETURN_IF_ERROR(submission.check_backlog());
  INTERLOCK_RETURN_IF_ERROR(prepare_page_read(submission.get_session(), lock, data));
  const detail::Client::FailureGuard failure_guard(client);
  const detail::LockRequestRecord read = detail::begin_page_read(client, lock, data);
  const PoolIndex index = submission.add_operation({OperationType::read_page, context, read});
  submission.get_session().submit_operation(detail::make_grant_slot_operation(
      client, read.data_slot, OperationType::read_page,
      {.port = queue_->get_port(), .context = index, .lock = static_cast<detail::Handle>(lock)}));
  return {};
}

Status Node::read_page(LockId lock, GrantData& data) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  detail::ClientSession& session = *client_->get_session();
  INTERLOCK_RETURN_IF_ERROR(prepare_page_read(session, lock, data));
  const detail::LockRequestRecord read = detail::begin_page_read(*client_, lock, data);
  Status status = session.run_call(
      detail::make_grant_slot_operation(*client_, read.data_slot, OperationType::read_page,
                                        {.lock = static_cast<detail::Handle>(lock)}));
  status.is_ok() ? detail::deliver_grant_slot(*client_, read)
                 : detail::discard_grant_slot(*client_, read.data_slot);
  return status;
}

Status stage_page(CompletionQueue& queue, LockId lock, const PageImage& page, void* context) {
  detail::EventQueue& event_queue = detail::HandleAccess::get_queue(queue);
  detail::Client& client = event_queue.get_client();
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  const ReleaseData data{.page = page};
  return detail::pass_release_data(*client.get_session(), lock, {.release_data = &data},
                                   event_queue.get_port(), context);
}

Status Node::confirm_page_written(std::string_view name, std::uint64_t version) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_name(name));
  INTERLOCK_RETURN_IF_ERROR(detail::require_pages(*client_));
  client_->get_session()->submit_operation(
      {.type = OperationType::confirm_page_written, .argument = version}, name);
  return {};
}

Result<std::vector<UnwrittenPage>> Node::list_unwritten_pages(std::string_view previous_name,
                                                              std::size_t max_count) {
  const posix::CancellationGuard cancellation_guard;
  INTERLOCK_RETURN_IF_ERROR(client_->check_running());
  INTERLOCK_RETURN_IF_ERROR(previous_name.empty() ? Status() : validate_name(previous_name));
  std::vector<UnwrittenPage> pages;
  while (pages.size() < max_count) {
    const auto reply = client_->get_session()->query_engine<detail::UnwrittenPageReply>(
        {.type = OperationType::find_unwritten_page},
        pages.empty() ? previous_name : pages.back().name);
    INTERLOCK_RETURN_IF_ERROR(reply.get_status());
    if (reply->name_size == 0) {
      break;
    }
    pages.push_back({{reply->name.data(), reply->name_size}, reply->version});
  }
  return pages;
}

Result<CommitNumber> Node::issue_commit_number() {
  const posix::CancellationGuard cancellation_guard;
  return detail::issue_commit_number(*client_);
}

CommitNumber Node::get_commit_number() const { return detail::get_commit_number(*client_); }

}  // namespace interlock
