// Matches the disk's replies with their requests.
#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.hpp"
#include "protocol/disk_control.hpp"

namespace interlock {

struct PendingControl {
  ControlOperation operation = ControlOperation::read_record;
  MemberId target = MemberId::none;
  MonotonicTime send_time;
  // The disk had reached this revision before send_time, so no late reply can report a lower one.
  std::uint64_t minimum_revision = 0;
};

// Remembers the newest kMaxPendingCount unanswered requests; an older one counts as lost.
class ControlChannel {
 public:
  // Request IDs depend on `random_seed`, so a reply to an earlier incarnation matches nothing.
  ControlChannel(std::vector<ControlRequest>& requests, NodeId node, std::uint64_t random_seed)
      : requests_(requests),
        issuer_(make_member_id(node, 0)),
        last_id_(random_seed * kSeedMultiplier >> 2) {}

  void set_issuer(MemberId issuer) { issuer_ = issuer; }

  // Fills in the ID and the issuer of `request`. Returns the ID, which is never 0.
  std::uint64_t send_request(MonotonicTime now, ControlRequest request,
                             std::uint64_t minimum_revision = 0) {
    request.id = ++last_id_;
    request.issuer = issuer_;
    if (pending_.size() == kMaxPendingCount) {
      pending_.erase(pending_.begin());
    }
    pending_[request.id] = {request.operation, request.target, now, minimum_revision};
    requests_.push_back(std::move(request));
    return last_id_;
  }

  std::optional<PendingControl> take_request(std::uint64_t id) {
    const auto entry = pending_.extract(id);
    return entry ? std::optional(entry.mapped()) : std::nullopt;
  }

 private:
  static constexpr std::size_t kMaxPendingCount = 1024;
  static constexpr std::uint64_t kSeedMultiplier = 0x9e3779b97f4a7c15;  // Separates nearby seeds.

  std::vector<ControlRequest>& requests_;
  MemberId issuer_;
  std::uint64_t last_id_;
  std::map<std::uint64_t, PendingControl> pending_;
};

}  // namespace interlock
