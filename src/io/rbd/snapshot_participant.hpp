// A member's side of snapshot_protocol.hpp.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "rbd/io_queue.hpp"
#include "rbd/rbd_image.hpp"
#include "rbd/snapshot_protocol.hpp"

namespace interlock::rbd {

// Its thread keeps a watch on `object_name`, and serves one hold at a time. The arguments outlive
// it. The destructor blocks while Ceph stalls.
class SnapshotParticipant {
 public:
  // Throws std::system_error.
  SnapshotParticipant(const CephConnection& connection, const RbdImage& image, IoQueue& queue,
                      std::string object_name, MemberId member);
  ~SnapshotParticipant();

 private:
  struct Notification {
    std::uint64_t id = 0;
    std::uint64_t watch_handle = 0;
    std::string bytes;
  };

  void run_thread();
  void replace_watch();
  void handle_notification(const Notification& notification);
  bool start_hold(const std::string& snapshot_name);
  void check_hold(bool is_last_check);

  const CephConnection& connection_;
  const RbdImage& image_;
  IoQueue& queue_;
  const std::string object_name_;

  // Only the thread uses these. All but the first describe the latest hold.
  std::optional<std::uint64_t> watch_handle_;
  HoldReceipt receipt_;
  std::string snapshot_name_;
  std::optional<MonotonicTime> hold_deadline_;  // Empty once the hold has ended.
  bool is_confirmed_ = false;

  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<Notification> notifications_;
  bool needs_watch_ = true;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace interlock::rbd
