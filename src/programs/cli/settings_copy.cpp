#include "cli/settings_copy.hpp"

#include <fmt/core.h>

#include <thread>

#include "backends/freshness.hpp"
#include "backends/operator_storage.hpp"
#include "backends/storage_settings.hpp"
#include "base/status_macros.hpp"
#include "cli/operator_support.hpp"
#include "voter/stamp_table.hpp"

namespace interlock::cli {
namespace {

constexpr Duration kMemberStampTimeout = std::chrono::seconds(2);
constexpr std::size_t kMaxCommandSlotCount = 8;

// Returns the voters' stamps, once one of them has `position` or no member is likely to add one.
Result<arbiter::Stamps> wait_for_member_stamp(const ClusterConfig& config,
                                              admin::RecordClient& disk,
                                              const MembershipRecord& record,
                                              arbiter::RecordPosition position, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + kMemberStampTimeout;
  for (bool has_member = true;;) {
    Result<arbiter::Stamps> stamps = backends::read_voter_stamps(config, timeout);
    if (!stamps.is_ok() || arbiter::find_highest_position(*stamps) >= position || !has_member ||
        std::chrono::steady_clock::now() >= deadline) {
      return stamps;
    }
    const Result<bool> is_renewing = disk.has_renewing_member(record);
    INTERLOCK_RETURN_IF_ERROR(is_renewing.get_status());
    has_member = *is_renewing;
  }
}

// A node may start at any time, and a write to its slot could then remove its stamp. So a command
// uses the slot of an unused ID. Consecutive revisions get different ones, so that a delayed write
// does not replace a later change.
std::optional<NodeId> select_command_slot(const ClusterConfig& config,
                                          const MembershipRecord& record, std::uint64_t revision) {
  std::vector<NodeId> unused_nodes;
  for (NodeId node = kMaxNodeCount; node-- != 0 && unused_nodes.size() < kMaxCommandSlotCount;) {
    if (config.find_node(node) == nullptr && record.find_member(node) == nullptr) {
      unused_nodes.push_back(node);
    }
  }
  return unused_nodes.empty() ? std::nullopt
                              : std::optional(unused_nodes[revision % unused_nodes.size()]);
}

Status store_settings_on_storage(const ClusterConfig& config, admin::RecordClient& disk,
                                 const MembershipRecord& record, Duration timeout) {
  const arbiter::RecordPosition position{record.epoch, disk.get_updated_revision()};
  const Result<arbiter::Stamps> stamps =
      wait_for_member_stamp(config, disk, record, position, timeout);
  INTERLOCK_RETURN_IF_ERROR(stamps.get_status());
  if (arbiter::find_highest_position(*stamps) >= position) {
    return {};
  }
  const std::optional<NodeId> node = select_command_slot(config, record, position.revision);
  if (!node) {
    return {StatusCode::io_error, "every slot of the storage belongs to a node"};
  }
  backends::OperatorStorage storage(config, timeout);
  const Result<std::string> area = storage.read_stamp_area();
  INTERLOCK_RETURN_IF_ERROR(area.get_status());
  INTERLOCK_RETURN_IF_ERROR(backends::verify_freshness(config, timeout, *stamps, *area));
  if (const auto stored = backends::find_newest_settings(*area, config.cluster_id);
      stored && stored->position > position) {
    return {};
  }
  std::string slot = backends::encode_settings_slot(position.revision, record, config.cluster_id);
  // The voters still require the last stamp of a removed node.
  slot.replace(0, voter::kStampSize, *area, *node * shared_storage::kStampSlotSize,
               voter::kStampSize);
  return storage.write_stamp_slot(make_member_id(*node, record.epoch + 1), slot);
}

}  // namespace

Result<bool> wait_for_settings_copy(const ClusterConfig& config, admin::RecordClient& disk,
                                    const MembershipRecord& record, Duration timeout) {
  if (!config.has_voters()) {
    return wait_for_record_copies(config, disk, record);
  }
  if (const Status status = store_settings_on_storage(config, disk, record, timeout);
      !status.is_ok()) {
    return Status(StatusCode::io_error,
                  fmt::format("the change is in effect, but not safely stored: no member has "
                              "copied it to the storage, so `reset-voters` would lose it ({}). "
                              "Repeat the command once a node runs, or on a host that can write "
                              "the storage",
                              status.get_message()));
  }
  return true;
}

}  // namespace interlock::cli
