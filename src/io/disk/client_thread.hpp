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
  ~ClientThread() { stop(); }

  // Thread-safe.
  void post_task(Task task);
  // Makes the thread call get_channels() soon. Thread-safe.
  void wake_thread() { wake_event_.set_readable(); }
  // Joins the thread, which an exception may have ended already. Allocates nothing.
  void stop();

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
