// The early confirmations of one member, from which the resolver answers its own queries.
#pragma once

#include <map>

#include "deadlock/messages.hpp"

namespace interlock::deadlock {

// Not thread-safe.
class ConfirmationCache {
 public:
  void add_confirmations(const EarlyConfirmation& message) {
    std::string_view text = message.report.text;
    const std::size_t count = std::min(message.checks.size(), message.report.entries.size());
    for (std::size_t index = 0; index < count; ++index) {
      const LockConfirmation entry = message.report.entries[index];
      const std::string_view lock_text = text.substr(0, entry.name_size + entry.label_size);
      text.remove_prefix(lock_text.size());
      confirmations_.try_emplace(make_key(message.checks[index]), entry, lock_text);
    }
  }

  ConfirmationReport answer_query(const ConfirmationQuery& query) const {
    ConfirmationReport report{query.round};
    for (const LockCheck& check : query.checks) {
      LockConfirmation& entry = report.entries.emplace_back();
      if (const auto found = confirmations_.find(make_key(check)); found != confirmations_.end()) {
        entry = found->second.first;
        report.text += found->second.second;
      }
    }
    return report;
  }

 private:
  using Key = std::tuple<LockId, std::uint32_t, bool>;

  static Key make_key(const LockCheck& check) {
    return {check.lock.lock, check.lock.version, check.must_be_queued};
  }

  std::map<Key, std::pair<LockConfirmation, std::string>> confirmations_;
};

}  // namespace interlock::deadlock
