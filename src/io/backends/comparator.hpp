// Runs a node's comparisons of the voters with the storage.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "shared_storage/data_store.hpp"
#include "voter/quorum_arbiter.hpp"
#include "voter/stamp_table.hpp"

namespace interlock::backends {

// Leases wait for a comparison, so it has a thread and a device of its own, and only reads. A
// stalled flush thus cannot delay it. Thread-safe.
class Comparator {
 public:
  using Callback = std::function<void(Status)>;

  // `store` and `voters` outlive stop_thread(), and `voters` runs no callback after the destructor.
  // `report_failure` gets each error before the callback does. Throws std::system_error.
  Comparator(const ClusterConfig& config, NodeId node, shared_storage::DataStore& store,
             voter::QuorumArbiter& voters, Callback report_failure);
  ~Comparator() { stop_thread(); }
  void stop_thread();

  // Runs `callback` once both sides have been compared, or an attempt has failed. It replaces a
  // callback that still waits.
  void request_comparison(Callback callback);
  // Requests one attempt of the member `self`, for which nothing waits.
  void schedule_comparison(MemberId self);
  // Whether one has passed since the node's start, and since the latest restart of two voters.
  bool has_compared() const { return compared_restart_count_ == voters_.get_restart_count(); }
  // Returns what the callback of request_comparison() waits for, or "".
  std::string describe_wait() const;

 private:
  void run_comparisons();
  Status compare_sides();
  Result<std::string> read_stamp_area();
  Result<ControlReply> exchange_stamps(MemberId issuer);
  // Returns an error unless the outcome is ok, or `fenced` for another issuer than this node.
  Result<ControlReply> wait_for_reply(MemberId issuer);
  template <typename Value>
  std::function<void(Value)> make_result_callback(std::optional<Value>& result);
  template <typename Value>
  std::optional<Value> wait_for_result(std::optional<Value>& result);

  const std::string cluster_id_;
  const voter::StampFile own_file_;
  shared_storage::DataStore& store_;
  voter::QuorumArbiter& voters_;
  const Callback report_failure_;

  // Only the thread uses these.
  MemberId issuer_;
  std::string buffer_;  // Of the transfer on device_.
  std::unique_ptr<shared_storage::DataDevice> device_;

  mutable std::mutex mutex_;
  std::condition_variable state_changed_;
  Callback callback_;
  std::optional<MemberId> scheduled_member_;
  std::optional<Status> transfer_status_;
  std::optional<ControlReply> reply_;
  std::string wait_cause_;
  bool is_stopping_ = false;
  std::atomic<std::uint64_t> compared_restart_count_ = UINT64_MAX;
  std::thread thread_;
};

}  // namespace interlock::backends
