// Keeps a node's connections off a run of the disk service until the split check has admitted it.
#pragma once

#include <atomic>
#include <condition_variable>
#include <interlock/types.hpp>
#include <mutex>
#include <optional>
#include <stop_token>

#include "disk/disk_protocol.hpp"

namespace interlock::disk {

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

  // Another node is about to use `other_run_id`. Any other run then needs a new verdict.
  void revoke_admission(std::uint64_t other_run_id);

  // Returns nothing after a stop request.
  std::optional<Request> wait_for_request(const std::stop_token& stop_token);
  // Has no effect if `request` is obsolete.
  void report_verdict(const Request& request, Status verdict);

 private:
  void discard_verdict();

  mutable std::mutex mutex_;
  std::condition_variable_any request_arrived_;
  Request request_;
  bool is_request_pending_ = false;
  Status verdict_;
  std::atomic<std::uint64_t> admitted_run_id_ = 0;
};

}  // namespace interlock::disk
