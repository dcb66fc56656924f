#include "device/local_fence.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <csignal>

#include "device/device_file.hpp"
#include "posix/files.hpp"
#include "posix/signals.hpp"
#include "posix/system_call.hpp"

namespace interlock::device {
namespace {

constexpr int kProcessIdBitCount = 22;  // PID_MAX_LIMIT of Linux.
constexpr std::size_t kFirstEntryIndex = kFenceTableOffset / 4;
constexpr std::size_t kMappingSize = kFenceTableOffset + kLogBlockSize;

// The offsets of a node's incarnations are contiguous, and ascend.
off_t get_lock_offset(NodeId node, std::uint32_t incarnation_number) {
  return (off_t{node} << 32 | incarnation_number) << kProcessIdBitCount;
}

// The ID in a lock may belong to another PID namespace, so the process must list that lock.
void kill_lock_holder(off_t lock_offset) {
  const auto process_id = static_cast<pid_t>(lock_offset & ((1 << kProcessIdBitCount) - 1));
  const posix::FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fdinfo", process_id), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const Result<std::string> text = posix::read_file(entry->path(), 1 << 16);
    if (process_id != ::getpid() && text.is_ok() &&
        text->find(fmt::format(" {0} {0}\n", lock_offset)) != std::string::npos) {
      ::syscall(SYS_pidfd_send_signal, process.get(), SIGKILL, nullptr, 0);
      return;
    }
  }
}

}  // namespace

LocalFence::LocalFence(posix::FileDescriptor file) : file_(std::move(file)) {
  void* mapping = ::mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  posix::check_result(mapping == MAP_FAILED ? -1 : 0, "mmap");
  fenced_incarnations_ = static_cast<std::uint32_t*>(mapping) + kFirstEntryIndex;
  thread_ = posix::start_thread_without_signals([this] {
    pthread_setname_np(pthread_self(), "interlock-fence");
    run_requests();
  });
}

LocalFence::~LocalFence() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  thread_.join();
  ::munmap(fenced_incarnations_ - kFirstEntryIndex, kMappingSize);
}

void LocalFence::fence_writer(MemberId target, CompletionCallback callback) {
  const std::lock_guard lock(mutex_);
  requests_.push_back({target, std::move(callback)});
  state_changed_.notify_one();
}

int LocalFence::set_writer_lock(int descriptor, MemberId member, bool is_locked) {
  struct flock range {};
  range.l_type = is_locked ? F_RDLCK : F_UNLCK;
  range.l_start = get_lock_offset(get_node(member), get_incarnation_number(member)) | ::getpid();
  range.l_len = 1;
  return ::fcntl(descriptor, F_OFD_SETLK, &range) == 0 ? 0 : errno;
}

bool LocalFence::is_fenced(MemberId member) const {
  const std::uint32_t number = get_incarnation_number(member);
  return number != 0 && number <= std::atomic_ref(fenced_incarnations_[get_node(member)]).load();
}

// The table needs no flush, since no writer survives a power loss of its host.
void LocalFence::run_requests() {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || !requests_.empty(); });
    if (is_stopping_) {
      return;
    }
    const Request request = std::move(requests_.front());
    requests_.pop_front();
    lock.unlock();
    const std::atomic_ref entry(fenced_incarnations_[get_node(request.target)]);
    const std::uint32_t number = get_incarnation_number(request.target);
    for (std::uint32_t stored = entry; stored < number;) {
      entry.compare_exchange_weak(stored, number);
    }
    request.callback(wait_for_writers(request.target));
    lock.lock();
  }
}

Status LocalFence::wait_for_writers(MemberId target) const {
  const MonotonicTime kill_time = std::chrono::steady_clock::now() + kWriterExitTimeout;
  while (true) {
    struct flock range {};
    range.l_type = F_WRLCK;
    range.l_start = get_lock_offset(get_node(target), 0);
    range.l_len = get_lock_offset(0, get_incarnation_number(target) + 1);
    if (::fcntl(file_.get(), F_OFD_GETLK, &range) != 0) {
      return posix::make_file_error("read the locks of", "disk.device_file");
    }
    if (range.l_type == F_UNLCK) {
      return {};
    }
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (now >= kill_time + kWriterExitTimeout) {
      return {StatusCode::io_error,
              fmt::format("a process of node {} is inside a write", get_node(target))};
    }
    if (now >= kill_time) {
      kill_lock_holder(range.l_start);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace interlock::device
