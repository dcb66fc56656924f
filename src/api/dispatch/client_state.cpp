#include "dispatch/client_state.hpp"

#include "lock/mode.hpp"
#include "posix/clock.hpp"
#include "posix/descriptor_passing.hpp"

namespace interlock::detail {

ClientState::ClientState(std::uint32_t client_id, std::shared_ptr<ClientChannel> client_channel,
                         posix::FileDescriptor connection, LockspaceId client_lockspace,
                         PortTable& ports)
    : id(client_id),
      channel(std::move(client_channel)),
      socket(std::move(connection)),
      lockspace(client_lockspace),
      reader(*this, *channel, ports) {
  process_id = posix::get_peer_process_id(socket.get());
  user_id = posix::get_peer_user_id(socket.get());
  channel->header.node_boot_time = posix::measure_boot_time().earliest;
  issue_indexes();
}

void ClientState::issue_indexes() {
  auto& ring = channel->header.handle_indexes;
  const std::uint64_t size = ring.get_size();
  if (size > index_level_ * 3 / 4) {
    return;
  }
  if (bindings.get_size() >= 1U << (kHandleIndexBitCount - 1)) {
    throw SessionError("the client has taken 2^27 handles");
  }
  for (std::uint64_t count = size; count < index_level_; ++count) {
    ring.push_value(bindings.allocate());
  }
}

void ClientState::raise_index_level() {
  index_level_ = std::min(4 * index_level_, decltype(ClientHeader::handle_indexes)::kCapacity);
  issue_indexes();
}

HandleBinding& ClientState::bind_handle(Handle handle, BindingType type) {
  HandleBinding* const binding = find_binding(handle, BindingType::issued);
  if (binding == nullptr || get_handle_generation(handle) > kMaxHandleGeneration) {
    throw SessionError("a new handle has an index that was not issued");
  }
  binding->type = type;
  binding->generation = get_handle_generation(handle);
  return *binding;
}

HandleBinding& ClientState::bind_lock(Handle handle, Handle transaction, Mode mode,
                                      std::uint64_t notice_context) {
  HandleBinding& binding = bind_handle(handle, BindingType::lock);
  binding.notice_context = notice_context;
  binding.max_mode = mode;
  if (find_binding(transaction, BindingType::transaction) != nullptr) {
    binding.has_transaction = true;
    binding.detail = get_handle_index(transaction);
    raise_max_mode(binding, mode);
  }
  return binding;
}

void ClientState::raise_max_mode(HandleBinding& lock, Mode mode) {
  lock.max_mode = combine_modes(lock.max_mode, mode);
  if (const PoolIndex index = conversions.get_transaction(lock); bindings.contains(index)) {
    HandleBinding& transaction = bindings[index];
    transaction.max_mode = combine_modes(transaction.max_mode, mode);
  }
}

void ClientState::publish_stop(NodeState state, std::string_view reason) {
  if (!std::exchange(has_published_stop_, true)) {
    channel->header.stop.publish(state, reason);
  }
}

HandleBinding* ClientState::find_binding(Handle handle, BindingType type) {
  const PoolIndex index = get_handle_index(handle);
  if (index == 0 || !bindings.contains(index)) {
    return nullptr;
  }
  HandleBinding& binding = bindings[index];
  const bool is_current =
      type == BindingType::issued || binding.generation == get_handle_generation(handle);
  return binding.type == type && is_current ? &binding : nullptr;
}

posix::FileDescriptor ClientState::take_descriptor(std::uint64_t tag) {
  if (!is_attached()) {
    return posix::FileDescriptor(::fcntl(static_cast<int>(tag), F_DUPFD_CLOEXEC, 0));
  }
  // Each thread sends one descriptor and then submits its operation.
  while (!received_descriptors_.contains(tag)) {
    std::uint64_t received_tag = 0;
    std::array<posix::FileDescriptor, 1> descriptors;
    if (received_descriptors_.size() > reader.get_sessions().size() ||
        posix::receive_descriptors(socket.get(),
                                   {reinterpret_cast<char*>(&received_tag), sizeof(tag)},
                                   descriptors, MSG_DONTWAIT) != sizeof(tag)) {
      throw SessionError("an operation names a descriptor that was not sent");
    }
    received_descriptors_[received_tag] = std::move(descriptors[0]);
  }
  return std::move(received_descriptors_.extract(tag).mapped());
}

void ClientState::wake_all_threads() noexcept {
  // A thread of an attached process that the engine does not know yet wakes by its own timeout.
  const std::uint32_t block_count =
      is_attached() ? reader.get_sessions().size() : channel->header.last_block + 1;
  for (std::uint32_t index = 1; index < block_count; ++index) {
    if (is_attached() ? reader.get_sessions()[index] != nullptr
                      : ((channel->ring_blocks[index / 64] >> (index % 64)) & 1) != 0) {
      WaitWord& word = channel->segment.get_block<CompletionRingHeader>(index).wait_word;
      if (word.take_waiter() == WaitState::futex) {
        WaitWord::wake(word.get_address());
      }
    }
  }
}

}  // namespace interlock::detail
