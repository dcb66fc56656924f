// The thread of a disk client.
#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "disk/nbd_channel.hpp"
#include "posix/event_descriptor.hpp"

namespace interlock::disk {

// Runs posted tasks in order, and drives channels. Sleeps while there is nothing to do.
class ClientThread {
 public:
  using Task = std::function<void()>;
  // Runs on the thread before each poll. The channels must stay valid until its next call.
  using ChannelSource = std::function<std::vector<NbdChannel*>()>;

  explicit ClientThread(ChannelSource get_channels);
  ~ClientThread() {
    stop([] {});
  }

  // Thread-safe.
  void post(Task task);
  // Runs the tasks that were posted before this call, then `last_task`, and joins the thread. The
  // channels are not used after `last_task` starts.
  void stop(Task last_task);

 private:
  // Returns false once the thread must stop.
  bool run_tasks();
  void poll_channels();

  ChannelSource get_channels_;
  posix::EventDescriptor wake_event_;
  std::mutex mutex_;
  std::vector<Task> tasks_;
  bool is_stopping_ = false;
  std::thread thread_;
};

}  // namespace interlock::disk
