#include "backends/stamper.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "arbiter/messages.hpp"
#include "base/retry_cause.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "posix/signals.hpp"
#include "protocol/codec.hpp"
#include "protocol/fencing_clock.hpp"

namespace interlock::backends {
namespace {

using arbiter::RecordPosition;
using arbiter::Stamp;
using arbiter::Stamps;
using shared_storage::Area;
using shared_storage::kStampSlotSize;

constexpr std::uint32_t kFirstStampProtocolVersion = 8;
constexpr Duration kWaitRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kErrorRetryDelay = std::chrono::milliseconds(100);
// A read of a local file may see a part of a concurrent write.
constexpr int kMaxReadCount = 3;

// Its message is short enough to need no allocation.
Status make_stopped_status() { return {StatusCode::fenced, "fenced"}; }

Status make_wait_status(std::string cause) { return {StatusCode::timeout, std::move(cause)}; }
bool is_wait(const Status& status) { return status.get_code() == StatusCode::timeout; }

// `stored` is from the storage of `self`.
Status verify_older_members(MemberId self, const std::vector<MemberId>& older_members,
                            const Stamps& stored) {
  const auto make_status = [](MemberId member) {
    return make_wait_status(
        fmt::format("waiting until node {} writes to this node's storage", get_node(member)));
  };
  bool has_join_stamp = older_members.empty();
  for (const MemberId member : older_members) {
    const Stamp stamp = arbiter::find_stamp(stored, get_node(member));
    if (stamp.writer != member) {
      return make_status(member);
    }
    has_join_stamp |= stamp.position.epoch >= get_incarnation_number(self);
  }
  return has_join_stamp ? Status() : make_status(older_members.front());
}

}  // namespace

Stamper::Stamper(const ClusterConfig& config, NodeId node, shared_storage::DataStore& store,
                 voter::QuorumArbiter& voters, std::function<void()> report_admission)
    : cluster_id_(config.cluster_id),
      node_(node),
      store_(store),
      voters_(voters),
      report_admission_(std::move(report_admission)),
      own_file_(config.find_node(node)->pid_file, cluster_id_),
      issuer_(make_member_id(node, 0)),
      device_(store.open_device(Area::stamps, issuer_)),
      thread_(posix::start_thread_without_signals([this] {
        pthread_setname_np(pthread_self(), "interlock-stamp");
        run_steps();
      })) {}

Stamper::~Stamper() { stop_thread(); }

void Stamper::stop_thread() {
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

void Stamper::request_comparison(Callback callback) {
  const std::lock_guard lock(mutex_);
  comparison_callback_ = std::move(callback);
  state_changed_.notify_one();
}

void Stamper::observe_record(MemberId self, std::uint64_t revision,
                             const MembershipRecord& record) {
  Membership membership{self, {record.epoch, revision}};
  for (const MemberEntry& member : record.members) {
    if (member.id < self && member.protocol_range.maximum >= kFirstStampProtocolVersion) {
      membership.older_members.push_back(member.id);
    }
  }
  for (const Departure& departure : record.departures) {
    if (departure.member < self) {
      membership.older_departures.push_back(departure.member);
    }
  }
  const MemberEntry* own_entry = record.find_member(node_);
  membership.is_member = own_entry != nullptr && own_entry->id == self;
  const std::lock_guard lock(mutex_);
  membership_ = std::move(membership);
  state_changed_.notify_one();
}

void Stamper::observe_fence(MemberId target) {
  const std::lock_guard lock(mutex_);
  arbiter::add_fence(fences_, target);
}

std::string Stamper::get_refusal() const {
  const std::lock_guard lock(mutex_);
  return refusal_;
}

std::string Stamper::describe_wait() const {
  const std::lock_guard lock(mutex_);
  if (is_admitted_ || (!membership_.is_member && !comparison_callback_)) {
    return {};
  }
  return wait_cause_.empty() ? "waiting for the storage" : wait_cause_;
}

Status Stamper::submit_flush(const void* owner, Callback callback) {
  constexpr std::size_t kMaxCount = shared_storage::DataDevice::kMaxOperationCount;
  const std::lock_guard lock(mutex_);
  if (flushes_.size() >= kMaxCount) {
    return {RetryCause::limit, fmt::format("{} disk operations are outstanding", kMaxCount)};
  }
  flushes_.push_back(
      {owner, ++last_flush_number_, std::chrono::steady_clock::now(), std::move(callback)});
  state_changed_.notify_one();
  return {};
}

template <typename Predicate>
void Stamper::complete_flushes(Predicate is_selected, const Status& status) {
  const std::lock_guard completion_lock(completion_mutex_);
  std::list<Flush> selected;
  {
    const std::lock_guard lock(mutex_);
    for (auto next = flushes_.begin(); next != flushes_.end();) {
      if (const auto flush = next++; is_selected(*flush)) {
        selected.splice(selected.end(), flushes_, flush);
      }
    }
  }
  for (const Flush& flush : selected) {
    flush.callback(status);
  }
}

void Stamper::abandon_flushes(const void* owner) {
  complete_flushes([owner](const Flush& flush) { return flush.owner == owner; },
                   make_stopped_status());
}

Duration Stamper::get_oldest_flush_age() const {
  const std::lock_guard lock(mutex_);
  return flushes_.empty() ? Duration::zero()
                          : std::chrono::steady_clock::now() - flushes_.front().start_time;
}

bool Stamper::has_work() const {
  return comparison_callback_ || !flushes_.empty() ||
         (membership_.is_member && membership_.position != confirmed_stamp_.position);
}

void Stamper::run_steps() {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || has_work(); });
    if (is_stopping_) {
      break;
    }
    const bool is_joining = static_cast<bool>(comparison_callback_);
    lock.unlock();
    const Status status = is_joining ? run_comparison() : run_stamp();
    lock.lock();
    wait_cause_ = status.get_message();
    if (!status.is_ok()) {
      state_changed_.wait_for(lock, is_wait(status) ? kWaitRetryDelay : kErrorRetryDelay,
                              [this] { return is_stopping_; });
    }
  }
  const RecordPosition position = membership_.position;
  lock.unlock();
  store_own_stamp(position, /*is_durable=*/true);
}

