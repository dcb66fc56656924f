#include "backends/stamper.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "arbiter/messages.hpp"
#include "backends/freshness.hpp"
#include "backends/storage_settings.hpp"
#include "base/retry_cause.hpp"
#include "base/status_macros.hpp"
#include "posix/signals.hpp"
#include "protocol/codec.hpp"

namespace interlock::backends {
namespace {

using arbiter::Stamp;
using arbiter::Stamps;
using shared_storage::Area;
using shared_storage::kStampSlotSize;

constexpr std::uint32_t kFirstStampProtocolVersion = 8;
constexpr Duration kWaitRetryDelay = std::chrono::milliseconds(10);
constexpr Duration kErrorRetryDelay = std::chrono::milliseconds(100);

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
      comparator_(config, node, store, voters, std::bind_front(&Stamper::record_refusal, this)),
      thread_(posix::start_thread_without_signals([this] {
        pthread_setname_np(pthread_self(), "interlock-stamp");
        run_steps();
      })) {}

Stamper::~Stamper() { stop_thread(); }

void Stamper::stop_thread() {
  comparator_.stop_thread();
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
  membership.settings_slot =
      std::make_shared<const std::string>(encode_settings_slot(revision, record, cluster_id_));
  const std::lock_guard lock(mutex_);
  membership_ = std::move(membership);
  state_changed_.notify_one();
}

void Stamper::observe_fence(MemberId target) {
  const std::lock_guard lock(mutex_);
  arbiter::add_fence(fences_, target);
}

std::optional<ControlReply> Stamper::get_refusal() const {
  const std::lock_guard lock(mutex_);
  return refusal_;
}

std::string Stamper::describe_wait() const {
  const std::lock_guard lock(mutex_);
  if (is_admitted_ || !membership_.is_member) {
    return comparator_.describe_wait();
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
  return !flushes_.empty() ||
         (membership_.is_member && membership_.position != confirmed_stamp_.position);
}

void Stamper::run_steps() {
  std::unique_lock lock(mutex_);
  while (true) {
    state_changed_.wait(lock, [this] { return is_stopping_ || has_work(); });
    if (is_stopping_) {
      break;
    }
    lock.unlock();
    const Status status = run_stamp();
    lock.lock();
    wait_cause_ = status.get_message();
    if (!status.is_ok()) {
      state_changed_.wait_for(lock, is_wait(status) ? kWaitRetryDelay : kErrorRetryDelay,
                              [this] { return is_stopping_; });
    }
  }
  lock.unlock();
  store_own_stamp(/*is_durable=*/true);
}

Status Stamper::run_stamp() {
  std::unique_lock lock(mutex_);
  const Membership membership = membership_;
  const std::uint64_t last_number = last_flush_number_;
  const bool may_write = membership.is_member && !refusal_;
  lock.unlock();
  Status status = may_write ? verify_before_stamp(membership) : make_stopped_status();
  if (status.is_ok()) {
    status = write_stamp(membership);
  }
  if (may_write) {
    record_refusal(status);
  }
  if (status.get_code() == kStaleCode) {
    status = {StatusCode::io_error, status.get_message()};
  }
  if (!is_wait(status)) {
    complete_flushes([last_number](const Flush& flush) { return flush.number <= last_number; },
                     status);
  }
  if (status.is_ok()) {
    store_own_stamp(/*is_durable=*/false);
    if (!is_admitted_.exchange(true)) {
      report_admission_();
    }
  }
  return status;
}

Status Stamper::verify_before_stamp(const Membership& membership) {
  if (!is_admitted_) {
    return verify_admission(membership);
  }
  // Another member may have departed because it has found the storage reverted.
  return membership.position != confirmed_stamp_.position ? verify_storage({}).get_status()
                                                          : verify_slots({confirmed_stamp_});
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
  buffer_ = *membership.settings_slot;
  buffer_.replace(0, voter::kStampSize, voter::encode_stamp(stamp, cluster_id_));
  INTERLOCK_RETURN_IF_ERROR(run_transfer([this](Callback callback) {
    return device_->write(node_ * kStampSlotSize, std::as_bytes(std::span(buffer_)),
                          /*is_durable=*/true, std::move(callback));
  }));
  INTERLOCK_RETURN_IF_ERROR(publish_stamp(stamp));
  confirmed_stamp_ = stamp;
  return {};
}

// Gives `stamp` to the voters, and requires their other stamps on the storage. The first read runs
// while the voters store it, and suffices unless another node has stamped meanwhile.
Status Stamper::publish_stamp(const Stamp& stamp) {
  voters_.exchange_stamps(issuer_, {{stamp}}, make_result_callback(reply_));
  const Result<std::string> slots = read_slots_of(other_stamps_);
  const Result<ControlReply> reply = wait_for_reply();
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  INTERLOCK_RETURN_IF_ERROR(slots.get_status());
  other_stamps_ = decode<Stamps>(reply->bytes);
  std::erase_if(other_stamps_,
                [this](const Stamp& other) { return get_node(other.writer) == node_; });
  return arbiter::find_missing_stamp(other_stamps_,
                                     voter::decode_stamp_table(*slots, kStampSlotSize, cluster_id_))
             ? verify_slots(other_stamps_)
             : Status();
}

// Returns the stamps of the storage.
Result<Stamps> Stamper::verify_storage(std::vector<MemberId> fences) {
  Result<Stamps> required = read_voter_stamps(std::move(fences));
  INTERLOCK_RETURN_IF_ERROR(required.get_status());
  arbiter::merge_stamps(*required, {confirmed_stamp_});
  const Result<std::string> area =
      read_required_stamps([this] { return read_slots(0, kMaxNodeCount); }, *required, cluster_id_);
  INTERLOCK_RETURN_IF_ERROR(area.get_status());
  return voter::decode_stamp_table(*area, kStampSlotSize, cluster_id_);
}

Status Stamper::verify_slots(const Stamps& required) {
  return read_required_stamps([&] { return read_slots_of(required); }, required, cluster_id_)
      .get_status();
}

Result<std::string> Stamper::read_slots_of(const Stamps& stamps) {
  if (stamps.empty()) {
    return std::string();
  }
  const auto [first, last] =
      std::ranges::minmax(stamps, {}, [](const Stamp& stamp) { return get_node(stamp.writer); });
  return read_slots(get_node(first.writer), get_node(last.writer) - get_node(first.writer) + 1);
}

Result<std::string> Stamper::read_slots(NodeId first_node, std::size_t node_count) {
  buffer_.resize(node_count * kStampSlotSize);
  INTERLOCK_RETURN_IF_ERROR(run_transfer([&](Callback callback) {
    return device_->read(first_node * kStampSlotSize, std::as_writable_bytes(std::span(buffer_)),
                         std::move(callback));
  }));
  return buffer_;
}

Result<Stamps> Stamper::read_voter_stamps(std::vector<MemberId> fences) {
  voters_.exchange_stamps(issuer_, {.fences = std::move(fences)}, make_result_callback(reply_));
  const Result<ControlReply> reply = wait_for_reply();
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  return decode<Stamps>(reply->bytes);
}

// Reverted voters may have forgotten a fence that the storage has.
void Stamper::record_refusal(const Status& status) {
  const std::lock_guard lock(mutex_);
  if (refusal_) {
    return;
  }
  if (status.get_code() == kStaleCode) {
    refusal_ = {.outcome = ControlOutcome::wrong_disk, .bytes = status.get_message()};
  } else if (status.get_code() == StatusCode::fenced && membership_.self != MemberId::none) {
    refusal_ = {.outcome = ControlOutcome::fenced};
  }
}

// The file is only a third witness, so the node runs without it.
void Stamper::store_own_stamp(bool is_durable) {
  std::unique_lock lock(mutex_);
  own_file_position_ = membership_.position;
  lock.unlock();
  if (confirmed_stamp_.writer != MemberId::none) {
    static_cast<void>(own_file_.store_stamps(
        {{confirmed_stamp_.writer, confirmed_stamp_.count, own_file_position_}}, is_durable));
  }
}

// Grants go on while the storage is stalled, so the node's file must get their epochs meanwhile.
template <typename Value>
std::optional<Value> Stamper::wait_for_result(std::optional<Value>& result) {
  std::unique_lock lock(mutex_);
  while (!is_stopping_ && !result) {
    if (membership_.position == own_file_position_) {
      state_changed_.wait(lock);
    } else {
      lock.unlock();
      store_own_stamp(/*is_durable=*/false);
      lock.lock();
    }
  }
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
  is_transferring_ = true;
  Status status = start([this, finish = make_result_callback(transfer_status_)](Status result) {
    is_transferring_ = false;
    finish(std::move(result));
  });
  if (!status.is_ok()) {
    is_transferring_ = false;
    return status;
  }
  return wait_for_result(transfer_status_).value_or(make_stopped_status());
}

Result<ControlReply> Stamper::wait_for_reply() {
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
