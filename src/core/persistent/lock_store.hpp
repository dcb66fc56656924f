// The table of all persistent locks, and its copy in the lock log.
#pragma once

#include <array>
#include <optional>

#include "persistent/log_writer.hpp"
#include "persistent/stored_lock_table.hpp"

namespace interlock {

// It decides nothing. A change shows in the table at once, and commit_changes() ends an atomic
// unit of changes. A group ends with its last lock. docs/reference/lock-log.md has the records.
// Not thread-safe.
class LockStore final : public StoredLockTable, private CheckpointSource {
 public:
  // Begins to load the log. Every earlier writer must be fenced.
  LockStore(const LogLayout& layout, LogOutbox& outbox);

  // Ignores the replies to another store's requests.
  void handle_reply(MonotonicTime now, LogReply& reply);
  // Must not be called inside a unit of changes.
  void run_slice(MonotonicTime now);
  // Returns MonotonicTime() if a slice can run at once.
  MonotonicTime get_next_deadline() const;
  // Ok, unless the log is damaged. The store then never loads.
  const Status& get_damage() const { return damage_; }
  // Returns why a read or write is being repeated, or an empty string.
  std::string_view get_storage_error() const;
  // Every method below needs it, as do the queries.
  bool is_loaded() const { return writer_.has_value(); }

  // These two are as those of LogWriter. The arguments are as for check_capacity().
  bool reserve_space(std::size_t lock_count, std::size_t group_count, std::size_t text_size);
  bool is_awaiting_space() const { return writer_ && writer_->is_awaiting_space(); }
  // Whether there is room for that many more locks and groups, whose names, labels and global IDs
  // have `text_size` bytes in total. See LogWriter::check_capacity().
  Status check_capacity(std::size_t lock_count, std::size_t group_count,
                        std::size_t text_size) const;
  // Creates the group, or replaces its label and global ID. A new one must get a lock in this unit.
  PoolIndex put_group(const StoredGroup& group);
  // A new lock, or one with a new mode, is the last that visit_range() visits.
  PoolIndex create_lock(const StoredLock& lock);
  void set_state(PoolIndex lock, const StoredLockState& state);
  void set_group(PoolIndex lock, PoolIndex group);
  void erase_lock(PoolIndex lock);
  // The number of the last request of `sender` that has changed the log, or 0. It is kept only for
  // the newest such incarnation of each node.
  std::uint64_t get_request_number(MemberId sender) const;
  void set_request_number(MemberId sender, std::uint64_t number);
  // Appends the changes since the last call as one record, if there are any.
  void commit_changes();
  bool has_uncommitted_changes() const { return !unit_.get_bytes().empty(); }

  // The table is durable as of a call of the first, once the second has reached its result.
  LogSequence get_appended_sequence() const { return writer_->get_appended_sequence(); }
  LogSequence get_durable_sequence() const { return writer_->get_durable_sequence(); }
  const LogWriter& get_writer() const { return *writer_; }
  std::uint64_t get_checkpoint_size() const override;

 private:
  // Builds one record. Its locks name their group only where it changes.
  class RecordEncoder {
   public:
    void add_operation(const auto& operation);
    void select_group(StoredId group);
    void add_lock(const StoredLock& lock, StoredId group);
    std::string_view get_bytes() const { return bytes_; }
    void clear();

   private:
    std::string bytes_;
    std::optional<StoredId> selected_group_;
  };

  void begin_checkpoint() override;
  bool write_checkpoint_slice(CheckpointSink& sink) override;
  void replay_record(std::string_view record);
  void finish_loading();
  // The writer opens only then, so a cluster without persistent locks never writes the log.
  bool has_changes() const { return has_reserved_space_ || get_appended_sequence() != 0; }
  void end_group_if_empty(PoolIndex group);
  void store_request_number(StoredId request);

  LogOutbox& outbox_;
  std::optional<LogReader> reader_;
  std::optional<LogWriter> writer_;
  Status damage_;
  bool has_reserved_space_ = false;
  RecordEncoder unit_;
  std::array<StoredId, kMaxNodeCount> last_requests_{};
  ScanCursor group_cursor_;
  ScanCursor lock_cursor_;
};

}  // namespace interlock
