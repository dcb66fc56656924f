// Keeps a node's connections off a run of the disk service until the split check has admitted it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <interlock/types.hpp>
#include <mutex>
#include <optional>
#include <stop_token>

#include "base/time.hpp"
#include "disk/disk_protocol.hpp"

namespace interlock::disk {

// The nodes that may have used a newer image than a run serves, unknown to this node.
enum class AwaitedScope : std::uint8_t { no_node, configured_nodes };

// What a process knows from its own presence in the cluster. No file stores it, and a leave ends
// it.
struct Continuity {
  // The run for which it vouches, or 0. It was admitted to that run, or saw it replace such a run
  // without a gap in the contact with the service's host, or an operator has confirmed it.
  std::uint64_t vouched_run_id = 0;
  // It was admitted to a run, and has found no copied or moved image since.
  bool is_on_original = false;
};

// At most one run is admitted at a time. Thread-safe.
//
// A verdict is ok if it admits the run, `retryable` while the node must wait, and io_error if
// another node keeps a lease from another run.
class RunGate {
 public:
  struct Request {
    // Changes with the requested run, and with each revocation.
    std::uint64_t number = 0;
    ServiceIdentity identity;
  };

  // Returns the latest verdict on the run of `identity`, and requests another unless it is ok.
  Status request_admission(const ServiceIdentity& identity);
  // Returns 0 while no run is admitted.
  std::uint64_t get_admitted_run_id() const { return admitted_run_id_; }
  // Its run ID is 0 before the first request.
  ServiceIdentity get_requested_identity() const;
  Status get_verdict() const;

  // The service has accepted a heartbeat of this member that was sent at `send_time`.
  // So the other members cannot evict it before `send_time + suspicion_timeout`.
  void record_renewal(MonotonicTime send_time, Duration suspicion_timeout);
  // The service's host has answered, if only with a refusal. This extends a contact without a gap.
  void record_contact(MonotonicTime now);
  // A handshake has named the run of `identity`.
  void record_run(MonotonicTime now, const ServiceIdentity& identity);
  // An operator states that `run_id` serves the newest image. Returns whether it is requested.
  bool confirm_run(std::uint64_t run_id);
  // For the requested run.
  AwaitedScope get_awaited_scope() const;
  Continuity get_continuity() const;
  void set_continuity(const Continuity& continuity);

  // Another node is about to use `other_run_id`. Any other run then needs a new verdict.
  void revoke_admission(std::uint64_t other_run_id);

  // Returns nothing after a stop request.
  std::optional<Request> wait_for_request(const std::stop_token& stop_token);
  bool is_obsolete(const Request& request) const;
  // Has no effect if `request` is obsolete.
  void report_verdict(const Request& request, Status verdict);

 private:
  void discard_verdict();
  // Returns false if the contact has had a gap since the latest renewal.
  bool extend_contact(MonotonicTime now);

  mutable std::mutex mutex_;
  std::condition_variable_any request_arrived_;
  Request request_;
  bool is_request_pending_ = false;
  Status verdict_;
  Continuity continuity_;
  MonotonicTime contact_deadline_;
  Duration max_contact_gap_{};
  std::atomic<std::uint64_t> admitted_run_id_ = 0;
};

}  // namespace interlock::disk
