#include "disk/partial_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <cstdio>

#include "posix/files.hpp"

namespace interlock::disk {
namespace {

std::string get_descriptor_path(const posix::FileDescriptor& file) {
  return fmt::format("/proc/self/fd/{}", file.get());
}

}  // namespace

PartialFile::~PartialFile() {
  if (owns_path()) {
    ::unlink(path_.c_str());
  }
}

Status PartialFile::create_file(FileOwner owner) {
  ::unlink(path_.c_str());
  const std::filesystem::path directory = std::filesystem::absolute(path_).parent_path();
  int descriptor = ::open(directory.c_str(), O_WRONLY | O_TMPFILE | O_CLOEXEC, 0600);
  if (descriptor < 0 && errno == EOPNOTSUPP) {
    descriptor = ::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  }
  file_ = posix::FileDescriptor(descriptor);
  return file_.is_open() && ::fchown(descriptor, owner.user, owner.group) == 0
             ? Status()
             : posix::make_file_error("create", target_);
}

Status PartialFile::append_bytes(std::string_view bytes) {
  const bool is_hole = bytes == std::string(bytes.size(), '\0');
  const int error = is_hole ? 0 : posix::write_range(file_.get(), size_, bytes);
  size_ += bytes.size();
  return error == 0 ? Status() : posix::make_file_error("write", target_, error);
}

Status PartialFile::finish_writing() {
  const bool is_finished =
      ::ftruncate(file_.get(), static_cast<off_t>(size_)) == 0 && ::fsync(file_.get()) == 0 &&
      (owns_path() || ::linkat(AT_FDCWD, get_descriptor_path(file_).c_str(), AT_FDCWD,
                               path_.c_str(), AT_SYMLINK_FOLLOW) == 0);
  return is_finished ? Status() : posix::make_file_error("write", target_);
}

Status PartialFile::publish_file() {
  if (!owns_path()) {
    return posix::make_file_error("rename", path_, ESTALE);
  }
  // NFS lacks RENAME_NOREPLACE. After link(), the destructor removes path_.
  const bool is_published =
      ::renameat2(AT_FDCWD, path_.c_str(), AT_FDCWD, target_.c_str(), RENAME_NOREPLACE) == 0 ||
      (errno == EINVAL && ::link(path_.c_str(), target_.c_str()) == 0);
  return is_published ? posix::sync_parent_directory(target_)
                      : posix::make_file_error("create", target_);
}

Status PartialFile::replace_target() {
  if (!owns_path()) {
    return posix::make_file_error("rename", path_, ESTALE);
  }
  return std::rename(path_.c_str(), target_.c_str()) == 0 ? posix::sync_parent_directory(target_)
                                                          : posix::make_file_error("rename", path_);
}

bool PartialFile::owns_path() const {
  std::error_code error;
  return std::filesystem::equivalent(get_descriptor_path(file_), path_, error);
}

}  // namespace interlock::disk
