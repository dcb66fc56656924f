#include "fencing/process_list.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "base/classic_stream.hpp"
#include "base/text.hpp"
#include "posix/file_descriptor.hpp"
#include "posix/files.hpp"
#include "posix/process_state.hpp"
#include "posix/system_call.hpp"

namespace interlock::fencing {
namespace {

constexpr std::size_t kMaxFileSize = 64 << 20;
constexpr std::size_t kMinCompactionThreshold = 256;
constexpr std::chrono::seconds kFileLockTimeout(5);

std::string read_required_file(const std::filesystem::path& path, std::size_t max_size) {
  Result<std::string> text = posix::read_file(path, max_size);
  if (!text.is_ok()) {
    throw std::runtime_error(text.get_status().get_message());
  }
  return *std::move(text);
}

std::uint64_t get_pid_namespace() {
  struct stat attributes {};
  posix::check_result(::stat("/proc/self/ns/pid", &attributes), "stat /proc/self/ns/pid");
  return attributes.st_ino;
}

[[noreturn]] void throw_file_error(std::string_view action, const std::filesystem::path& path,
                                   int error = errno) {
  throw std::runtime_error(posix::make_file_error(action, path, error).get_message());
}

// Holds an exclusive lock on the file that `path` names, which it creates if necessary.
class LockedFile {
 public:
  explicit LockedFile(const std::filesystem::path& path) : path_(path) {
    const auto deadline = std::chrono::steady_clock::now() + kFileLockTimeout;
    while (!try_lock()) {
      if (std::chrono::steady_clock::now() >= deadline) {
        throw_file_error("lock", path, EWOULDBLOCK);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
  LockedFile(const LockedFile&) = delete;
  LockedFile& operator=(const LockedFile&) = delete;
  // A child that the application has forked meanwhile would keep the lock past close().
  ~LockedFile() { ::flock(descriptor_.get(), LOCK_UN); }

  bool is_empty() const { return attributes_.st_size == 0; }
  void append_line(std::string_view line) const {
    if (const int error = posix::write_range(descriptor_.get(), attributes_.st_size, line)) {
      std::ignore = ::ftruncate(descriptor_.get(), attributes_.st_size);
      throw_file_error("write", path_, error);
    }
  }

 private:
  // Also fails if the previous holder has replaced the file.
  bool try_lock() {
    descriptor_ = posix::FileDescriptor(::open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
    if (!descriptor_.is_open() && errno == EACCES) {  // Another user's file can still be replaced.
      descriptor_ =
          posix::FileDescriptor(::open(path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644));
    }
    if (!descriptor_.is_open()) {
      throw_file_error("write", path_);
    }
    struct stat current {};
    return ::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0 &&
           ::fstat(descriptor_.get(), &attributes_) == 0 && ::stat(path_.c_str(), &current) == 0 &&
           current.st_ino == attributes_.st_ino;
  }

  const std::filesystem::path& path_;
  posix::FileDescriptor descriptor_;
  struct stat attributes_ {};
};

}  // namespace

ProcessList::ProcessList(std::filesystem::path file)
    : file_(std::move(file)),
      boot_id_(read_required_file("/proc/sys/kernel/random/boot_id", posix::kMaxProcFileSize)),
      pid_namespace_(get_pid_namespace()) {
  const LockedFile locked_file(file_);
  initial_processes_ = read_processes();
  replace_file(initial_processes_);
}

Status ProcessList::add_process(pid_t process_id) try {
  const Process process{pid_namespace_, process_id,
                        posix::read_process_state(process_id).start_time};
  const std::lock_guard lock(mutex_);
  if (added_processes_.contains(process)) {
    return {};
  }
  if (added_processes_.size() >= compaction_threshold_) {
    const LockedFile locked_file(file_);
    replace_file(read_processes());
  }
  const LockedFile locked_file(file_);
  // The file is empty if an operator has deleted it.
  locked_file.append_line((locked_file.is_empty() ? boot_id_ : "") + format_line(process));
  added_processes_.insert(process);
  return {};
} catch (const std::runtime_error& error) {
  return {StatusCode::io_error, error.what()};
}

std::vector<pid_t> ProcessList::find_running_processes() const {
  const std::lock_guard lock(mutex_);
  const LockedFile locked_file(file_);
  std::vector<pid_t> process_ids;
  for (const Process& process : read_processes()) {
    if (may_run(process)) {
      process_ids.push_back(is_visible(process) ? process.id : 0);
    }
  }
  return process_ids;
}

Status ProcessList::clear() try {
  const std::lock_guard lock(mutex_);
  const LockedFile locked_file(file_);
  std::set<Process> processes = read_processes();
  std::erase_if(processes, [this](const Process& process) {
    return initial_processes_.contains(process) || added_processes_.contains(process);
  });
  replace_file(std::move(processes));
  return {};
} catch (const std::runtime_error& error) {
  return {StatusCode::io_error, error.what()};
}

std::string ProcessList::format_line(const Process& process) {
  return fmt::format("{} {} {}\n", process.pid_namespace, process.id, process.start_time);
}

bool ProcessList::is_visible(const Process& process) const {
  return process.pid_namespace == pid_namespace_ && process.id > 0;
}

bool ProcessList::may_run(const Process& process) const {
  if (!is_visible(process)) {
    return true;
  }
  const posix::ProcessState state = posix::read_process_state(process.id);
  if (state.start_time == 0) {
    return ::kill(process.id, 0) == 0 || errno != ESRCH;
  }
  return !state.is_zombie && (process.start_time == 0 || process.start_time == state.start_time);
}

std::set<ProcessList::Process> ProcessList::read_processes() const {
  const std::string text = read_required_file(file_, kMaxFileSize);
  auto lines = make_classic_stream(text.starts_with(boot_id_) ? text.substr(boot_id_.size()) : "");
  std::set<Process> processes;
  // A last line with no line feed is from a write that failed, so its process was not served.
  for (std::string line; std::getline(lines, line) && !lines.eof();) {
    Process process;
    make_classic_stream(line) >> process.pid_namespace >> process.id >> process.start_time;
    if (format_line(process) != line + '\n') {
      throw std::runtime_error(
          fmt::format("{} has the invalid line \"{}\"; delete the file once the processes that "
                      "used the node have ended",
                      escape_bytes(file_.native()), escape_bytes(line)));
    }
    processes.insert(process);
  }
  return processes;
}

void ProcessList::replace_file(std::set<Process> processes) {
  std::erase_if(processes, [this](const Process& process) { return !may_run(process); });
  std::string text = boot_id_;
  for (const Process& process : processes) {
    text += format_line(process);
  }
  const std::string temporary_file = file_.native() + ".new";
  const posix::FileDescriptor descriptor(
      ::open(temporary_file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (const int error =
          descriptor.is_open() ? posix::write_range(descriptor.get(), 0, text) : errno;
      error != 0) {
    throw_file_error("write", temporary_file, error);
  }
  if (std::rename(temporary_file.c_str(), file_.c_str()) != 0) {
    throw_file_error("replace", file_);
  }
  std::erase_if(added_processes_,
                [&](const Process& process) { return !processes.contains(process); });
  compaction_threshold_ = kMinCompactionThreshold + 2 * processes.size();
}

}  // namespace interlock::fencing
