#include "device/device_store.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <optional>
#include <stdexcept>

#include "base/text.hpp"
#include "device/deferred_file.hpp"
#include "device/file_device.hpp"
#include "device/uninherited_descriptor.hpp"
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

posix::FileDescriptor open_path(const std::filesystem::path& path, int flags) {
  return posix::FileDescriptor(
      posix::check_result(::open(path.c_str(), flags | O_CLOEXEC), "open"));
}

// Keeps the nodes of this host on one copy of the file. Each holds a lock on the file's
// `directory`, at an offset that consists of a hash of the file's name and of its inode number.
void claim_file_copy(const std::filesystem::path& path, int descriptor, int directory) {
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
    posix::check_result(::fcntl(directory, command, &range), "fcntl");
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
}

// open_device() reads no header and opens no path, since a node's engine thread calls it, and the
// process may have changed its root directory or its user by then.
class DeviceStore final : public shared_storage::DataStore {
 public:
  DeviceStore(const ClusterConfig& config, bool may_be_fenced) : config_(config) {
    if (config.disk.backend == DiskBackend::san && may_be_fenced) {
      deferred_file_.emplace(config);
      return;
    }
    file_ = open_or_throw(config);
    if (config.disk.backend == DiskBackend::local) {
      const std::filesystem::path& path = config.disk.device_file;
      copy_claim_.emplace(
          [&path] { return open_path(path.parent_path(), O_RDONLY | O_DIRECTORY); });
      claim_file_copy(path, file_.get(), copy_claim_->get());
      fence_.emplace(reopen_file());
      for (std::optional<UninheritedDescriptor>& file : area_files_) {
        file.emplace([this] { return reopen_file(); });
      }
    }
  }

  std::unique_ptr<shared_storage::DataDevice> open_device(shared_storage::Area area,
                                                          MemberId member) override {
    const int descriptor =
        fence_ ? area_files_.at(static_cast<std::size_t>(area))->get() : file_.get();
    return std::make_unique<FileDevice>(
        config_,
        [this, descriptor] {
          return deferred_file_ ? deferred_file_->get_descriptor() : descriptor;
        },
        fence_ ? &*fence_ : nullptr, area, member);
  }

  // Linux keeps the page of a failed write in its cache, as a clean one, and reports the error only
  // to the descriptions that were open then.
  void discard_failed_writes() override {
    const int error = fence_ ? ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED) : 0;
    if (error != 0) {
      throw std::system_error(error, std::generic_category(), "posix_fadvise");
    }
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
  posix::FileDescriptor reopen_file() const {
    return open_path(fmt::format("/proc/self/fd/{}", file_.get()), O_RDWR);
  }

  const ClusterConfig config_;
  posix::FileDescriptor file_;  // Unless deferred_file_ has it.
  std::optional<DeferredFile> deferred_file_;
  std::optional<UninheritedDescriptor> copy_claim_;
  // By Area. Each local device needs an open file description of its own for its lock.
  std::array<std::optional<UninheritedDescriptor>, 3> area_files_;
  std::optional<LocalFence> fence_;
};

}  // namespace

std::unique_ptr<shared_storage::DataStore> open_device_store(const ClusterConfig& config,
                                                             bool may_be_fenced) {
  return std::make_unique<DeviceStore>(config, may_be_fenced);
}

}  // namespace interlock::device
