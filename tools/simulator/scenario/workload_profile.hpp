// The random parameters of one seed's workload. Most seeds leave out several operations, so that
// the remaining ones are not drowned out.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "simulator/checks/compatibility.hpp"
#include "simulator/cluster/random.hpp"

namespace interlock::simulator {

enum class Operation : std::uint8_t {
  request_lock,
  end_transaction,
  request_at_least,
  convert_lock,
  upgrade_lock,
  cancel_request,
  release_lock,
  set_value,
  join_transaction,
  request_cached_lock,
  attach_lock,
  detach_lock,
  locate,
  abort_transaction,
  describe_transaction,
  prefetch_lock,
  prefetch_release,
  scan_names,
  request_ordered_locks,
  cancel_requests,
  create_savepoint,
  roll_back,
  get_fencing_token,
  use_stale_lock,
};

inline constexpr std::size_t kOperationCount =
    static_cast<std::size_t>(Operation::use_stale_lock) + 1;

struct NameProfile {
  std::string name;
  std::array<std::uint32_t, kModes.size()> mode_weights{};
  bool uses_value = false;
  std::vector<KeyRange> ranges;  // Empty if the name has only plain locks.
};

struct WorkloadProfile {
  std::vector<NameProfile> names;
  std::array<std::uint32_t, kOperationCount> operation_weights{};
  std::uint32_t session_count = 0;
  // The chance that a session picks one of its node's own names.
  std::uint32_t affinity_percent = 0;
  // The chance that a session acts while one of its requests is pending.
  std::uint32_t concurrency_percent = 0;
  std::uint32_t no_wait_percent = 0;
  std::uint32_t timeout_percent = 0;
  std::uint32_t acknowledge_percent = 0;
  std::uint32_t invalidate_percent = 0;
  std::uint32_t persistent_percent = 0;
  std::uint32_t orphan_percent = 0;
  // The chance that an end, a release or a down-conversion waits for disk writes.
  std::uint32_t deferral_percent = 0;
  // The chance that a request directly follows its prefetch.
  std::uint32_t prefetch_percent = 0;
  // The longest intervals between two operations.
  Duration burst_interval{};
  Duration idle_interval{};
};

WorkloadProfile draw_workload_profile(Random& random, NodeId node_count, Duration network_delay,
                                      bool has_ranges = false);
// Turns `profile` into long queues of short EX locks.
void concentrate_workload(Random& random, WorkloadProfile& profile);

}  // namespace interlock::simulator
