#include "driver.hpp"

#include <unistd.h>

#include <fstream>
#include <future>

#include "tracked_lock.hpp"

namespace audit {

using namespace interlock;

namespace {

// A longer interval between two iterations of the loop means that the process did not run.
constexpr Time kStallThreshold = 100 * kMillisecond;
// The words start this far before the end of the disk, beyond what the SQLite databases fill.
constexpr std::uint64_t kWordRegionSize = std::uint64_t{2} << 20;

std::int64_t read_resident_bytes() {
  std::int64_t total_pages = 0;
  std::int64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

// Resumes a bounded number of tasks, so that events are never far behind.
void expire_timers(std::priority_queue<Driver::Timer>& timers) {
  const Time now = read_clock();
  for (int count = 0; count < 128 && !timers.empty() && timers.top().deadline <= now; ++count) {
    const std::coroutine_handle<> waiter = timers.top().waiter;
    timers.pop();
    waiter.resume();
  }
}

}  // namespace

bool DiskOperation::await_ready() {
  Completion* context = this;
  const std::uint64_t start = driver->node.get_disk_size() - kWordRegionSize + offset;
  const Status submission =
      is_write
          ? driver->queue->write_disk(kDiskOwnerFlag | start, std::as_bytes(words), true, context)
          : driver->queue->read_disk(start, as_writable_bytes(words), context);
  status = submission.get_code();
  is_pending = driver->check_status(status, "disk_submission");
  return !is_pending;
}

Driver::Driver(Node opened_node, Recorder& history, std::uint64_t seed)
    : node(std::move(opened_node)),
      incarnation(node.get_incarnation()),
      recorder(history),
      random(seed ^ (std::uint64_t{incarnation.number} << 32)) {
  recorder.write_record("joined", read_clock(), incarnation.node, incarnation.number);
  node.allow_owner_writes();
  if (Result<CompletionQueue> created = node.create_queue();
      check_status(created.get_status(), "create_queue")) {
    queue.emplace(*std::move(created));
    start_task(record_lease());
    start_task(record_commits());
    start_task(record_statistics());
  }
}

// The queue waits for its disk operations, whose buffers are in the tasks' frames.
Driver::~Driver() {
  queue.reset();
  tasks_.clear();
}

void Driver::start_task(Task task) {
  if (queue) {
    tasks_.emplace_back(std::move(task)).start();
  }
}

bool Driver::check_status(StatusCode code, std::string_view operation) {
  if (code != StatusCode::ok && code != StatusCode::retryable && code != StatusCode::fenced) {
    recorder.write_record("error", read_clock(), operation, get_status_code_name(code));
  }
  return code == StatusCode::ok;
}

bool Driver::run_until_stopped(const std::atomic<bool>& is_stop_requested,
                               bool must_finish_updates) {
  std::future<Status> leave;
  std::array<Event, 256> events;
  Time previous_time = read_clock();
  const auto record_stall = [&] {
    const Time now = read_clock();
    if (now - previous_time > kStallThreshold) {
      recorder.write_record("stall", now, previous_time);
    }
    previous_time = now;
  };
  while (node.get_status().state == NodeState::member) {
    if (is_stop_requested && !leave.valid()) {
      is_stopping = must_finish_updates;
      if (!must_finish_updates || open_update_count == 0) {
        leave = std::async(std::launch::async, [this] { return node.leave(); });
      }
    }
    const bool is_timer_due = timers_.top().deadline <= previous_time;
    const std::size_t count = queue->poll(events, std::chrono::milliseconds(is_timer_due ? 0 : 1));
    record_stall();
    for (const Event& event : std::span(events).first(count)) {
      dispatch_event(event);
    }
    expire_timers(priority_timers_);
    expire_timers(timers_);
  }
  record_stall();
  if (leave.valid()) {
    const Status status = leave.get();
    recorder.write_record(status.is_ok() ? "left" : "fenced", read_clock(), status.get_message());
    return true;
  }
  const NodeStatus status = node.get_status();
  if (status.state == NodeState::failed) {
    recorder.write_record("error", read_clock(), "node_failed", status.reason);
  }
  recorder.write_record("fenced", read_clock(), status.reason);
  return false;
}

void Driver::dispatch_event(const Event& event) {
  if (event.type == EventType::disk_completed || event.type == EventType::released ||
      event.type == EventType::admitted) {
    auto& completion = *static_cast<Completion*>(event.context);
    completion.status = event.status;
    check_status(event.status, "completion");
    completion.waiter.resume();
  } else if (event.type == EventType::recovery_requested) {
    recovery_requests.push_back(event.incarnation);
  } else if (const auto entry = locks.find(event.lock); entry != locks.end()) {
    entry->second->handle_event(event);
  } else if (event.type == EventType::granted || event.type == EventType::failed) {
    recorder.write_record("error", read_clock(), "outcome_for_unknown_lock");
  }
}

// The clock is read first, so the node's locks were in force at the recorded time.
Task Driver::record_lease() {
  while (true) {
    const Time now = read_clock();
    if (node.is_lease_valid()) {
      recorder.write_record("lease", now);
    }
    co_await sleep_for(20 * kMillisecond);
  }
}

Task Driver::record_commits() {
  while (true) {
    co_await sleep_with_priority(25 * kMillisecond);
    recorder.write_record("commits", read_clock(), std::exchange(commit_count, 0));
  }
}

Task Driver::record_statistics() {
  while (true) {
    co_await sleep_for(kSecond);
    const Time now = read_clock();
    for (const auto& entry : locks) {
      longest_wait = std::max(longest_wait, entry.second->get_pending_duration(now));
    }
    recorder.write_record("statistics", now, std::exchange(request_count, 0),
                          std::exchange(longest_wait, 0), read_resident_bytes(),
                          node.get_statistics().live_resource_count);
  }
}

}  // namespace audit
