#include "client/lock_data.hpp"

#include "client/lock_calls.hpp"
#include "lock/mode.hpp"
#include "protocol/feature_gate.hpp"
#include "protocol/page_messages.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {
namespace {

std::span<std::byte> get_page_block(Client& client, DataSlotAddress address, std::size_t size) {
  return {&client.get_segment().get_block<std::byte>(address.page_block), size};
}

Status validate_page(Client& client, const PageImage& page) {
  INTERLOCK_RETURN_IF_ERROR(require_pages(client));
  INTERLOCK_RETURN_IF_ERROR(validate_page_size(page.bytes.size()));
  if (!page.is_on_disk && client.get_page().is_page_memory_full) {
    return {RetryCause::limit,
            "this node's unwritten pages have reached max_page_memory_mib; write the page to the "
            "disk, and attach it with is_on_disk"};
  }
  return client.get_data_slots().check_capacity(/*has_page=*/!page.is_on_disk);
}

// Whether the lock has had request.mode ever since the engine filled the slot of `request`. A valid
// lease shows that no eviction has ended the lock meanwhile.
bool is_request_current(Client& client, const LockRequestRecord& request) {
  bool is_unchanged = false;
  client.get_lock_states().update_state(request.lock, [&](const LockState& state) {
    is_unchanged = state.request_number == request.number && state.mode == request.mode;
  });
  return is_unchanged && find_lock_transaction(client, request.lock) &&
         client.get_lease_state() == LeaseState::valid;
}

}  // namespace

Status require_pages(const Client& client, std::string_view feature_name) {
  return require_protocol_version(client.get_page().protocol_version, kFirstPageProtocolVersion,
                                  feature_name);
}

Status validate_grant_data(Client& client, const GrantData* data) {
  if (data == nullptr) [[likely]] {
    return {};
  }
  if (!data->page_buffer.empty()) {
    INTERLOCK_RETURN_IF_ERROR(require_pages(client));
  }
  return client.get_data_slots().check_capacity(!data->page_buffer.empty());
}

Operation make_grant_slot_operation(Client& client, DataSlotId id, OperationType type,
                                    const Operation& request, MonotonicTime deadline) {
  const DataSlotPool::Entry entry = client.get_data_slots().get_entry(id);
  return {.type = type,
          .port = request.port,
          .context = request.context,
          .lock = request.lock,
          .transaction = std::bit_cast<Handle>(entry.address),
          .argument = std::bit_cast<std::uint64_t>(client.convert_to_node_time(deadline)),
          .size = std::min(entry.grant_data->page_buffer.size(), kMaxPageSize)};
}

void submit_grant_slot(ClientSession& session, DataSlotId id, const Operation& request,
                       const RequestLimit& limit) {
  session.submit_operation(
      make_grant_slot_operation(session.get_client(), id, OperationType::request_grant_data,
                                request, limit.deadline),
      {}, &limit);
}

void deliver_grant_slot(Client& client, const LockRequestRecord& request) {
  const auto [slot, address, data] = client.get_data_slots().get_entry(request.data_slot);
  *data = {data->page_buffer};
  // The client has granted a down-conversion by itself if its node hangs.
  if (slot->is_done != 0 && is_request_current(client, request)) {
    data->value = slot->value;
    if (request.mode > Mode::CR) {
      *data = {data->page_buffer, slot->value, slot->page_state, slot->page_size,
               slot->page_version};
    }
  }
  if (data->page_size != 0 && data->page_size <= data->page_buffer.size()) {
    std::ranges::copy(get_page_block(client, address, data->page_size), data->page_buffer.begin());
  }
  discard_grant_slot(client, request.data_slot);
}

LockRequestRecord begin_page_read(Client& client, LockId lock, GrantData& data) {
  LockRequestRecord read{.lock = lock, .data_slot = borrow_grant_slot(client, &data)};
  client.get_lock_states().update_state(lock, [&](const LockState& state) {
    read.mode = state.mode;
    read.number = state.request_number;
  });
  return read;
}

