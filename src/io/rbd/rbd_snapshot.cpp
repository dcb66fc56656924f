#include "rbd/rbd_snapshot.hpp"

#include <fmt/core.h>

#include <future>

#include "base/status_macros.hpp"
#include "protocol/codec.hpp"
#include "rbd/rbd_image.hpp"
#include "rbd/snapshot_protocol.hpp"
#include "rbd/writer_registry.hpp"

namespace interlock::rbd {
namespace {

constexpr Duration kConfirmationTimeout = std::chrono::seconds(5);
constexpr Duration kCancellationTimeout = std::chrono::seconds(1);

// Returns HoldReceipt{} unless `member` has sent one.
HoldReceipt request_receipt(const CephConnection& connection, const std::string& object_name,
                            MemberId member, const SnapshotRequest& request, Duration timeout) {
  for (const std::string& reply :
       connection.notify_watchers(object_name, encode(request), timeout)) {
    if (const auto receipt = reply.empty() ? HoldReceipt() : decode<HoldReceipt>(reply);
        receipt.member == member) {
      return receipt;
    }
  }
  return {};
}

class RbdSnapshot final : public Snapshot {
 public:
  RbdSnapshot(const ClusterConfig& config, SnapshotMembership membership)
      : connection_(config.disk), membership_(std::move(membership)) {}
  ~RbdSnapshot() override {
    snapshot_.reset();
    if (may_exist_) {
      RbdImage::remove_snapshot(connection_, image_id_, name_);
    }
  }

  // The image is open only meanwhile, since the watch of a killed command lasts for 30 s, and
  // delays each change of the image's header.
  Status create_snapshot(const ClusterConfig& config, const Module::AreaVisitor& verify_image) {
    connection_.run_map_barrier();
    RbdImage image(connection_, config.disk.rbd_image);
    image.verify_settings(config);
    verify_image(image);
    image_id_ = image.get_id();
    fence_departed_writers();
    for (NodeId node = 0; membership_.admits_older_release && node < kMaxNodeCount; ++node) {
      later_incarnations_.push_back(
          get_registry().list_later_incarnations(node, membership_.epoch));
    }
    const std::vector<HoldReceipt> holds = request_receipts(SnapshotOperation::hold, kMaxHoldTime);
    const Status status = verify_receipts(holds, holds, "held its writes for the snapshot");
    may_exist_ = status.is_ok();
    const int result = may_exist_ ? image.create_snapshot(name_) : 0;
    const std::vector<HoldReceipt> confirmations = request_receipts(
        SnapshotOperation::confirm, may_exist_ ? kConfirmationTimeout : kCancellationTimeout);
    INTERLOCK_RETURN_IF_ERROR(status);
    require_success(result, "take a snapshot");
    INTERLOCK_RETURN_IF_ERROR(
        verify_receipts(confirmations, holds, "seen the snapshot while it held its writes"));
    snapshot_.emplace(connection_, image_id_, name_);
    return {};
  }

  AreaAccess& get_areas() override { return *snapshot_; }

  std::uint64_t find_data_size(std::uint64_t min_size) override {
    return snapshot_->find_data_size(min_size);
  }

  void verify_unchanged() override {
    // A removed snapshot reads as zeros.
    const RbdImage reopened(connection_, image_id_, name_);
    for (NodeId node = 0; node < later_incarnations_.size(); ++node) {
      if (get_registry().list_later_incarnations(node, membership_.epoch) !=
          later_incarnations_[node]) {
        throw std::runtime_error(fmt::format(
            "node {} has joined during the copy. Until `interlock upgrade finalize`, a joiner may "
            "be of a release that writes into the snapshot. Repeat the backup",
            node));
      }
    }
  }

 private:
  WriterRegistry get_registry() const { return {connection_, image_id_}; }

  // No member has fenced an incarnation that was the last to depart.
  void fence_departed_writers() const {
    const WriterRegistry registry = get_registry();
    std::vector<MemberId> targets = membership_.departed_members;
    for (NodeId node = 0; node < kMaxNodeCount; ++node) {
      for (const MemberId writer : registry.list_writers(node)) {
        if (get_incarnation_number(writer) <= membership_.epoch &&
            std::ranges::count(membership_.members, writer) == 0) {
          targets.push_back(writer);
        }
      }
    }
    for (const MemberId target : targets) {
      registry.fence_writer(target);
    }
    connection_.run_map_barrier();
  }

  // Returns one entry for each member.
  std::vector<HoldReceipt> request_receipts(SnapshotOperation operation, Duration timeout) const {
    std::vector<std::future<HoldReceipt>> futures;
    futures.reserve(membership_.members.size());
    for (const MemberId member : membership_.members) {
      futures.push_back(std::async(std::launch::async, request_receipt, std::cref(connection_),
                                   get_registry().get_object_name(get_node(member)), member,
                                   SnapshotRequest{operation, name_}, timeout));
    }
    std::vector<HoldReceipt> receipts(futures.size());
    std::ranges::transform(futures, receipts.begin(), [](auto& future) { return future.get(); });
    return receipts;
  }

  Status verify_receipts(const std::vector<HoldReceipt>& receipts,
                         const std::vector<HoldReceipt>& expected, std::string_view action) const {
    for (std::size_t index = 0; index < receipts.size(); ++index) {
      if (receipts[index].member == MemberId::none || receipts[index] != expected[index]) {
        return {StatusCode::io_error,
                fmt::format("node {} has not confirmed that it has {}. If it is down or cannot "
                            "reach Ceph, start it or run `interlock evict {}`",
                            get_node(membership_.members[index]), action,
                            get_node(membership_.members[index]))};
      }
    }
    return {};
  }

  const CephConnection connection_;
  const SnapshotMembership membership_;
  const std::string name_ = append_random_suffix("interlock-backup-");
  std::string image_id_;
  // By node, from before the snapshot. They are those of commands, unless the record has changed,
  // which the caller checks afterwards.
  std::vector<std::vector<std::uint32_t>> later_incarnations_;
  bool may_exist_ = false;
  std::optional<RbdImage> snapshot_;
};

}  // namespace

Result<std::unique_ptr<Snapshot>> take_rbd_snapshot(const ClusterConfig& config,
                                                    const SnapshotMembership& membership,
                                                    const Module::AreaVisitor& verify_image) {
  auto snapshot = std::make_unique<RbdSnapshot>(config, membership);
  INTERLOCK_RETURN_IF_ERROR(snapshot->create_snapshot(config, verify_image));
  return std::unique_ptr<Snapshot>(std::move(snapshot));
}

}  // namespace interlock::rbd
