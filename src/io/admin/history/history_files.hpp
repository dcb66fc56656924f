// The files of one node's wait history. docs/reference/commands.md specifies the format.
#pragma once

#include <deque>
#include <filesystem>
#include <string>

#include "admin/messages.hpp"
#include "base/token_bucket.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::admin {

// The byte rate makes the full files cover at least 24 hours.
struct HistoryLimits {
  static constexpr int kFileCount = 8;
  std::int64_t file_size = std::int64_t{16} << 20;  // Also the largest burst.
  Duration byte_interval = std::chrono::milliseconds(1);
};

// Returns the path of the newest file. Older ones have the further suffixes .1 to .7.
std::filesystem::path get_history_file(const NodeConfig& node);

// A line survives the end of the process once append_sample() returns. Not thread-safe.
class HistoryWriter {
 public:
  explicit HistoryWriter(std::filesystem::path path, const HistoryLimits& limits = {})
      : path_(std::move(path)),
        max_file_size_(limits.file_size),
        budget_(limits.file_size, limits.byte_interval),
        gap_duration_ms_(kGapByteCount * limits.byte_interval / std::chrono::milliseconds(1)) {}

  // Returns false if `sample` exceeds the byte rate. The file then gets only a gap line, which
  // also stands for those omitted in the next kGapByteCount byte intervals.
  Result<bool> append_sample(MonotonicTime now, const WaitSummary& sample);

 private:
  // Gap lines add less than 1% to the byte rate.
  static constexpr std::int64_t kGapByteCount = 10'000;

  Status store_line(std::string line);
  Status append_line(std::string line);
  Status rotate_files();

  std::filesystem::path path_;
  std::int64_t max_file_size_;
  TokenBucket budget_;
  std::int64_t gap_duration_ms_;
  std::int64_t gap_end_time_ms_ = 0;
};

// Reads the files as they were named at its construction, oldest first. Not thread-safe.
class HistoryReader {
 public:
  // Selects the samples that show a wait between the two Unix times.
  HistoryReader(const std::filesystem::path& path, std::int64_t since_ms, std::int64_t until_ms);

  bool is_finished() const { return files_.empty(); }
  // Returns the selected samples in the next 64 KiB. Skips each line that is incomplete or damaged.
  std::vector<WaitSummary> read_samples();
  // The latest failure to open or read a file that exists, or a gap in the selected time.
  const Status& get_status() const { return status_; }

 private:
  std::optional<WaitSummary> parse_line(std::string_view line) const;
  void report_gap(std::string_view line);

  std::filesystem::path path_;
  std::int64_t since_ms_;
  std::int64_t until_ms_;
  std::deque<posix::FileDescriptor> files_;
  std::int64_t offset_ = 0;  // In files_.front().
  Status status_;
};

}  // namespace interlock::admin
