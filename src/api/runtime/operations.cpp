#include "runtime/operations.hpp"

namespace interlock::detail {

Status make_handle_error(std::string_view handle_name, Runtime* owner) {
  if (owner != nullptr && owner->get_host().is_stopped()) {
    return owner->get_host().make_stopped_error();
  }
  return {StatusCode::invalid_argument,
          fmt::format("the {} {}", handle_name,
                      owner == nullptr ? "handle is empty" : "belongs to another node")};
}

Status request_all_locks(Engine& engine, LockRequest request,
                         std::span<const LockSpecification> specifications,
                         std::span<LockId> locks) {
  if (locks.size() != specifications.size()) {
    return {StatusCode::invalid_argument,
            fmt::format("locks.size()={} differs from specifications.size()={}", locks.size(),
                        specifications.size())};
  }
  std::fill(locks.begin(), locks.end(), LockId::none);
  for (std::size_t index = 0; index < locks.size(); ++index) {
    request.name = specifications[index].name;
    request.mode = specifications[index].mode;
    const Result<LockId> lock = engine.request_lock(request);
    if (!lock.is_ok()) {
      const boost::unordered_flat_set<LockId> withdrawn(locks.begin(), locks.begin() + index);
      release_all_locks(engine, locks.first(index));
      std::erase_if(engine.get_events(), [&withdrawn](const EngineEvent& event) {
        return withdrawn.contains(event.event.lock);
      });
      return lock.get_status();
    }
    locks[index] = *lock;
  }
  return {};
}

void release_all_locks(Engine& engine, std::span<LockId> locks) {
  for (LockId& lock : locks) {
    // The ID of a request that has failed is already void.
    static_cast<void>(engine.release_lock(std::exchange(lock, LockId::none), {}, {}));
  }
}

DiskOperations::Operation make_disk_read(std::uint64_t offset, std::span<std::byte> buffer) {
  return [=](DiskDataClient& client, DiskDataClient::CompletionCallback callback) {
    return client.read(offset, buffer, std::move(callback));
  };
}

DiskOperations::Operation make_disk_write(std::uint64_t offset, std::span<const std::byte> bytes,
                                          bool is_durable) {
  return [=](DiskDataClient& client, DiskDataClient::CompletionCallback callback) {
    return client.write(offset, bytes, is_durable, std::move(callback));
  };
}

DiskOperations::Operation make_disk_flush() { return &DiskDataClient::flush; }

}  // namespace interlock::detail
