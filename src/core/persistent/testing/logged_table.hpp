// A key-value table on the lock log, for the log's tests and its fuzzer.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "base/check.hpp"
#include "persistent/log_writer.hpp"
#include "persistent/testing/memory_log_device.hpp"
#include "protocol/codec.hpp"

namespace interlock {

struct TableChange {
  std::uint32_t key = 0;
  std::optional<std::string> value;  // None erases the key.
};
using TableRecord = std::vector<TableChange>;
using TableItems = std::map<std::uint32_t, std::string>;

class LoggedTable : public CheckpointSource {
 public:
  // Of an item in a checkpoint, beside its value.
  static constexpr std::uint64_t kItemOverhead = kLogRecordOverhead + 9;

  void apply_record(const TableRecord& record) {
    for (const auto& [key, value] : record) {
      if (const auto item = items_.extract(key)) {
        checkpoint_size_ -= kItemOverhead + item.mapped().size();
      }
      if (value) {
        items_[key] = *value;
        checkpoint_size_ += kItemOverhead + value->size();
      }
    }
  }
  const TableItems& get_items() const { return items_; }
  void set_items_per_slice(std::size_t count) { items_per_slice_ = count; }

  std::uint64_t get_checkpoint_size() const override { return checkpoint_size_; }
  void begin_checkpoint() override { next_key_ = 0; }
  bool write_checkpoint_slice(CheckpointSink& sink) override {
    auto item = items_.lower_bound(next_key_);
    for (std::size_t count = 0; item != items_.end(); ++item, ++count) {
      if (sink.is_full() || count == items_per_slice_) {
        next_key_ = item->first;
        return false;
      }
      sink.add_record(encode(TableRecord{{item->first, item->second}}));
    }
    return true;
  }

 private:
  TableItems items_;
  std::uint64_t checkpoint_size_ = 0;
  std::uint32_t next_key_ = 0;
  std::size_t items_per_slice_ = SIZE_MAX;
};

// Runs a LogReader or LogWriter, and its requests in order, until it has nothing to do at time 0.
template <typename Log>
void run_until_idle(Log& log, LogOutbox& outbox, MemoryLogDevice& device) {
  while (log.get_next_deadline() == MonotonicTime() || !outbox.requests.empty()) {
    log.run_slice({});
    for (const LogRequest& request : std::exchange(outbox.requests, {})) {
      LogReply reply = device.execute_request(request);
      INTERLOCK_CHECK(log.handle_reply({}, reply), "id={}", request.id);
    }
  }
}

inline Result<LoadedLog> load_table(const LogLayout& layout, std::uint32_t partition,
                                    MemoryLogDevice& device, LoggedTable& table) {
  LogOutbox outbox;
  LogReader reader(layout, partition, outbox, [&table](std::string_view record) {
    table.apply_record(decode<TableRecord>(record));
  });
  run_until_idle(reader, outbox, device);
  if (reader.get_state() == LogReader::State::failed) {
    return reader.get_status();
  }
  return reader.take_loaded_log();
}

}  // namespace interlock