Status refuse_range_lock(Client& client, LockId lock) {
  bool has_range = false;
  client.get_lock_states().update_state(
      lock, [&](const LockState& state) { has_range = state.has_range; });
  return has_range ? make_lock_error(lock, "has a range, and so no value block and no page")
                   : Status();
}

Status validate_release_data(Client& client, LockId lock, const ReleaseData* data, Mode new_mode) {
  if (data == nullptr) [[likely]] {
    return {};
  }
  if (!find_lock_transaction(client, lock)) {
    return make_unknown_lock_error(lock);
  }
  Mode mode = Mode::NL;
  client.get_lock_states().update_state(lock, [&](const LockState& state) { mode = state.mode; });
  INTERLOCK_RETURN_IF_ERROR(refuse_range_lock(client, lock));
  if (!can_write_value(mode)) {
    return make_lock_error(lock, "must hold PW or EX to pass release_data");
  }
  if (!is_at_least(mode, new_mode)) {
    return make_lock_error(lock, "cannot pass release_data with an up-conversion");
  }
  INTERLOCK_RETURN_IF_ERROR(validate_value(data->value.value_or("")));
  return data->page ? validate_page(client, *data->page) : Status();
}

Status pass_release_data(ClientSession& session, LockId lock, const ReleaseOptions& options,
                         PortId port, void* context) {
  if (options.release_data == nullptr) [[likely]] {
    return {};
  }
  if (options.invalidate_value || options.orphan) {
    return make_argument_error("release_data excludes invalidate_value and orphan");
  }
  INTERLOCK_RETURN_IF_ERROR(
      validate_release_data(session.get_client(), lock, options.release_data));
  submit_release_data(session, lock, options.release_data, port, context);
  return {};
}

Status refuse_release_data(const ReleaseOptions& options) {
  return options.release_data != nullptr
             ? make_argument_error("release_data needs a call that names one held lock")
             : Status();
}

void submit_release_data(ClientSession& session, LockId lock, const ReleaseData* data, PortId port,
                         void* context) {
  if (data == nullptr) [[likely]] {
    return;
  }
  Client& client = session.get_client();
  const Client::FailureGuard failure_guard(client);
  const auto handle = static_cast<Handle>(lock);
  if (data->value) {
    session.submit_operation({.type = OperationType::set_value, .lock = handle}, *data->value);
  }
  if (const std::optional<PageImage>& page = data->page) {
    DataSlotPool& slots = client.get_data_slots();
    const DataSlotId id = slots.borrow_slot(/*has_page=*/true, nullptr);
    const DataSlotAddress address = slots.get_entry(id).address;
    std::ranges::copy(page->bytes, get_page_block(client, address, page->bytes.size()).begin());
    Operation operation{.type = OperationType::attach_page,
                        .notice_port = port,
                        .notice_context = encode_context(context),
                        .lock = handle,
                        .transaction = std::bit_cast<Handle>(address),
                        .argument = page->version,
                        .size = page->bytes.size()};
    operation.set_flag(kDurableFlag, page->is_on_disk);
    session.submit_operation(operation);
    slots.return_slot(id);
  }
}

CommitNumber get_commit_number(Client& client) { return client.get_commit_numbers().get_number(); }

Result<CommitNumber> issue_commit_number(Client& client) {
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  INTERLOCK_RETURN_IF_ERROR(require_pages(client, "commit numbers"));
  const std::optional<CommitNumber> number = client.get_commit_numbers().issue_number();
  if (!number) [[unlikely]] {
    return Status(RetryCause::limit, "this epoch has no commit numbers left");
  }
  // A node that closes this client reads the number after it has published the stop.
  return client.is_stopped() ? Result<CommitNumber>(client.make_stopped_error()) : *number;
}

}  // namespace interlock::detail
