#include "disk/state_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/classic_stream.hpp"
#include "base/text.hpp"
#include "config/cluster_config.hpp"
#include "posix/files.hpp"

namespace interlock::disk {
namespace {

constexpr std::size_t kMaxStateFileSize = 4096;
constexpr std::string_view kSignature = "interlock-state-1";

}  // namespace

std::filesystem::path get_state_file(const std::filesystem::path& pid_file) {
  return get_companion_file(pid_file, ".state");
}

Result<ImagePosition> StateFile::load_position() const {
  if (::access(path_.c_str(), F_OK) != 0 && errno == ENOENT) {
    return ImagePosition{};
  }
  const Result<std::string> content = posix::read_file(path_, kMaxStateFileSize);
  if (!content.is_ok()) {
    return content.get_status();
  }
  if (content->find_first_not_of('\0') == std::string::npos) {
    return ImagePosition{};
  }
  std::string signature;
  std::string position_text;
  std::string cluster_id;
  make_classic_stream(*content) >> signature >> position_text >>
      cluster_id;  // Up to 0.3.2, a flag followed.
  const std::optional<ImagePosition> position = parse_position(position_text);
  if (signature != kSignature || !position) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("the state file {} is damaged; delete it if the image is current",
                              escape_bytes(path_.native())));
  }
  return cluster_id == cluster_id_ ? *position : ImagePosition{};
}

Status StateFile::store_position(const ImagePosition& position, bool is_durable) {
  if (!file_.is_open()) {
    file_ = posix::FileDescriptor(
        ::open(path_.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0644));
    if (!file_.is_open()) {
      return posix::make_file_error("open", path_);
    }
  }
  const std::string line =
      fmt::format("{} {} {}\n", kSignature, format_position(position), cluster_id_);
  if (const int error = posix::write_range(file_.get(), 0, line); error != 0) {
    return posix::make_file_error("write", path_, error);
  }
  const bool is_new_run = std::exchange(durable_run_id_, position.run_id) != position.run_id;
  if ((is_durable || is_new_run) && ::fdatasync(file_.get()) != 0) {
    return posix::make_file_error("synchronize", path_);
  }
  return is_new_run ? posix::sync_parent_directory(path_) : Status();
}

}  // namespace interlock::disk
