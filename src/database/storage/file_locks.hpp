// The two locks of a whole file, for the consecutive transactions of one session.
#pragma once

#include "storage/frame.hpp"
#include "storage/lock_client.hpp"

namespace interlock::storage {

inline std::string get_access_lock_name(PageId root_page) {
  return std::to_string(root_page) + "/access";
}

//               access lock to read   writer lock   access lock to commit
//   serial      PR                    EX            EX
//   concurrent  CR                    CW            CW, or PW after PR
//
// So nobody commits beside a serial transaction, which therefore has no conflict. Concurrent ones
// exclude each other only by their page locks.
//
// The value block of the access lock is the file's *content ID*, a random number that lasts until
// the next commit. A holder of CW cannot write it, so concurrent commits need a valid, empty
// value.
//
// A refused request throws Error, and leaves its lock unchanged. Not thread-safe.
class FileLocks {
 public:
  // `transaction` is the session's current one at each call, and owns the locks.
  FileLocks(LockClient& client, Transaction& transaction, BusyHandler busy_handler,
            PageId root_page);
  FileLocks(const FileLocks&) = delete;
  FileLocks& operator=(const FileLocks&) = delete;
  ~FileLocks() { client_.release_lock(null_lock_); }

  Mode get_read_mode() const { return read_mode_; }
  bool is_serial_writer() const { return writer_.mode == Mode::EX; }
  // Has a value only while the access lock excludes the commits of others.
  std::optional<std::uint64_t> get_content_id() const { return content_id_; }

  // `mode` is CR or PR. Without `may_wait`, a conflict returns false.
  bool lock_for_read(Mode mode, bool may_wait);
  // `mode` is CW or EX. Returns whether it is held. A holder of the access lock must not wait,
  // since the present writer may be waiting for it.
  bool lock_writer(Mode mode, bool may_wait);
  void lock_for_commit();
  // Runs `operation` with the access lock in EX, unless that is not granted within `timeout`.
  void try_run_exclusively(std::chrono::nanoseconds timeout,
                           const std::function<void()>& operation);
  // Throws unless the session's locks are still in force. Waits while the node has no valid lease.
  // Thread-safe if `client`, which has the same node, belongs to the calling thread.
  void verify_locks(LockClient& client) const;
  // Call it after lock_for_commit(), before a commit reaches the disk.
  void replace_content_id();
  // Leaves only the lock of lock_for_read().
  void unlock_writer();
  // Call it when the transaction ends.
  void clear_locks() noexcept;

 private:
  struct FileLock {
    const std::string name;
    LockId id = LockId::none;
    Mode mode = Mode::NL;
  };

  StatusCode raise_lock(FileLock& lock, Mode mode, bool may_wait);
  void lower_access_lock(Mode mode);
  bool establish_content_id();

  LockClient& client_;
  Transaction& transaction_;
  const BusyHandler busy_handler_;
  FileLock access_;
  FileLock writer_;
  const LockId null_lock_;  // Keeps the content ID.
  std::mt19937_64 random_ = make_random_generator();
  Mode read_mode_ = Mode::NL;
  std::optional<std::uint64_t> content_id_;
};

}  // namespace interlock::storage