// Once is enough, since the engine refuses a record that is older than one that it has seen.
Status Stamper::run_comparison() {
  Status status = has_compared_ ? Status() : compare_before_join();
  has_compared_ = status.is_ok();
  std::unique_lock lock(mutex_);
  const Callback callback = std::exchange(comparison_callback_, nullptr);
  lock.unlock();
  callback(status);
  return status;
}

Status Stamper::run_stamp() {
  std::unique_lock lock(mutex_);
  const Membership membership = membership_;
  const std::uint64_t last_number = last_flush_number_;
  const bool may_write = membership.is_member && refusal_.empty();
  lock.unlock();
  Status status = may_write ? verify_before_stamp(membership) : make_stopped_status();
  if (status.is_ok()) {
    status = write_stamp(membership);
  }
  if (!is_wait(status)) {
    complete_flushes([last_number](const Flush& flush) { return flush.number <= last_number; },
                     status);
  }
  if (status.is_ok()) {
    store_own_stamp(membership.position, /*is_durable=*/false);
    if (!is_admitted_.exchange(true)) {
      report_admission_();
    }
  }
  return status;
}

// Each side is read after the other's claim on it, so a concurrent stamp causes no refusal.
Status Stamper::compare_before_join() {
  Result<Stamps> stored = verify_storage({});
  INTERLOCK_RETURN_IF_ERROR(stored.get_status());
  const Result<RecordPosition> position = read_record_position();
  INTERLOCK_RETURN_IF_ERROR(position.get_status());
  const Stamp own_stamp = arbiter::find_stamp(own_file_.load_stamps(), node_);
  const RecordPosition stored_position = arbiter::find_highest_position(*stored);
  if (const RecordPosition seen = std::max(stored_position, own_stamp.position); seen > *position) {
    return refuse(fmt::format(
        "the voters' membership record has epoch {} and revision {}, but {} has epoch {} and "
        "revision {}, so the voters were reverted. Reset them, with `--highest-token {}` or more",
        position->epoch, position->revision,
        seen == stored_position ? "the storage" : escape_bytes(own_file_.get_path().native()),
        seen.epoch, seen.revision, FencingToken{seen.epoch + 1} << FencingClock::kCounterBitCount));
  }
  // This finds voters that were reverted with the storage. A later record may be that of a reset.
  return own_stamp.position == *position ? read_stamps(node_, 1, {own_stamp}).get_status()
                                         : Status();
}

Result<RecordPosition> Stamper::read_record_position() try {
  const Result<ControlReply> reply = run_request([this](auto callback) {
    voters_.submit_request({.operation = ControlOperation::read_record, .issuer = issuer_},
                           std::move(callback));
  });
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  return RecordPosition{reply->revision == 0 ? 0 : decode_record(reply->bytes).epoch,
                        reply->revision};
} catch (const ProtocolError& error) {
  return refuse(error.what());
}

Status Stamper::verify_before_stamp(const Membership& membership) {
  if (!is_admitted_) {
    return verify_admission(membership);
  }
  // Another member may have departed because it has found the storage reverted.
  return membership.position != confirmed_stamp_.position
             ? verify_storage({}).get_status()
             : read_stamps(node_, 1, {confirmed_stamp_}).get_status();
}

