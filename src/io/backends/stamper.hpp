// Writes a node's stamps, and compares those of the storage with those of the voters.
#pragma once

#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "backends/comparator.hpp"
#include "config/cluster_config.hpp"
#include "membership/membership_record.hpp"
#include "shared_storage/data_store.hpp"
#include "voter/quorum_arbiter.hpp"
#include "voter/stamp_table.hpp"

namespace interlock::backends {

// A stamp is durable on the storage before the voters get it, and names a committed record. So a
// side that lacks what the other has is a copy, and the node refuses it.
//
// Invariants:
//   1. A flush is confirmed only after a later stamp is durable on the storage and on the voters,
//      and the storage has each stamp that the voters then had.
//   2. A member stamps each new record, and overwrites no stamp that it has not just verified.
//   3. A node changes nothing on the voters, and renews no lease, before it has run
//      verify_freshness() since its start and since the latest restart of two voters.
//   4. An incarnation is admitted to the storage once each older one is fenced or has a stamp
//      there, and one of the latter, if any, has stamped its join. So all use one copy.
//
// Thread-safe. One thread writes the stamps, and completes the flushes.
class Stamper {
 public:
  using Callback = std::function<void(Status)>;

  // `store` and `voters` outlive stop_thread(), and `voters` runs no callback after the destructor.
  // Throws std::system_error.
  Stamper(const ClusterConfig& config, NodeId node, shared_storage::DataStore& store,
          voter::QuorumArbiter& voters, std::function<void()> report_admission);
  ~Stamper();
  void stop_thread();

  Comparator& get_comparator() { return comparator_; }
  // `self` is MemberId::none before the join.
  void observe_record(MemberId self, std::uint64_t revision, const MembershipRecord& record);
  void observe_fence(MemberId target);

  bool is_admitted() const { return is_admitted_; }
  // Returns the reply that every control request must get, once the node has to stop.
  std::optional<ControlReply> get_refusal() const;
  std::uint8_t get_unreachable_voters() const { return voters_.get_unreachable_voters(); }
  // Returns what the admission waits for, or "".
  std::string describe_wait() const;

  // Requires the admission. Makes each completed write of both areas durable, and stamps that.
  // Returns retryable beyond DataDevice::kMaxOperationCount, and `callback` then does not run.
  Status submit_flush(const void* owner, Callback callback);
  // Completes the flushes of `owner` with `fenced`, on the calling thread. Allocates nothing.
  void abandon_flushes(const void* owner);
  Duration get_oldest_flush_age() const;
  // Whether a stamp waits for the storage, and not for the voters or the node's own file.
  bool is_transferring() const { return is_transferring_; }

 private:
  struct Flush {
    const void* owner;
    std::uint64_t number;
    MonotonicTime start_time;
    Callback callback;
  };
  // What the thread needs of the newest record.
  struct Membership {
    MemberId self = MemberId::none;
    arbiter::RecordPosition position;
    std::vector<MemberId> older_members;  // Without those of 0.4.0, which write no stamps.
    std::vector<MemberId> older_departures;
    bool is_member = false;
    std::shared_ptr<const std::string> settings_slot;
  };

  void run_steps();
  bool has_work() const;
  // Each of these returns `timeout` if it only has to be repeated.
  Status run_stamp();
  Status verify_before_stamp(const Membership& membership);
  Status verify_admission(const Membership& membership);
  Status write_stamp(const Membership& membership);
  Result<arbiter::Stamps> verify_storage(std::vector<MemberId> fences);
  Status publish_stamp(const arbiter::Stamp& stamp);
  Status verify_slots(const arbiter::Stamps& required);
  // Reads the range of slots that includes those of `stamps`.
  Result<std::string> read_slots_of(const arbiter::Stamps& stamps);
  Result<std::string> read_slots(NodeId first_node, std::size_t node_count);
  Result<arbiter::Stamps> read_voter_stamps(std::vector<MemberId> fences);

  void record_refusal(const Status& status);
  template <typename Predicate>
  void complete_flushes(Predicate is_selected, const Status& status);
  void store_own_stamp(bool is_durable);

  // Each calls `start` with a callback, and waits for that or for stop_thread().
  Status run_transfer(const std::function<Status(Callback)>& start);
  Result<ControlReply> wait_for_reply();
  template <typename Value>
  std::function<void(Value)> make_result_callback(std::optional<Value>& result);
  template <typename Value>
  std::optional<Value> wait_for_result(std::optional<Value>& result);

  const std::string cluster_id_;
  const NodeId node_;
  shared_storage::DataStore& store_;
  voter::QuorumArbiter& voters_;
  const std::function<void()> report_admission_;

  // Only the thread uses these.
  voter::StampFile own_file_;
  MemberId issuer_;
  std::string buffer_;  // Of the transfer on device_.
  std::unique_ptr<shared_storage::DataDevice> device_;
  std::uint64_t written_count_ = 0;
  arbiter::Stamp confirmed_stamp_;  // The newest that both sides have.
  arbiter::Stamps other_stamps_;    // The other nodes' newest that the voters have returned.
  arbiter::RecordPosition own_file_position_;

  std::recursive_mutex completion_mutex_;  // Held during a flush's callback. It precedes mutex_.
  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  Membership membership_;
  std::vector<MemberId> fences_;  // Those that this node has completed.
  std::list<Flush> flushes_;
  std::uint64_t last_flush_number_ = 0;
  std::optional<Status> transfer_status_;
  std::optional<ControlReply> reply_;
  std::optional<ControlReply> refusal_;
  std::string wait_cause_;
  bool is_stopping_ = false;
  std::atomic<bool> is_admitted_ = false;
  std::atomic<bool> is_transferring_ = false;
  Comparator comparator_;
  std::thread thread_;
};

}  // namespace interlock::backends
