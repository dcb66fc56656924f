// The data fence of a file whose writers all run on this host.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/time.hpp"
#include "posix/file_descriptor.hpp"
#include "shared_storage/data_fence.hpp"

namespace interlock::device {

// A writer takes a byte-range lock whose offset names its incarnation and process, reads the fence
// table, writes, and unlocks. A fence raises the table's entry, and then waits until no such lock
// is left. So either the writer sees the entry, or the fence sees the lock.
//
// Nothing but its end stops a process that was paused between its check and its write. A process
// that keeps the lock for kWriterExitTimeout is therefore killed, as a power fence would do.
class LocalFence final : public shared_storage::DataFence {
 public:
  static constexpr Duration kWriterExitTimeout = std::chrono::milliseconds(250);

  // `file` is from open_device_file(). Throws std::system_error.
  explicit LocalFence(posix::FileDescriptor file);
  ~LocalFence() override;

  void fence_writer(MemberId target, CompletionCallback callback) override;

  // `descriptor` is the caller's own open file description. Returns 0 or an error number.
  static int set_writer_lock(int descriptor, MemberId member, bool is_locked);
  bool is_fenced(MemberId member) const;

 private:
  struct Request {
    MemberId target;
    CompletionCallback callback;
  };

  void run_requests();
  Status wait_for_writers(MemberId target) const;

  const posix::FileDescriptor file_;
  std::uint32_t* fenced_incarnations_;  // By node, in a shared mapping of the file.
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Request> requests_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace interlock::device
