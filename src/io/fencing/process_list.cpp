#include "fencing/process_list.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <csignal>
#include <iterator>
#include <sstream>

#include "base/status_macros.hpp"
#include "posix/files.hpp"
#include "posix/system_call.hpp"

namespace interlock::fencing {
namespace {

constexpr std::size_t kMaxFileSize = 64 << 20;
constexpr std::size_t kMaxProcFileSize = 4096;
constexpr std::size_t kMinCompactionThreshold = 256;

struct ProcessState {
  std::uint64_t start_time = 0;  // 0 if /proc does not show the process.
  bool is_zombie = false;
};

// proc(5) numbers the fields. The second is a name, which may contain spaces and parentheses.
ProcessState read_process_state(pid_t process_id) {
  constexpr std::size_t kStateField = 3;
  constexpr std::size_t kThreadCountField = 20;
  constexpr std::size_t kStartTimeField = 22;
  const Result<std::string> text =
      posix::read_file(fmt::format("/proc/{}/stat", process_id), kMaxProcFileSize);
  std::istringstream stream(text.is_ok() ? text->substr(text->rfind(')') + 1) : "");
  const std::vector<std::string> fields{std::istream_iterator<std::string>(stream), {}};
  if (fields.size() <= kStartTimeField - kStateField) {
    return {};
  }
  return {std::stoull(fields[kStartTimeField - kStateField]),
          fields[0] == "Z" && fields[kThreadCountField - kStateField] == "1"};
}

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

}  // namespace

ProcessList::ProcessList(std::filesystem::path file)
    : file_(std::move(file)),
      boot_id_(read_required_file("/proc/sys/kernel/random/boot_id", kMaxProcFileSize)),
      pid_namespace_(get_pid_namespace()) {
  const std::string text =
      std::filesystem::exists(file_) ? read_required_file(file_, kMaxFileSize) : "";
  std::istringstream stream(text.starts_with(boot_id_) ? text.substr(boot_id_.size()) : "");
  // A last line with no line feed is from a write that failed, so its process was not served.
  for (Process process;
       stream >> process.pid_namespace >> process.id >> process.start_time && !stream.eof();) {
    processes_.insert(process);
  }
  if (const Status status = compact_file(); !status.is_ok()) {
    throw std::runtime_error(status.get_message());
  }
}

Status ProcessList::add_process(pid_t process_id) {
  const Process process{pid_namespace_, process_id, read_process_state(process_id).start_time};
  const std::lock_guard lock(mutex_);
  if (processes_.contains(process)) {
    return {};
  }
  if (processes_.size() >= compaction_threshold_) {
    INTERLOCK_RETURN_IF_ERROR(compact_file());
  }
  const std::string line = format_line(process);
  if (const int error = posix::write_range(descriptor_.get(), file_size_, line); error != 0) {
    return posix::make_file_error("write", file_, error);
  }
  file_size_ += line.size();
  processes_.insert(process);
  return {};
}

std::vector<pid_t> ProcessList::find_running_processes() const {
  const std::lock_guard lock(mutex_);
  std::vector<pid_t> process_ids;
  for (const Process& process : processes_) {
    if (may_run(process)) {
      process_ids.push_back(is_visible(process) ? process.id : 0);
    }
  }
  return process_ids;
}

Status ProcessList::clear() {
  const std::lock_guard lock(mutex_);
  processes_.clear();
  return compact_file();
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
  const ProcessState state = read_process_state(process.id);
  if (state.start_time == 0) {
    return ::kill(process.id, 0) == 0 || errno != ESRCH;
  }
  return !state.is_zombie && (process.start_time == 0 || process.start_time == state.start_time);
}

Status ProcessList::compact_file() {
  std::erase_if(processes_, [this](const Process& process) { return !may_run(process); });
  std::string text = boot_id_;
  for (const Process& process : processes_) {
    text += format_line(process);
  }
  const std::string temporary_file = file_.native() + ".new";
  posix::FileDescriptor descriptor(
      ::open(temporary_file.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644));
  if (const int error =
          descriptor.is_open() ? posix::write_range(descriptor.get(), 0, text) : errno;
      error != 0) {
    return posix::make_file_error("write", temporary_file, error);
  }
  if (std::rename(temporary_file.c_str(), file_.c_str()) != 0) {
    return posix::make_file_error("replace", file_);
  }
  descriptor_ = std::move(descriptor);
  file_size_ = text.size();
  compaction_threshold_ = kMinCompactionThreshold + 2 * processes_.size();
  return {};
}

}  // namespace interlock::fencing
