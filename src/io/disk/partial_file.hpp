// A large file that appears under its name only when it is complete.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <interlock/types.hpp>

#include "posix/file_descriptor.hpp"

namespace interlock::disk {

struct FileOwner {
  uid_t user = static_cast<uid_t>(-1);  // chown() ignores -1.
  gid_t group = static_cast<gid_t>(-1);
};

// The file has no name until finish_writing(), so a killed process leaves nothing behind. NFS
// cannot do that. There it has get_path() from the start, and the next attempt replaces it.
class PartialFile {
 public:
  explicit PartialFile(const std::filesystem::path& target)
      : target_(target), path_(target.native() + ".partial") {}
  PartialFile(const PartialFile&) = delete;
  PartialFile& operator=(const PartialFile&) = delete;
  // Deletes the file unless it has been published.
  ~PartialFile();

  const std::filesystem::path& get_path() const { return path_; }

  Status create_file(FileOwner owner = {});
  // Bytes that are all zero become a hole.
  Status append_bytes(std::string_view bytes);
  // Makes the content durable, and available as get_path().
  Status finish_writing();
  // Durably renames the file to the target, which must not exist.
  Status publish_file();
  // Durably and atomically replaces the target.
  Status replace_target();

 private:
  // False if another process with the same target has replaced the file at path_.
  bool owns_path() const;

  std::filesystem::path target_;
  std::filesystem::path path_;
  posix::FileDescriptor file_;
  std::uint64_t size_ = 0;
};

}  // namespace interlock::disk
