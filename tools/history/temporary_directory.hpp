// A new directory below $TMPDIR, removed with its content on destruction.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>
#include <system_error>

namespace interlock::posix {

class TemporaryDirectory {
 public:
  // Throws std::filesystem::filesystem_error.
  explicit TemporaryDirectory(const std::string& prefix) {
    std::string path = std::filesystem::temp_directory_path() / (prefix + "-XXXXXX");
    if (mkdtemp(path.data()) == nullptr) {
      throw std::filesystem::filesystem_error("cannot create a directory", path,
                                              {errno, std::generic_category()});
    }
    path_ = path;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace interlock::posix
