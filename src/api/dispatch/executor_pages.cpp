// The operations of OperationExecutor that concern pages.
#include "base/status_macros.hpp"
#include "dispatch/operation_executor.hpp"

namespace interlock::detail {
namespace {

// A round then copies about 1 MiB, so a burst of pages delays no message for long.
constexpr std::uint64_t kPageBytesPerOperation = 1024;

}  // namespace

Status OperationExecutor::request_grant_data() {
  context_.work_count += std::min(operation_.size, kMaxPageSize) / kPageBytesPerOperation;
  if (operation_.port == 0) {  // The queue has been closed.
    MappedDataSlot(client_, operation_).slot.is_done = 1;
  } else if (operation_.type == OperationType::read_page && client_.is_revoked) {
    MappedDataSlot(client_, operation_).slot.is_done = 1;
    return check_user();
  } else if (operation_.type == OperationType::read_page) {
    return context_.grant_data.read_page(client_, operation_, get_lock());
  } else {
    context_.grant_data.add_request(client_, operation_);
  }
  return {};
}

// Until the page has its locks, it counts as a write that the release or the conversion follows.
Status OperationExecutor::attach_page() {
  const auto [slot, bytes] = MappedDataSlot(client_, operation_);
  context_.work_count += bytes.size() / kPageBytesPerOperation;
  const PortId scope = WriteBarrier::get_page_scope(operation_.lock);
  const CompletedWrite write{&client_, scope, client_.write_barrier.get_next_write_number()};
  const Result<bool> has_locks = engine_.attach_page(
      get_lock(), {bytes, operation_.argument, operation_.has_flag(kDurableFlag)},
      {decode_context(operation_.notice_context), operation_.notice_port},
      [&context = context_, write] { context.completed_writes.push_back(write); });
  slot.is_done = 1;
  INTERLOCK_RETURN_IF_ERROR(has_locks.get_status());
  if (!*has_locks) {
    client_.write_barrier.begin_write(scope);
    ++client_.disk_operation_count;
    // The end of its transaction would otherwise release the lock first.
    defer_transaction_end(*client_.find_binding(operation_.lock, BindingType::lock));
  }
  return {};
}

UnwrittenPageReply OperationExecutor::find_unwritten_page() const {
  UnwrittenPageReply reply;
  const LockspaceTable& lockspaces = engine_.get_lockspaces();
  const std::optional<UnwrittenPage> page =
      engine_.find_next_unwritten_page(client_.lockspace, payload_.empty() ? payload_ : get_name());
  if (page) {
    reply.version = page->version;
    reply.name_size = lockspaces.remove_tag(page->name).copy(reply.name.data(), reply.name.size());
  }
  return reply;
}

}  // namespace interlock::detail
