#include "server/interrupted_commands.hpp"

#include <algorithm>
#include <functional>

namespace interlock::server {

std::uint64_t CommandDigest::hash_command(std::string_view bytes) {
  constexpr std::size_t kMaxHashedSize = 2 * kMaxNameSize;
  return std::hash<std::string_view>()(bytes.substr(0, kMaxHashedSize)) + bytes.size();
}

void InterruptedCommands::add_command(const CommandDigest& command, ConnectionId last_connection,
                                      MonotonicTime now) {
  remove_expired_entries(now);
  const Key key(command.process_id, command.hash);
  Entry& entry = entries_.try_emplace(key, Entry{.last_connection = last_connection}).first->second;
  entry.lock_count = std::max(entry.lock_count, command.lock_count);
  ++entry.command_count;
  entry.expiry = now + kRetentionPeriod;
  expiries_.emplace_back(entry.expiry, key);
}

std::size_t InterruptedCommands::take_repeat(const CommandDigest& command, ConnectionId connection,
                                             MonotonicTime now) {
  remove_expired_entries(now);
  const auto entry = entries_.find({command.process_id, command.hash});
  if (entry == entries_.end() || connection <= entry->second.last_connection) {
    return 0;
  }
  const std::size_t lock_count = entry->second.lock_count;
  if (--entry->second.command_count == 0) {
    entries_.erase(entry);
  }
  return lock_count - std::min(lock_count, command.lock_count);
}

void InterruptedCommands::remove_expired_entries(MonotonicTime now) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    if (const auto entry = entries_.find(expiries_.front().second);
        entry != entries_.end() && entry->second.expiry <= now) {
      entries_.erase(entry);
    }
  }
}

}  // namespace interlock::server
