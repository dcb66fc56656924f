#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "posix/file_descriptor.hpp"
#include "posix/system_call.hpp"

namespace interlock::bench {

// Owns a mapping of a `State`, which is valid when all its bytes are zero. Only the pages that are
// used take memory. Constructors throw.
template <typename State>
class SharedMemory {
 public:
  SharedMemory()
      : SharedMemory(
            posix::check_result(::memfd_create("interlock-bench", MFD_CLOEXEC), "memfd_create")) {
    posix::check_result(::ftruncate(file_.get(), sizeof(State)), "ftruncate");
  }
  // Maps the state whose descriptor this process inherited.
  explicit SharedMemory(int descriptor) : file_(descriptor) {
    void* mapping =
        ::mmap(nullptr, sizeof(State), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    posix::check_result(mapping == MAP_FAILED ? -1 : 0, "mmap");
    state_ = static_cast<State*>(mapping);
  }
  SharedMemory(const SharedMemory&) = delete;
  SharedMemory& operator=(const SharedMemory&) = delete;
  ~SharedMemory() { ::munmap(state_, sizeof(State)); }

  int get_descriptor() const { return file_.get(); }
  State& operator*() const { return *state_; }
  State* operator->() const { return state_; }

 private:
  posix::FileDescriptor file_;
  State* state_ = nullptr;
};

}  // namespace interlock::bench
