// Lets the backup API copy a database in several steps.
#pragma once

#include "sqlite/database_image.hpp"

namespace interlock::sqlite {

// Each step is a transaction of its own, and a new change counter would restart the backup. So
// consecutive steps get the same counter, and the one that reads the last page verifies that the
// pages of the earlier ones are unchanged.
class BackupTracker {
 public:
  // Call it once `file` has begun a transaction. Returns whether that continues the previous one.
  bool begin_transaction(storage::SharedFile& file, bool may_be_backup_step);
  void record_read(storage::SharedFile& file, std::uint64_t offset, std::size_t size);
  // Locks the pages of the earlier steps, and throws a conflict if one has changed. The next
  // transaction does not continue this one.
  void finish_steps(storage::SharedFile& file);

 private:
  struct Read {
    std::uint64_t offset = 0;
    std::size_t size = 0;
    std::uint64_t checksum = 0;
  };

  static bool are_unchanged(storage::SharedFile& file, std::span<const Read> reads);

  bool is_active_ = false;
  std::array<std::byte, kHeaderSize> header_{};
  std::vector<Read> reads_;
  std::size_t earlier_read_count_ = 0;
};

}  // namespace interlock::sqlite
