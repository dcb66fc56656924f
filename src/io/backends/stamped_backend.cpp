#include "backends/stamped_backend.hpp"

#include "backends/backends.hpp"
#include "posix/clock.hpp"
#include "voter/voter_link.hpp"

namespace interlock::backends {
namespace {

// A durable write is a write and then a flush, and the next stamp is that flush.
class StampedDevice final : public shared_storage::DataDevice {
 public:
  StampedDevice(std::unique_ptr<DataDevice> device, Stamper& stamper, const StorageMonitor* monitor)
      : device_(std::move(device)), stamper_(stamper), monitor_(monitor) {}
  ~StampedDevice() override {
    is_closing_ = true;
    stamper_.abandon_flushes(this);  // It waits for a callback that may still use device_.
    device_.reset();
    stamper_.abandon_flushes(this);
  }

  Status read(std::uint64_t offset, std::span<std::byte> buffer,
              CompletionCallback callback) override {
    return is_closing_ ? make_closed_status() : device_->read(offset, buffer, std::move(callback));
  }

  Status write(std::uint64_t offset, std::span<const std::byte> bytes, bool is_durable,
               CompletionCallback callback) override {
    if (is_closing_) {
      return make_closed_status();
    }
    if (is_durable) {
      callback = [this, complete = std::move(callback)](const Status& write_status) {
        if (const Status status = write_status.is_ok() ? flush(complete) : write_status;
            !status.is_ok()) {
          complete(status);
        }
      };
    }
    return device_->write(offset, bytes, /*is_durable=*/false, std::move(callback));
  }

  Status flush(CompletionCallback callback) override {
    return is_closing_ ? make_closed_status() : stamper_.submit_flush(this, std::move(callback));
  }

  bool is_stalled() const override {
    return device_->is_stalled() || (monitor_ != nullptr && monitor_->is_isolated());
  }
  Duration get_oldest_operation_age() const override {
    return std::max(device_->get_oldest_operation_age(), stamper_.get_oldest_flush_age());
  }

 private:
  // Only a callback can submit during the destructor. The message needs no allocation.
  static Status make_closed_status() { return {StatusCode::fenced, "fenced"}; }

  std::unique_ptr<DataDevice> device_;
  Stamper& stamper_;
  const StorageMonitor* const monitor_;  // May be null.
  std::atomic<bool> is_closing_ = false;
};

// A rejoin has the configuration of the process's start, whose voters may have been replaced.
std::unique_ptr<voter::QuorumArbiter> open_current_voters(ClusterConfig config) {
  config.voters =
      voter::load_current_voters(config.source_file, config.cluster_id).value_or(config.voters);
  return voter::open_quorum_arbiter(config);
}

std::unique_ptr<shared_storage::DataStore> open_node_store(const ClusterConfig& config,
                                                           NodeId node) {
  auto store = open_data_store(config, config.find_node(node)->fence_action == FenceAction::off);
  store->discard_failed_writes();
  return store;
}

}  // namespace

StampedBackend::StampedBackend(const ClusterConfig& config, NodeId node,
                               std::function<void()> report_admission)
    : lease_period_(config.timing.lease_period),
      store_(open_node_store(config, node)),
      voters_(open_current_voters(config)),
      stamper_(config, node, *store_, *voters_, std::move(report_admission)) {
  if (config.disk.backend == DiskBackend::san) {
    monitor_.emplace(config, node, stamper_, *voters_);
  }
}

// The callbacks of the voters use the store, and those of both use the stamper.
StampedBackend::~StampedBackend() {
  if (monitor_) {
    monitor_->stop_probes();
  }
  stamper_.stop_thread();
  voters_.reset();
  store_.reset();
}

std::unique_ptr<shared_storage::DataDevice> StampedBackend::open_device(shared_storage::Area area,
                                                                        MemberId member) {
  return std::make_unique<StampedDevice>(store_->open_device(area, member), stamper_,
                                         monitor_ ? &*monitor_ : nullptr);
}

void StampedBackend::submit_request(ControlRequest request, ReplyCallback callback) {
  if (report_refusal(request.id, callback)) {
    return;
  }
  if (request.operation == ControlOperation::read_record ||
      request.operation == ControlOperation::read_heartbeats) {
    voters_->submit_request(std::move(request), std::move(callback));
  } else if (request.operation == ControlOperation::swap_record &&
             get_incarnation_number(request.issuer) == 0) {
    submit_join(std::move(request), std::move(callback));
  } else {
    submit_member_change(std::move(request), std::move(callback));
  }
}

void StampedBackend::submit_join(ControlRequest request, ReplyCallback callback) {
  stamper_.get_comparator().request_comparison(
      [this, swap = std::move(request), reply = std::move(callback)](const Status& status) {
        if (status.is_ok()) {
          voters_->submit_request(swap, reply);
        } else if (!report_refusal(swap.id, reply)) {
          reply({swap.id, ControlOutcome::unavailable, 0, std::string(status.get_message())});
        }
      });
}

void StampedBackend::submit_member_change(ControlRequest request, ReplyCallback callback) {
  const MemberId self = request.issuer;
  const auto is_deferred = [this, self](std::uint64_t request_id, const ReplyCallback& reply) {
    if (stamper_.get_comparator().has_compared()) {
      return false;
    }
    stamper_.get_comparator().schedule_comparison(self);
    reply({request_id, ControlOutcome::unavailable, 0,
           "the restarted voters are being compared with the storage"});
    return true;
  };
  if (is_deferred(request.id, callback)) {
    return;
  }
  const bool is_renewal = request.operation == ControlOperation::write_heartbeat;
  voters_->submit_request(std::move(request), [this, self, is_deferred, is_renewal,
                                               finish = std::move(callback)](ControlReply reply) {
    if (reply.outcome != ControlOutcome::fenced && is_deferred(reply.id, finish)) {
      return;
    }
    if (is_renewal && reply.outcome == ControlOutcome::ok) {
      observe_renewal(self);
    }
    finish(std::move(reply));
  });
}

// Voters that were reverted with their memory keep their runs. The lease does not wait for this
// comparison, since a node that pauses during a stall of the storage would then be evicted.
void StampedBackend::observe_renewal(MemberId self) {
  const MonotonicTime now = posix::read_boot_clock();
  if (now - lease_period_ > std::exchange(renewal_time_, now)) {
    stamper_.get_comparator().schedule_comparison(self);
  }
}

void StampedBackend::fence_writer(MemberId target, CompletionCallback callback) {
  store_->fence_writer(target, [this, target, finish = std::move(callback)](const Status& status) {
    if (status.is_ok()) {
      stamper_.observe_fence(target);
    }
    finish(status);
  });
}

bool StampedBackend::report_refusal(std::uint64_t request_id, const ReplyCallback& callback) const {
  std::optional<ControlReply> refusal = stamper_.get_refusal();
  if (!refusal) {
    return false;
  }
  refusal->id = request_id;
  callback(*std::move(refusal));
  return true;
}

}  // namespace interlock::backends
