#include "client/event_queue.hpp"

#include <fmt/core.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "base/retry_cause.hpp"
#include "client/thread_role.hpp"

namespace interlock::detail {
namespace {

// By default the kernel ends a thread's timed sleep this much later than requested.
constexpr Duration kTimerSlack = std::chrono::microseconds(50);
// Linux refuses more than 500 paths from one file through two epoll instances, and 50 through four.
constexpr int kMaxSocketWatcherCount = 50;

bool is_readable(int descriptor) {
  pollfd request{descriptor, POLLIN};
  return descriptor >= 0 && ::poll(&request, 1, 0) == 1;
}

posix::FileDescriptor combine_descriptors(std::initializer_list<int> descriptors) {
  posix::FileDescriptor epoll(posix::check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"));
  for (const int descriptor : descriptors) {
    epoll_event event{EPOLLIN};
    posix::check_result(epoll_ctl(epoll.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }
  return epoll;
}

}  // namespace

Status EventQueue::Submission::check_backlog() {
  INTERLOCK_RETURN_IF_ERROR(queue_.client_->check_running());
  queue_.has_activity_.store(true, std::memory_order_relaxed);
  // A pending operation adds at most two events, so most calls need not read the ring's header.
  const std::size_t local_count = queue_.buffer_.get_size() + queue_.buffer_.get_deferred_count();
  if (local_count + 2 * queue_.pending_.get_size() < kMaxQueueBacklog / 2) [[likely]] {
    return {};
  }
  const auto get_backlog = [&] {
    return local_count + queue_.ring_.get_size() + queue_.ring_.header.overflow_count;
  };
  if (get_backlog() + SubmissionRing::kCapacity / sizeof(Operation) + 1 >= kMaxQueueBacklog) {
    INTERLOCK_RETURN_IF_ERROR(session_.wait_for_engine(queue_.port_));
  }
  if (const std::size_t backlog = get_backlog(); backlog >= kMaxQueueBacklog) {
    return {RetryCause::queue_overload,
            fmt::format("{} events wait in the queue; poll it", backlog)};
  }
  return {};
}

Status EventQueue::Submission::check_overload() {
  if (!is_behind()) [[likely]] {
    return {};
  }
  if (queue_.client_->get_page().is_failing_over) {
    queue_.overload_.record_failover();
  }
  if (!queue_.overload_.try_refuse_transaction(posix::read_boot_clock())) {
    return {};
  }
  session_.count_queue_overload_refusal();
  return make_retryable_error(RetryCause::queue_overload);
}

PoolIndex EventQueue::Submission::add_operation(const PendingOperation& operation) {
  queue_.advance_node_check(operation.request.limit);
  return queue_.pending_.add_operation(operation);
}

PoolIndex EventQueue::Submission::add_disk_operation(DiskTransfer transfer, void* context) {
  queue_.advance_node_check({});
  return queue_.pending_.add_disk_operation(std::move(transfer), context);
}

void EventQueue::Submission::complete_operation(PoolIndex index, EventType type) {
  queue_.pending_.translate_event(
      {.type = type, .mode = queue_.pending_[index].request.mode, .context = decode_context(index)},
      queue_.buffer_);
  if (!queue_.has_buffered_events_.load(std::memory_order_relaxed)) {
    queue_.has_buffered_events_ = true;
    queue_.wake_consumer();
  }
}

EventQueue::EventQueue(std::shared_ptr<Client> client)
    : client_(std::move(client)),
      timer_(
          client_->is_attached()
              ? posix::check_result(::timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create")
              : -1),
      epoll_(client_->is_attached()
                 ? combine_descriptors({descriptor_.get(), timer_.get(), client_->get_socket()})
                 : posix::FileDescriptor()),
      block_entry_(client_->borrow_queue_block()),
      ring_(client_->get_segment().get_block<QueueBlock>(block_entry_.value)),
      pending_(*client_) {}

Status EventQueue::open() {
  client_->get_cancels().add_listener(this, [this] {
    has_unanswered_cancel_ = true;
    wake_consumer();
  });
  const Result<PortId> port = client_->get_session()->query_engine<PortId>(
      {.type = OperationType::open_queue,
       .lock = client_->pass_descriptor(descriptor_.get()),
       .argument = block_entry_.value});
  port_ = port.is_ok() ? *port : 0;
  return port.get_status();
}

EventQueue::~EventQueue() {
  client_->get_cancels().remove_listener(this);
  if (is_exported_ && epoll_.is_open() && !checks_connection_periodically_) {
    --client_->get_socket_watcher_count();
  }
  client_->run_cleanup([this] {
    if (port_ == 0) {
      return;
    }
    ClientSession& session = *client_->get_session();
    static_cast<void>(session.call_engine({.type = OperationType::unsubscribe, .argument = port_}));
    watched_descriptor_ = -1;
    pending_.discard_grant_data();
    for (Event event; pending_.has_disk_operations();) {
      poll({&event, 1}, Duration::max());
    }
    if (session.call_engine({.type = OperationType::close_queue, .argument = port_}).is_ok()) {
      port_ = 0;
    }
    pending_.discard_outcomes();
  });
  // Only after a failure above. The node uses the buffers until it has stopped.
  while (pending_.has_disk_operations() && !client_->is_attached() && !client_->is_stopped()) {
    sched_yield();
  }
  block_entry_.is_borrowed = port_ != 0;
}

std::size_t EventQueue::poll(std::span<Event> events, Duration timeout) {
  const MonotonicTime deadline = posix::add_timeout(posix::read_boot_clock(), timeout);
  for (bool is_final = timeout <= Duration::zero() || events.empty();;) {
    const bool is_interrupted = is_interrupted_ && is_interrupted_.exchange(false);
    const std::size_t count = take_events(events);
    if (count != 0 || is_interrupted || is_final) {
      return count;
    }
    is_final = wait_for_input(std::min(deadline, node_check_time_.load())) ||
               posix::read_boot_clock() >= deadline;
  }
}

std::size_t EventQueue::take_local_events(std::span<Event> events) {
  if (!client_->is_stopped()) {
    static_cast<void>(client_->get_session()->wait_for_engine(port_));
  }
  return take_events(events);
}

std::size_t EventQueue::take_events(std::span<Event> events) {
  record_thread_role(ThreadRole::event_loop);
  const std::lock_guard lock(mutex_);
  const Client::FailureGuard failure_guard(*client_);
  has_new_check_time_.store(false, std::memory_order_relaxed);
  if (epoll_.is_open() && (is_exported_ || client_->get_lease_state() == LeaseState::lapsed)) {
    client_->check_connection();
  }
  if (epoll_.is_open() && (has_unanswered_cancel_ ||
                           posix::read_boot_clock() >= node_check_time_.load())) [[unlikely]] {
    check_node();
  }
  if (client_->is_stopped() && !has_reported_stop_) [[unlikely]] {
    read_ring(ring_.get_size());
    pending_.fail_operations(buffer_);
    has_reported_stop_ = true;
  }
  if (has_reported_stop_ && !has_ended_disk_operations_ &&
      !(pending_.has_writes() && client_->is_termination_pending())) [[unlikely]] {
    pending_.fail_disk_operations(buffer_);
    has_ended_disk_operations_ = true;
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, client_->get_socket(), nullptr);
  }
  if (has_reported_stop_ && !has_ended_disk_operations_) [[unlikely]] {
    set_node_check_time(kNever);  // It becomes the next periodic check.
  }
  std::size_t count = 0;
  do {
    read_ring(events.size() - count - std::min(events.size() - count, buffer_.get_size()));
    buffer_.admit_transactions(buffer_.has_admissions() ? count_backlog() : 0);
    if (buffer_.get_size() + buffer_.get_deferred_count() != 0) {
      count += buffer_.take_events(events.subspan(count), client_->get_lease_state());
    }
  } while (count < events.size() && buffer_.get_deferred_count() != 0 && ring_.get_size() != 0);
  pending_.deliver_events(events.first(count));
  const MonotonicTime grant_deadline = pending_.expire_grants(buffer_);
  update_admission();
  has_buffered_events_.store(buffer_.get_size() != 0, std::memory_order_relaxed);
  has_pending_operations_.store(pending_.get_size() != 0, std::memory_order_relaxed);
  if (count != 0) {
    has_activity_.store(true, std::memory_order_relaxed);
  }
  if (buffer_.get_deferred_count() != 0 && lease_wait_deadline_ != grant_deadline) [[unlikely]] {
    lease_wait_deadline_ = grant_deadline;
    client_->get_session()->submit_operation(
        {.type = OperationType::await_lease,
         .port = port_,
         .argument = std::bit_cast<std::uint64_t>(client_->convert_to_node_time(grant_deadline))});
  }
  if (is_exported_) {
    if (pending_.get_size() == 0) {
      set_node_check_time(kNever);
    }
    update_exported_descriptor();
  }
  return count;
}

// The position of the engine is a contended cache line, so a queue with few requests omits it.
std::size_t EventQueue::count_backlog() const {
  const bool may_have_operations = pending_.get_size() >= EventBuffer::kBacklogThreshold / 2;
  return ring_.get_size() + ring_.header.overflow_count +
         (may_have_operations ? submissions_->estimate_unread_count() : 0);
}

void EventQueue::update_admission() {
  const NodePage& page = client_->get_page();
  if (!buffer_.admit_transactions(count_backlog()) || !page.is_admission_enabled) [[likely]] {
    overload_.end_backlog();
  } else if (!overload_.is_behind() || !buffer_.has_marked_backlog()) {
    overload_.begin_sample(posix::read_boot_clock());
    buffer_.mark_backlog(ring_.get_size() + ring_.header.overflow_count);
  }
  // The operations of the backlog may have no completion. This one ends at once.
  if (buffer_.has_admissions() && buffer_.get_size() == 0 &&
      !std::exchange(has_requested_wakeup_, true)) {
    client_->get_session()->submit_operation({.type = OperationType::await_lease, .port = port_});
  }
}

void EventQueue::check_node() {
  has_unanswered_cancel_ = false;
  client_->check_connection();
  read_ring(ring_.get_size());
  if (client_->is_stopped() || pending_.get_size() == 0) {
    return set_node_check_time(kNever);
  }
  const MonotonicTime next_time =
      std::min(pending_.abandon_requests(buffer_),
               client_->get_heartbeat_time() + client_->get_page().max_silence);
  // Each check visits every pending operation.
  set_node_check_time(std::max(next_time, posix::read_boot_clock() + kHeartbeatInterval));
}

void EventQueue::advance_node_check(const RequestLimit& limit) {
  const MonotonicTime time = limit.get_abandon_time(*client_, LockId::none);
  if (time >= node_check_time_.load()) [[likely]] {
    return;
  }
  set_node_check_time(time);
  if (!is_exported_) {
    has_new_check_time_ = true;
    wake_consumer();
  }
}

void EventQueue::set_node_check_time(MonotonicTime time) {
  if ((checks_connection_periodically_ || has_reported_stop_) && epoll_.is_open() &&
      !has_ended_disk_operations_) [[unlikely]] {
    const MonotonicTime now = posix::read_boot_clock();
    time = std::min(
        time, now - now.time_since_epoch() % kConnectionCheckInterval + kConnectionCheckInterval);
  }
  if (node_check_time_.load() == time) [[likely]] {
    return;
  }
  node_check_time_ = time;
  if (is_exported_) {
    const itimerspec setting{
        .it_value = posix::make_timespec(
            time == kNever ? Duration() : std::max(time.time_since_epoch(), Duration(1)))};
    ::timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
  }
}

void EventQueue::read_ring(std::size_t max_count) {
  while (max_count != 0 && !has_reported_stop_) {
    const std::size_t count = std::min(ring_.get_size(), max_count);
    buffer_.reserve_events(count);
    for (std::size_t index = 0; index < count; ++index) {
      if (const Completion completion = ring_.take_completion();
          completion.kind == CompletionKind::lease) [[unlikely]] {
        lease_wait_deadline_.reset();
        has_requested_wakeup_ = false;
      } else {
        pending_.translate_event(completion.event, buffer_);
        max_count -= completion.event.type == EventType::admitted ? 0 : 1;  // It waits apart.
      }
    }
    if (max_count == 0 || (ring_.header.overflow_count == 0 && ring_.get_size() == 0)) {
      return;
    }
    if (ring_.get_size() == 0 &&
        (kExpiredLimit.is_abandoned(*client_, LockId::none) ||
         !client_->get_session()->wait_for_engine(port_, &kExpiredLimit).is_ok())) {
      return;
    }
  }
}

bool EventQueue::has_input() const {
  return has_buffered_events_ || is_interrupted_ || has_new_check_time_ || has_unanswered_cancel_ ||
         (!has_reported_stop_ &&
          (ring_.get_size() != 0 || ring_.header.overflow_count != 0 || client_->is_stopped()));
}

bool EventQueue::wait_for_input(MonotonicTime deadline) {
  if (has_activity_.load(std::memory_order_relaxed)) {
    has_activity_.store(false, std::memory_order_relaxed);
    const MonotonicTime now = posix::read_boot_clock();
    spin_policy_.record_wait(wait_kind_, now - std::exchange(wait_start_time_, now));
    wait_kind_ = has_pending_operations_ && client_->get_spin_limit() == SpinLimit::none
                     ? WaitKind::event_loop_reply
                     : WaitKind::idle;
  }
  bool is_watched_readable = false;
  const MonotonicTime spin_deadline = wait_start_time_ + spin_policy_.get_spin_time(wait_kind_);
  if (client_->spin_until(std::min(deadline, spin_deadline), [&] {
        is_watched_readable = is_readable(watched_descriptor_);
        return is_watched_readable || has_input();
      })) {
    return is_watched_readable;
  }
  const Duration timeout =
      deadline == kNever ? Duration::max() : deadline - posix::read_boot_clock() - kTimerSlack;
  if (timeout <= Duration::zero()) {
    return is_readable(watched_descriptor_);
  }
  if (is_exported_ || watched_descriptor_ >= 0) {
    return sleep_on_descriptors(timeout);
  }
  WaitWord& word = ring_.header.wait_word;
  word.state = WaitState::futex;
  if (!has_input()) {
    client_->sleep_on_word(word, timeout);
  }
  word.state.store(WaitState::awake, std::memory_order_relaxed);
  return false;
}

bool EventQueue::sleep_on_descriptors(Duration timeout) {
  std::array<pollfd, 2> requests{{{epoll_.is_open() ? epoll_.get() : descriptor_.get(), POLLIN},
                                  {watched_descriptor_, POLLIN}}};
  ring_.header.wait_word.state = WaitState::descriptor;
  if (!has_input()) {
    const timespec interval = posix::make_timespec(timeout);
    ::ppoll(requests.data(), requests.size(), &interval, nullptr);
  }
  if (!is_exported_) {
    ring_.header.wait_word.state.store(WaitState::awake, std::memory_order_relaxed);
    if (requests[0].revents != 0 && !descriptor_.clear_readable()) {
      client_->check_connection();
    }
  }
  return requests[1].revents != 0;
}

void EventQueue::wake_consumer() {
  WaitWord& word = ring_.header.wait_word;
  const WaitState state = word.take_waiter();
  if (state == WaitState::futex) {
    WaitWord::wake(word.get_address());
  } else if (state == WaitState::descriptor) {
    descriptor_.set_readable();
  }
}

void EventQueue::interrupt() {
  is_interrupted_ = true;
  wake_consumer();
}

int EventQueue::export_descriptor() {
  if (const std::lock_guard lock(mutex_); !is_exported_.exchange(true)) {
    if (epoll_.is_open() && ++client_->get_socket_watcher_count() > kMaxSocketWatcherCount) {
      --client_->get_socket_watcher_count();
      checks_connection_periodically_ = true;
      epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, client_->get_socket(), nullptr);
    }
    set_node_check_time(node_check_time_.exchange(kNever));
    wake_consumer();
    update_exported_descriptor();
  }
  return epoll_.is_open() ? epoll_.get() : descriptor_.get();
}

void EventQueue::update_exported_descriptor() {
  if (!has_input()) {
    descriptor_.clear_readable();
  }
  ring_.header.wait_word.state = WaitState::descriptor;
  if (has_input()) {
    wake_consumer();
  }
}

}  // namespace interlock::detail
