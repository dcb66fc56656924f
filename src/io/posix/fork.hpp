// Keeps the child of a fork() from affecting its parent's nodes.
#pragma once

#include <pthread.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>

namespace interlock::posix {

// The state of the process's pthread_atfork() handler. Thread-safe and lock-free.
class ForkHandler {
 public:
  static void install() {
    [[maybe_unused]] static const int result = pthread_atfork(nullptr, nullptr, run_in_child);
  }

  // After install(), a child's generation exceeds its parent's.
  static std::uint32_t get_generation() { return generation; }

  // If `descriptor` is a socket, each later child closes its copy, provided that the number still
  // names that socket. Otherwise the child would keep its dead parent's port and connections open.
  static void register_socket(int descriptor) {
    if (descriptor < 0 || descriptor >= kMaxDescriptorCount) {
      return;
    }
    install();
    socket_inodes[descriptor] = get_socket_inode(descriptor);
    int end = descriptor_end;
    while (end <= descriptor && !descriptor_end.compare_exchange_weak(end, descriptor + 1)) {
    }
  }

 private:
  static constexpr int kMaxDescriptorCount = 1 << 20;  // The kernel's default for fs.nr_open.

  // Returns 0 unless `descriptor` is a socket. The inode number of a socket has 32 bits.
  static std::uint32_t get_socket_inode(int descriptor) {
    struct stat status {};
    return ::fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
  }

  static void run_in_child() {
    ++generation;
    const int end = descriptor_end.exchange(0);
    for (int descriptor = 0; descriptor < end; ++descriptor) {
      const std::uint32_t inode = socket_inodes[descriptor].exchange(0);
      if (inode != 0 && inode == get_socket_inode(descriptor)) {
        ::close(descriptor);
      }
    }
  }

  static inline std::uint32_t generation = 0;  // Written only while the process has one thread.
  // By descriptor; 0 for none. Only the pages of descriptors that were used are resident.
  static inline std::array<std::atomic<std::uint32_t>, kMaxDescriptorCount> socket_inodes;
  static inline std::atomic<int> descriptor_end = 0;
};

inline constexpr const char* kForkedChildMessage =
    "the handle was inherited through fork(); the child must attach to the node or open its own";

// Identifies the process that constructed it, with no system call. Thread-safe.
class ProcessIdentity {
 public:
  ProcessIdentity() { ForkHandler::install(); }

  // Whether the caller runs in a descendant of the constructing process.
  bool is_forked_child() const { return generation_ != ForkHandler::get_generation(); }

 private:
  std::uint32_t generation_ = ForkHandler::get_generation();
};

}  // namespace interlock::posix
