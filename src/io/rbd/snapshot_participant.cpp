#include "rbd/snapshot_participant.hpp"

#include "posix/signals.hpp"
#include "protocol/codec.hpp"

namespace interlock::rbd {
namespace {

constexpr Duration kSnapshotPollInterval = std::chrono::milliseconds(2);
constexpr Duration kWatchRetryDelay = std::chrono::milliseconds(500);

std::optional<SnapshotRequest> parse_request(std::string_view bytes) try {
  return decode<SnapshotRequest>(bytes);
} catch (const ProtocolError&) {
  return std::nullopt;
}

}  // namespace

SnapshotParticipant::SnapshotParticipant(const CephConnection& connection, const RbdImage& image,
                                         IoQueue& queue, std::string object_name, MemberId member)
    : connection_(connection),
      image_(image),
      queue_(queue),
      object_name_(std::move(object_name)),
      receipt_{member},
      thread_(posix::start_thread_without_signals([this] {
        pthread_setname_np(pthread_self(), "interlock-snap");
        run_thread();
      })) {}

SnapshotParticipant::~SnapshotParticipant() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  thread_.join();
  if (watch_handle_) {
    rados_unwatch2(connection_.get_pool(), *watch_handle_);
  }
  rados_watch_flush(connection_.get_cluster());
}

// A hold waits for no call of Ceph but the refresh of the image, which every write waits for too.
void SnapshotParticipant::run_thread() {
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const std::deque<Notification> notifications = std::exchange(notifications_, {});
    const bool needs_watch = !hold_deadline_ && std::exchange(needs_watch_, false);
    lock.unlock();
    if (needs_watch) {
      replace_watch();
    }
    for (const Notification& notification : notifications) {
      handle_notification(notification);
    }
    check_hold(/*is_last_check=*/false);
    lock.lock();
    const auto has_input = [this] { return is_stopping_ || !notifications_.empty(); };
    if (hold_deadline_) {
      state_changed_.wait_for(lock, kSnapshotPollInterval, has_input);
    } else if (!watch_handle_) {
      state_changed_.wait_for(lock, kWatchRetryDelay, has_input);
      needs_watch_ = true;
    } else {
      state_changed_.wait(lock, [&] { return has_input() || needs_watch_; });
    }
  }
}

void SnapshotParticipant::replace_watch() {
  if (watch_handle_) {
    rados_unwatch2(connection_.get_pool(), *watch_handle_);
  }
  const auto add_notification = [](void* context, std::uint64_t id, std::uint64_t watch_handle,
                                   std::uint64_t /*notifier_id*/, void* data, std::size_t size) {
    auto& self = *static_cast<SnapshotParticipant*>(context);
    const std::lock_guard lock(self.mutex_);
    self.notifications_.push_back({id, watch_handle, {static_cast<const char*>(data), size}});
    self.state_changed_.notify_one();
  };
  const auto request_watch = [](void* context, std::uint64_t /*watch_handle*/, int /*error*/) {
    auto& self = *static_cast<SnapshotParticipant*>(context);
    const std::lock_guard lock(self.mutex_);
    self.needs_watch_ = true;
    self.state_changed_.notify_one();
  };
  std::uint64_t handle = 0;
  const int result = rados_watch2(connection_.get_pool(), object_name_.c_str(), &handle,
                                  add_notification, request_watch, this);
  watch_handle_ = result == 0 ? std::optional(handle) : std::nullopt;
}

void SnapshotParticipant::handle_notification(const Notification& notification) {
  const std::optional<SnapshotRequest> request = parse_request(notification.bytes);
  bool is_accepted = false;
  if (request && request->snapshot_name != snapshot_name_) {
    is_accepted = request->operation == SnapshotOperation::hold && !hold_deadline_ &&
                  start_hold(request->snapshot_name);
  } else if (request && request->operation == SnapshotOperation::hold) {
    is_accepted = hold_deadline_.has_value();
  } else if (request && request->operation == SnapshotOperation::confirm) {
    check_hold(/*is_last_check=*/true);
    is_accepted = is_confirmed_;
  }
  const std::string reply = is_accepted ? encode(receipt_) : "";
  rados_notify_ack(connection_.get_pool(), object_name_.c_str(), notification.id,
                   notification.watch_handle, reply.data(), static_cast<int>(reply.size()));
}

bool SnapshotParticipant::start_hold(const std::string& snapshot_name) {
  // The command has fenced the departed incarnations. So each OSD refuses their writes before it
  // serves one that the snapshot excludes.
  if (rados_wait_for_latest_osdmap(connection_.get_cluster()) != 0) {
    return false;
  }
  snapshot_name_ = snapshot_name;
  ++receipt_.hold_number;
  is_confirmed_ = false;
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kMaxHoldTime;
  if (queue_.try_hold_writes(deadline)) {
    hold_deadline_ = deadline;
  }
  return hold_deadline_.has_value();
}

void SnapshotParticipant::check_hold(bool is_last_check) {
  if (!hold_deadline_) {
    return;
  }
  is_confirmed_ = image_.has_snapshot(snapshot_name_);
  if (is_confirmed_ || is_last_check || std::chrono::steady_clock::now() >= *hold_deadline_) {
    hold_deadline_.reset();
    queue_.release_writes();
  }
}

}  // namespace interlock::rbd
