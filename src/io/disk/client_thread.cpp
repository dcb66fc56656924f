#include "disk/client_thread.hpp"

#include <algorithm>
#include <utility>

#include "posix/signals.hpp"

namespace interlock::disk {
namespace {

int get_poll_timeout_ms(MonotonicTime deadline) {
  if (deadline == kNever) {
    return -1;
  }
  const Duration remaining = deadline - std::chrono::steady_clock::now();
  return static_cast<int>(
      std::chrono::ceil<std::chrono::milliseconds>(std::max(remaining, Duration::zero())).count());
}

}  // namespace

ClientThread::ClientThread(ChannelSource get_channels) : get_channels_(std::move(get_channels)) {
  thread_ = posix::start_thread_without_signals([this] {
    pthread_setname_np(pthread_self(), "interlock-disk");
    while (run_tasks()) {
      poll_channels();
    }
  });
}

void ClientThread::post_task(Task task) {
  std::unique_lock lock(mutex_);
  const bool was_empty = tasks_.empty();
  tasks_.push_back(std::move(task));
  lock.unlock();
  if (was_empty) {
    wake_event_.set_readable();
  }
}

void ClientThread::stop() {
  if (!thread_.joinable()) {
    return;
  }
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  wake_event_.set_readable();
  thread_.join();
}

bool ClientThread::run_tasks() {
  std::unique_lock lock(mutex_);
  const std::vector<Task> tasks = std::exchange(tasks_, {});
  const bool is_stopping = is_stopping_;
  lock.unlock();
  for (const Task& task : tasks) {
    task();
  }
  return !is_stopping;
}

void ClientThread::poll_channels() {
  const std::vector<NbdChannel*> channels = get_channels_();
  std::vector<pollfd> requests;
  requests.reserve(channels.size() + 1);
  MonotonicTime deadline = kNever;
  for (const NbdChannel* channel : channels) {
    requests.push_back(channel->get_poll_request());
    deadline = std::min(deadline, channel->get_next_deadline());
  }
  requests.push_back({wake_event_.get(), POLLIN});
  ::poll(requests.data(), requests.size(), get_poll_timeout_ms(deadline));
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (requests.back().revents != 0) {
    wake_event_.clear_readable();
  }
  for (std::size_t index = 0; index < channels.size(); ++index) {
    channels[index]->run_iteration(now, requests[index].revents);
  }
}

}  // namespace interlock::disk
