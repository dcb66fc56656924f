// The one check that the voters and the storage are both current, for nodes and for commands.
#pragma once

#include <functional>

#include "arbiter/stamp.hpp"
#include "config/cluster_config.hpp"
#include "protocol/disk_control.hpp"

namespace interlock::backends {

// The code of a refusal. Any other error means that a side has not answered.
inline constexpr StatusCode kStaleCode = StatusCode::conflict;

// Blocking reads of both sides.
struct FreshnessReaders {
  std::function<Result<arbiter::Stamps>()> read_voter_stamps;
  std::function<Result<std::string>()> read_stamp_area;
  std::function<Result<ControlReply>()> read_record;
  std::function<Result<bool>(MemberId)> is_fenced_by_voters;
};

// Reads consecutive stamp slots until they have each of `required`, and returns their bytes.
// Otherwise refuses the storage.
Result<std::string> read_required_stamps(const std::function<Result<std::string>()>& read_slots,
                                         const arbiter::Stamps& required,
                                         std::string_view cluster_id);

// Refuses the voters, whose record is at `position`, since `witness` has the later one `seen`.
Status make_reversion_error(arbiter::RecordPosition position, std::string_view witness,
                            arbiter::RecordPosition seen);

// Returns the position of the record if all of these hold:
//   1. The storage has each stamp of the voters.
//   2. The record is at least as new as each stamp of the storage, and as its settings.
//   3. The writer of each such stamp is in the record, or fenced by the voters.
//   4. The record has the protocol version and the lockspaces that the storage states.
// Each side is read after the other's claim on it, so a concurrent change causes no refusal.
Result<arbiter::RecordPosition> verify_freshness(const FreshnessReaders& readers,
                                                 std::string_view cluster_id);

// The rest is for commands. `timeout` applies to each request. They throw as open_arbiter().

Result<arbiter::Stamps> read_voter_stamps(const ClusterConfig& config, Duration timeout);

// Checks a snapshot that was taken after read_voter_stamps() had returned `required`.
Status verify_freshness(const ClusterConfig& config, Duration timeout,
                        const arbiter::Stamps& required, const std::string& stamp_area);

// Checks the configured storage.
Status verify_freshness(const ClusterConfig& config, Duration timeout);

}  // namespace interlock::backends
