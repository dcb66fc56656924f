// The arbiter of a cluster with voters.
#pragma once

#include <memory>

#include "arbiter/quorum_client.hpp"
#include "config/cluster_config.hpp"
#include "shared_storage/arbiter.hpp"

namespace interlock::voter {

class QuorumArbiter : public shared_storage::Arbiter {
 public:
  // As QuorumClient::exchange_stamps(). `callback` runs once, unless the destructor comes first.
  virtual void exchange_stamps(MemberId issuer, arbiter::StampExchange exchange,
                               ReplyCallback callback) = 0;
  // As QuorumClient::get_restart_count(). It includes the quorum of each callback that has begun.
  virtual std::uint64_t get_restart_count() const = 0;
  // Bit i is set while it has no connection to voter i, or that answers no request.
  virtual std::uint8_t get_unreachable_voters() const = 0;
};

// The result has one thread, which runs the callbacks, and one connection to each voter. A request
// is `unavailable` after half the suspicion timeout without a majority. Throws
// std::invalid_argument without a usable key file, and std::system_error.
std::unique_ptr<QuorumArbiter> open_quorum_arbiter(const ClusterConfig& config);

}  // namespace interlock::voter
