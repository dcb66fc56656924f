// The application's access to value blocks.
#include "requester/requester.hpp"

namespace interlock {

Result<ValueBlock> Requester::get_value(LockId id) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  const LockRecord& record = table_[lock];
  if (!record.held_mode) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("lock {} has not been granted", static_cast<std::uint64_t>(id)));
  }
  return make_value_block(
      table_.get_values().get_field(record.has_staged_value ? record.staged_value : record.value));
}

Status Requester::set_value(LockId id, std::string_view bytes) {
  const PoolIndex lock = table_.find_lock(id);
  if (lock == 0) {
    return make_unknown_lock_error(id);
  }
  LockRecord& record = table_[lock];
  if (!can_write_value(record.held_mode.value_or(Mode::NL))) {
    return {StatusCode::invalid_argument,
            fmt::format("lock {} must hold PW or EX to write the value block",
                        static_cast<std::uint64_t>(id))};
  }
  if (bytes.size() > kMaxValueSize) {
    return {StatusCode::invalid_argument,
            fmt::format("a value block has at most {} bytes, not {}", kMaxValueSize, bytes.size())};
  }
  table_.get_values().assign(record.staged_value, bytes);
  record.has_staged_value = true;
  return {};
}

void Requester::commit_staged_value(PoolIndex lock) {
  LockRecord& record = table_[lock];
  if (record.has_staged_value) {
    table_.get_values().clear(record.value);
    std::swap(record.value, record.staged_value);
    record.has_staged_value = false;
    record.has_unsent_value = true;
  }
}

}  // namespace interlock
