#include "backends/comparator.hpp"

#include "backends/freshness.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "posix/signals.hpp"
#include "protocol/codec.hpp"

namespace interlock::backends {
namespace {

constexpr Duration kComparisonRetryDelay = std::chrono::milliseconds(10);

}  // namespace

Comparator::Comparator(const ClusterConfig& config, NodeId node, shared_storage::DataStore& store,
                       voter::QuorumArbiter& voters, Callback report_failure)
    : cluster_id_(config.cluster_id),
      own_file_(config.find_node(node)->pid_file, cluster_id_),
      store_(store),
      voters_(voters),
      report_failure_(std::move(report_failure)),
      issuer_(make_member_id(node, 0)),
      device_(store.open_device(shared_storage::Area::stamps, issuer_)),
      thread_(posix::start_thread_without_signals([this] {
        pthread_setname_np(pthread_self(), "interlock-check");
        run_comparisons();
      })) {}

void Comparator::stop_thread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_changed_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
  device_.reset();
}

void Comparator::request_comparison(Callback callback) {
  const std::lock_guard lock(mutex_);
  callback_ = std::move(callback);
  state_changed_.notify_one();
}

void Comparator::schedule_comparison(MemberId self) {
  const std::lock_guard lock(mutex_);
  scheduled_member_ = self;
  state_changed_.notify_one();
}

std::string Comparator::describe_wait() const {
  const std::lock_guard lock(mutex_);
  if (!callback_) {
    return {};
  }
  return wait_cause_.empty() ? "waiting for the storage" : wait_cause_;
}

void Comparator::run_comparisons() {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || callback_ || scheduled_member_; });
    if (is_stopping_) {
      return;
    }
    const std::optional<MemberId> member = std::exchange(scheduled_member_, std::nullopt);
    lock.unlock();
    // A member's device also shows its fence on the storage.
    if (member && std::exchange(issuer_, *member) != *member) {
      device_ = store_.open_device(shared_storage::Area::stamps, issuer_);
    }
    const Status status = member || !has_compared() ? compare_sides() : Status();
    if (!status.is_ok()) {
      report_failure_(status);
    }
    lock.lock();
    wait_cause_ = status.get_message();
    if (const Callback callback = std::exchange(callback_, nullptr)) {
      lock.unlock();
      callback(status);
      lock.lock();
    }
    if (!status.is_ok()) {
      state_changed_.wait_for(lock, kComparisonRetryDelay, [this] { return is_stopping_; });
    }
  }
}

Status Comparator::compare_sides() {
  const std::uint64_t restart_count = voters_.get_restart_count();
  const arbiter::Stamp own_stamp = arbiter::find_stamp(own_file_.load_stamps(), get_node(issuer_));
  const auto read_area = std::bind_front(&Comparator::read_stamp_area, this);
  const Result<arbiter::RecordPosition> position = verify_freshness(
      {.read_voter_stamps = [this]() -> Result<arbiter::Stamps> {
         const Result<ControlReply> reply = exchange_stamps(issuer_);
         INTERLOCK_RETURN_IF_ERROR(reply.get_status());
         return decode<arbiter::Stamps>(reply->bytes);
       },
       .read_stamp_area = read_area,
       .read_record =
           [this] {
             voters_.submit_request({.operation = ControlOperation::read_record, .issuer = issuer_},
                                    make_result_callback(reply_));
             return wait_for_reply(issuer_);
           },
       .is_fenced_by_voters = [this](MemberId member) -> Result<bool> {
         const Result<ControlReply> reply = exchange_stamps(member);
         INTERLOCK_RETURN_IF_ERROR(reply.get_status());
         return reply->outcome == ControlOutcome::fenced;
       }},
      cluster_id_);
  INTERLOCK_RETURN_IF_ERROR(position.get_status());
  if (own_stamp.position > *position) {
    return make_reversion_error(*position, escape_bytes(own_file_.get_path().native()),
                                own_stamp.position);
  }
  // This finds voters that were reverted with the storage. A later record may be that of a reset.
  if (own_stamp.position == *position && own_stamp.writer != MemberId::none) {
    INTERLOCK_RETURN_IF_ERROR(
        read_required_stamps(read_area, {own_stamp}, cluster_id_).get_status());
  }
  compared_restart_count_ = restart_count;
  return {};
}

Result<std::string> Comparator::read_stamp_area() {
  buffer_.resize(shared_storage::kStampAreaSize);
  INTERLOCK_RETURN_IF_ERROR(device_->read(0, std::as_writable_bytes(std::span(buffer_)),
                                          make_result_callback(transfer_status_)));
  INTERLOCK_RETURN_IF_ERROR(
      wait_for_result(transfer_status_).value_or(Status(StatusCode::fenced, "fenced")));
  return buffer_;
}

Result<ControlReply> Comparator::exchange_stamps(MemberId issuer) {
  voters_.exchange_stamps(issuer, {}, make_result_callback(reply_));
  return wait_for_reply(issuer);
}

Result<ControlReply> Comparator::wait_for_reply(MemberId issuer) {
  std::optional<ControlReply> reply = wait_for_result(reply_);
  if (!reply || (reply->outcome == ControlOutcome::fenced && issuer == issuer_)) {
    return Status(StatusCode::fenced, "fenced");
  }
  if (reply->outcome == ControlOutcome::unavailable) {
    return Status(StatusCode::timeout, std::move(reply->bytes));
  }
  return *std::move(reply);
}

template <typename Value>
std::function<void(Value)> Comparator::make_result_callback(std::optional<Value>& result) {
  return [this, &result](Value value) {
    const std::lock_guard lock(mutex_);
    result = std::move(value);
    state_changed_.notify_one();
  };
}

template <typename Value>
std::optional<Value> Comparator::wait_for_result(std::optional<Value>& result) {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [&] { return is_stopping_ || result; });
  return is_stopping_ ? std::nullopt : std::exchange(result, std::nullopt);
}

}  // namespace interlock::backends
