#include "dispatch/commit_numbers.hpp"

#include <algorithm>

namespace interlock::detail {

void CommitNumbers::add_client(const ClientState& client) {
  if (local_channel_ == nullptr) {
    local_channel_ = client.channel;
  } else if (client.is_attached()) {
    const std::lock_guard lock(mutex_);
    attached_clients_.emplace(client.process_id, AttachedClient{client.id, client.channel});
    has_attached_clients_ = true;
  }
}

void CommitNumbers::remove_client(const ClientState& client) {
  const std::lock_guard lock(mutex_);
  const auto [begin, end] = attached_clients_.equal_range(client.process_id);
  const auto has_id = [&client](const auto& entry) { return entry.second.id == client.id; };
  if (const auto entry = std::find_if(begin, end, has_id); entry != end) {
    attached_clients_.erase(entry);
  }
  has_attached_clients_ = !attached_clients_.empty();
}

void CommitNumbers::forward_process_numbers(pid_t process_id) {
  if (!has_attached_clients_) {
    return;
  }
  const std::lock_guard lock(mutex_);
  const auto [begin, end] = attached_clients_.equal_range(process_id);
  for (auto entry = begin; entry != end; ++entry) {
    AttachedClient& client = entry->second;
    if (const CommitNumber number = client.channel->header.commit_number;
        number != client.forwarded_number) {
      client.forwarded_number = forwarded_numbers_[client.id] = number;
      has_forwarded_numbers_ = true;
    }
  }
}

void CommitNumbers::collect_forwarded_numbers() {
  std::unique_lock lock(mutex_);
  has_forwarded_numbers_ = false;
  const std::map<std::uint32_t, CommitNumber> numbers = std::exchange(forwarded_numbers_, {});
  lock.unlock();
  for (const auto& [client_id, number] : numbers) {
    raise_number(number);
  }
}

}  // namespace interlock::detail