Status Stamper::verify_admission(const Membership& membership) {
  if (std::exchange(issuer_, membership.self) != membership.self) {
    device_ = store_.open_device(Area::stamps, issuer_);
  }
  std::unique_lock lock(mutex_);
  std::vector<MemberId> fences = fences_;
  lock.unlock();
  for (const MemberId departure : membership.older_departures) {
    if (!arbiter::is_fenced(fences, departure)) {
      return make_wait_status(fmt::format("waiting for the fence of node {}", get_node(departure)));
    }
  }
  // The voters that answer then confirm no further stamp of a departed member.
  const Result<Stamps> stored = verify_storage(std::move(fences));
  INTERLOCK_RETURN_IF_ERROR(stored.get_status());
  return verify_older_members(membership.self, membership.older_members, *stored);
}

Status Stamper::write_stamp(const Membership& membership) {
  const Stamp stamp{membership.self, ++written_count_, membership.position};
  buffer_ = voter::encode_stamp(stamp, cluster_id_);
  buffer_.resize(kStampSlotSize);
  INTERLOCK_RETURN_IF_ERROR(run_transfer([this](Callback callback) {
    return device_->write(node_ * kStampSlotSize, std::as_bytes(std::span(buffer_)),
                          /*is_durable=*/true, std::move(callback));
  }));
  INTERLOCK_RETURN_IF_ERROR(exchange_stamps({stamp}, {}).get_status());
  confirmed_stamp_ = stamp;
  return {};
}

// Returns the stamps of the storage.
Result<Stamps> Stamper::verify_storage(std::vector<MemberId> fences) {
  Result<Stamps> required = exchange_stamps({}, std::move(fences));
  INTERLOCK_RETURN_IF_ERROR(required.get_status());
  arbiter::merge_stamps(*required, {confirmed_stamp_});
  return read_stamps(0, kMaxNodeCount, *required);
}

Result<Stamps> Stamper::read_stamps(NodeId first_node, std::size_t node_count,
                                    const Stamps& required) {
  buffer_.resize(node_count * kStampSlotSize);
  for (int read_count = 1;; ++read_count) {
    INTERLOCK_RETURN_IF_ERROR(run_transfer([&](Callback callback) {
      return device_->read(first_node * kStampSlotSize, std::as_writable_bytes(std::span(buffer_)),
                           std::move(callback));
    }));
    Stamps stored = voter::decode_stamp_table(buffer_, kStampSlotSize, cluster_id_);
    const std::optional<Stamp> missing = arbiter::find_missing_stamp(required, stored);
    if (!missing) {
      return stored;
    }
    if (read_count == kMaxReadCount) {
      return refuse(fmt::format(
          "the storage is an older copy or a clone: it lacks stamp {} of node {}, incarnation {}. "
          "Attach the cluster's current storage. To continue with this one, reset the voters",
          missing->count, get_node(missing->writer), get_incarnation_number(missing->writer)));
    }
  }
}

Result<Stamps> Stamper::exchange_stamps(Stamps stamps, std::vector<MemberId> fences) {
  const Result<ControlReply> reply = run_request([&](auto callback) {
    voters_.exchange_stamps(issuer_, {std::move(stamps), std::move(fences)}, std::move(callback));
  });
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  return decode<Stamps>(reply->bytes);
}

Status Stamper::refuse(std::string cause) {
  const std::lock_guard lock(mutex_);
  refusal_ = std::move(cause);
  return {StatusCode::io_error, refusal_};
}

// The file is only a third witness, so the node runs without it.
void Stamper::store_own_stamp(RecordPosition position, bool is_durable) {
  if (confirmed_stamp_.writer != MemberId::none) {
    static_cast<void>(own_file_.store_stamps(
        {{confirmed_stamp_.writer, confirmed_stamp_.count, position}}, is_durable));
  }
}

template <typename Value>
std::optional<Value> Stamper::wait_for_result(std::optional<Value>& result) {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [&] { return is_stopping_ || result; });
  return is_stopping_ ? std::nullopt : std::exchange(result, std::nullopt);
}

template <typename Value>
std::function<void(Value)> Stamper::make_result_callback(std::optional<Value>& result) {
  return [this, &result](Value value) {
    {
      const std::lock_guard lock(mutex_);
      result = std::move(value);
    }
    state_changed_.notify_one();
  };
}

Status Stamper::run_transfer(const std::function<Status(Callback)>& start) {
  INTERLOCK_RETURN_IF_ERROR(start(make_result_callback(transfer_status_)));
  return wait_for_result(transfer_status_).value_or(make_stopped_status());
}

Result<ControlReply> Stamper::run_request(
    const std::function<void(shared_storage::Arbiter::ReplyCallback)>& start) {
  start(make_result_callback(reply_));
  std::optional<ControlReply> reply = wait_for_result(reply_);
  if (!reply || reply->outcome == ControlOutcome::fenced) {
    return make_stopped_status();
  }
  if (reply->outcome != ControlOutcome::ok) {
    return make_wait_status(std::move(reply->bytes));
  }
  return *std::move(reply);
}

}  // namespace interlock::backends
