// A node's back end in a cluster with voters.
#pragma once

#include "backends/stamper.hpp"
#include "backends/storage_monitor.hpp"
#include "shared_storage/storage_backend.hpp"

namespace interlock::backends {

// Passes each change of the voters, the fences and the flushes through a Stamper. After a refusal,
// every control request gets `wrong_disk` or `fenced`, which stops the incarnation.
class StampedBackend final : public shared_storage::StorageBackend,
                             private shared_storage::Arbiter,
                             private shared_storage::DataFence {
 public:
  // `report_admission` runs once, on any thread. Throws as open_storage_backend().
  StampedBackend(const ClusterConfig& config, NodeId node, std::function<void()> report_admission);
  ~StampedBackend() override;

  Arbiter& get_arbiter() override { return *this; }
  DataFence& get_data_fence() override { return *this; }
  // Requires the admission.
  std::unique_ptr<shared_storage::DataDevice> open_device(shared_storage::Area area,
                                                          MemberId member) override;
  Stamper& get_stamper() { return stamper_; }

 private:
  void submit_request(ControlRequest request, ReplyCallback callback) override;
  void submit_join(ControlRequest request, ReplyCallback callback);
  void submit_member_change(ControlRequest request, ReplyCallback callback);
  void observe_renewal(MemberId self);
  std::string describe_delay() const override { return voters_->describe_delay(); }
  void fence_writer(MemberId target, CompletionCallback callback) override;
  // Returns whether it has run `callback`.
  bool report_refusal(std::uint64_t request_id, const ReplyCallback& callback) const;

  const Duration lease_period_;
  MonotonicTime renewal_time_ = kNever;  // Only the thread of voters_ uses it.
  std::unique_ptr<shared_storage::DataStore> store_;
  std::unique_ptr<voter::QuorumArbiter> voters_;
  Stamper stamper_;
  std::optional<StorageMonitor> monitor_;  // With DiskBackend::san.
};

}  // namespace interlock::backends
