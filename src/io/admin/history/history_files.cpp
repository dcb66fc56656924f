#include "admin/history/history_files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>

#include "admin/history/summary_json.hpp"
#include "base/text.hpp"
#include "posix/files.hpp"

namespace interlock::admin {
namespace {

constexpr std::size_t kReadSize = std::size_t{64} << 10;  // More than the longest line.
// The keys of a line are sorted, so its time can be read without parsing the rest.
constexpr std::string_view kLinePrefix = R"({"end_time_ms":)";
constexpr std::string_view kGapLinePrefix = R"({"gap_end_time_ms":)";

std::filesystem::path get_rotated_path(const std::filesystem::path& path, int index) {
  return index == 0 ? path.native() : fmt::format("{}.{}", path.native(), index);
}

}  // namespace

std::filesystem::path get_history_file(const NodeConfig& node) {
  return get_companion_file(node.pid_file, ".waits");
}

Result<bool> HistoryWriter::append_sample(MonotonicTime now, const WaitSummary& sample) {
  std::string line = nlohmann::json(sample).dump() + '\n';
  const bool is_within_rate = budget_.try_take_tokens(now, std::ssize(line));
  Status status;
  if (is_within_rate) {
    status = store_line(std::move(line));
  } else if (sample.end_time_ms > gap_end_time_ms_ ||
             sample.end_time_ms < gap_end_time_ms_ - gap_duration_ms_) {
    const std::int64_t end_time_ms = sample.end_time_ms + gap_duration_ms_;
    status = store_line(
        nlohmann::json{{"gap_end_time_ms", end_time_ms}, {"gap_start_time_ms", sample.end_time_ms}}
            .dump() +
        '\n');
    gap_end_time_ms_ = status.is_ok() ? end_time_ms : 0;
  }
  return status.is_ok() ? Result<bool>(is_within_rate) : status;
}

Status HistoryWriter::store_line(std::string line) {
  std::error_code error;
  const std::uintmax_t size = std::filesystem::file_size(path_, error);
  const bool is_full = !error && std::cmp_greater_equal(size + line.size(), max_file_size_);
  Status status = is_full ? rotate_files() : Status();
  if (status.is_ok()) {
    status = append_line(std::move(line));
  }
  return status;
}

// Opens the file for each line, so that an operator may delete or move it.
Status HistoryWriter::append_line(std::string line) {
  const posix::FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0640));
  const off_t size = file.is_open() ? ::lseek(file.get(), 0, SEEK_END) : -1;
  if (size < 0) {
    return posix::make_file_error("open", path_);
  }
  if (char last = 0;
      size > 0 && posix::read_range(file.get(), size - 1, {&last, 1}) == 0 && last != '\n') {
    line.insert(0, 1, '\n');  // A power loss or a full file system has cut the last line short.
  }
  const int error = posix::write_range(file.get(), size, line);
  return error == 0 ? Status() : posix::make_file_error("write", path_, error);
}

Status HistoryWriter::rotate_files() {
  for (int index = HistoryLimits::kFileCount - 1; index > 0; --index) {
    const std::filesystem::path source = get_rotated_path(path_, index - 1);
    if (::rename(source.c_str(), get_rotated_path(path_, index).c_str()) != 0 && errno != ENOENT) {
      return posix::make_file_error("rename", source);
    }
  }
  return {};
}

HistoryReader::HistoryReader(const std::filesystem::path& path, std::int64_t since_ms,
                             std::int64_t until_ms)
    : path_(path), since_ms_(since_ms), until_ms_(until_ms) {
  for (int index = HistoryLimits::kFileCount - 1; index >= 0; --index) {
    const std::filesystem::path file_path = get_rotated_path(path, index);
    posix::FileDescriptor file(::open(file_path.c_str(), O_RDONLY | O_CLOEXEC));
    if (file.is_open()) {
      files_.push_back(std::move(file));
    } else if (errno != ENOENT) {
      status_ = posix::make_file_error("open", file_path);
    }
  }
}

std::vector<WaitSummary> HistoryReader::read_samples() {
  std::vector<WaitSummary> samples;
  if (is_finished()) {
    return samples;
  }
  std::string buffer(kReadSize, '\0');
  const ssize_t size = ::pread(files_.front().get(), buffer.data(), buffer.size(), offset_);
  if (size <= 0) {
    status_ = size < 0 ? posix::make_file_error("read", path_) : status_;
    files_.pop_front();
    offset_ = 0;
    return samples;
  }
  std::string_view text(buffer.data(), size);
  for (std::size_t end = text.find('\n'); end != text.npos; end = text.find('\n')) {
    if (text.starts_with(kGapLinePrefix)) {
      report_gap(text.substr(0, end));
    } else if (std::optional<WaitSummary> sample = parse_line(text.substr(0, end))) {
      samples.push_back(*std::move(sample));
    }
    text.remove_prefix(end + 1);
  }
  offset_ += std::ssize(text) == size ? size : size - std::ssize(text);
  return samples;
}

void HistoryReader::report_gap(std::string_view line) try {
  const auto gap = nlohmann::json::parse(line);
  if (gap.at("gap_end_time_ms").get<std::int64_t>() >= since_ms_ &&
      gap.at("gap_start_time_ms").get<std::int64_t>() - kMaxSampleInterval.count() <= until_ms_) {
    status_ = {StatusCode::io_error,
               "samples of this period exceeded the byte rate of the history, and were omitted"};
  }
} catch (const nlohmann::json::exception&) {
  return;
}

std::optional<WaitSummary> HistoryReader::parse_line(std::string_view line) const try {
  const std::string_view first_field = line.substr(0, line.find(','));
  const std::optional<std::int64_t> time_ms =
      first_field.starts_with(kLinePrefix)
          ? parse_number(first_field.substr(kLinePrefix.size()), INT64_MAX)
          : std::nullopt;
  if (!time_ms || *time_ms < since_ms_ || *time_ms - kMaxSampleInterval.count() > until_ms_) {
    return std::nullopt;
  }
  auto sample = nlohmann::json::parse(line).get<WaitSummary>();
  return sample.start_time_ms <= until_ms_ ? std::optional(std::move(sample)) : std::nullopt;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

}  // namespace interlock::admin
