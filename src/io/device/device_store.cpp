#include "device/device_store.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <optional>
#include <stdexcept>

#include "base/text.hpp"
#include "device/file_device.hpp"
#include "posix/system_call.hpp"

namespace interlock::device {
namespace {

posix::FileDescriptor open_or_throw(const ClusterConfig& config) {
  Result<posix::FileDescriptor> file = open_device_file(config);
  if (file.get_status().get_code() == StatusCode::invalid_argument) {
    throw std::invalid_argument(file.get_status().get_message());
  }
  if (!file.is_ok()) {
    throw std::runtime_error(file.get_status().get_message());
  }
  return *std::move(file);
}

// Keeps the nodes of this host on one copy of the file. Each holds a lock on the file's directory,
// at an offset that consists of a hash of the file's name and of its inode number.
posix::FileDescriptor claim_file_copy(const std::filesystem::path& path, int descriptor) {
  posix::FileDescriptor directory(posix::check_result(
      ::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open"));
  struct stat attributes {};
  posix::check_result(::fstat(descriptor, &attributes), "fstat");
  constexpr off_t kInodeRangeSize = off_t{1} << 40;
  const std::string name = path.filename();
  const off_t start =
      static_cast<off_t>(XXH3_64bits(name.data(), name.size()) >> 42) * kInodeRangeSize;
  const off_t own_offset =
      start + 1 + static_cast<off_t>(attributes.st_ino % (kInodeRangeSize - 2));
  const auto run_lock_command = [&](int command, short type, off_t begin, off_t end) {
    struct flock range {};
    range.l_type = type;
    range.l_start = begin;
    range.l_len = end - begin;
    posix::check_result(::fcntl(directory.get(), command, &range), "fcntl");
    return range.l_type;
  };
  run_lock_command(F_OFD_SETLK, F_RDLCK, own_offset, own_offset + 1);
  if (run_lock_command(F_OFD_GETLK, F_WRLCK, start, own_offset) != F_UNLCK ||
      run_lock_command(F_OFD_GETLK, F_WRLCK, own_offset + 1, start + kInodeRangeSize) != F_UNLCK) {
    throw std::runtime_error(fmt::format(
        "disk.device_file = {} has been replaced, and another node still uses the previous file. "
        "Put that file back, or stop every node",
        escape_bytes(path.native())));
  }
  return directory;
}

// Only the constructor reads the header, since a node's engine thread calls open_device().
class DeviceStore final : public shared_storage::DataStore {
 public:
  explicit DeviceStore(const ClusterConfig& config)
      : config_(config), file_(open_or_throw(config)) {
    if (config.disk.backend == DiskBackend::local) {
      copy_claim_ = claim_file_copy(config.disk.device_file, file_.get());
      fence_.emplace(open_or_throw(config));
    }
  }

  std::unique_ptr<shared_storage::DataDevice> open_device(shared_storage::Area area,
                                                          MemberId member) override {
    return std::make_unique<FileDevice>(config_, reopen_file(), fence_ ? &*fence_ : nullptr, area,
                                        member);
  }

  // With DiskBackend::san, membership runs the target's fence agent before anyone takes over.
  void fence_writer(MemberId target, CompletionCallback callback) override {
    if (fence_) {
      fence_->fence_writer(target, std::move(callback));
    } else {
      callback({});
    }
  }

 private:
  // Each local device needs an open file description of its own for its lock.
  posix::FileDescriptor reopen_file() const {
    const int descriptor =
        fence_ ? ::open(fmt::format("/proc/self/fd/{}", file_.get()).c_str(), O_RDWR | O_CLOEXEC)
               : ::fcntl(file_.get(), F_DUPFD_CLOEXEC, 0);
    return posix::FileDescriptor(posix::check_result(descriptor, "open"));
  }

  const ClusterConfig config_;
  const posix::FileDescriptor file_;
  posix::FileDescriptor copy_claim_;
  std::optional<LocalFence> fence_;
};

}  // namespace

std::unique_ptr<shared_storage::DataStore> open_device_store(const ClusterConfig& config) {
  return std::make_unique<DeviceStore>(config);
}

}  // namespace interlock::device
