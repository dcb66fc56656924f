#include "bench/slow_faults.hpp"

#include <fmt/core.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>
#include <filesystem>

#include "posix/system_call.hpp"

namespace interlock::bench {
namespace {

constexpr int kBusyThreadCount = 15;
constexpr std::uint32_t kLossPercent = 5;

// Returns the numeric names in a directory of /proc, or none if its process has ended.
std::vector<int> list_numbers(const std::filesystem::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    numbers.push_back(std::stoi(entry->path().filename()));
  }
  return numbers;
}

void set_process_cores(pid_t process, const cpu_set_t& cores) {
  for (const pid_t thread : list_numbers(fmt::format("/proc/{}/task", process))) {
    ::sched_setaffinity(thread, sizeof(cores), &cores);  // Fails if the thread has ended.
  }
}

cpu_set_t select_core(const cpu_set_t& cores, std::size_t index) {
  cpu_set_t result{};
  index %= CPU_COUNT(&cores);
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && index-- == 0) {
      CPU_SET(core, &result);
    }
  }
  return result;
}

bool is_tcp_socket(int descriptor) {
  int protocol = 0;
  socklen_t size = sizeof(protocol);
  return ::getsockopt(descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 &&
         protocol == IPPROTO_TCP;
}

}  // namespace

CpuStarvation::CpuStarvation(pid_t process, std::size_t core_index) : process_(process) {
  posix::check_result(::sched_getaffinity(0, sizeof(all_cores_), &all_cores_), "sched_getaffinity");
  const cpu_set_t core = select_core(all_cores_, core_index);
  set_process_cores(process, core);
  for (int count = 0; count < kBusyThreadCount; ++count) {
    busy_threads_.emplace_back([core](const std::stop_token& token) {
      ::sched_setaffinity(0, sizeof(core), &core);
      while (!token.stop_requested()) {
      }
    });
  }
}

CpuStarvation::~CpuStarvation() {
  set_process_cores(process_, all_cores_);
  for (std::jthread& thread : busy_threads_) {
    thread.request_stop();
  }
}

void set_packet_loss(bool is_enabled) {
  const std::uint32_t threshold = is_enabled ? UINT32_MAX / 100 * kLossPercent : 0;
  // A socket filter returns the number of bytes to keep.
  std::array<sock_filter, 4> instructions{{
      {BPF_LD | BPF_W | BPF_ABS, 0, 0, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)},
      {BPF_JMP | BPF_JGE | BPF_K, 1, 0, threshold},
      {BPF_RET | BPF_K, 0, 0, 0},
      {BPF_RET | BPF_K, 0, 0, UINT32_MAX},
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  for (const int descriptor : list_numbers("/proc/self/fd")) {
    // Another thread may close the socket meanwhile.
    if (is_tcp_socket(descriptor) &&
        ::setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) != 0 &&
        errno != EBADF && errno != ENOTSOCK) {
      posix::check_result(-1, "attach the packet filter of the fault `drop`");
    }
  }
}

}  // namespace interlock::bench
