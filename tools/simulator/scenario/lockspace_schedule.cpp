#include "simulator/scenario/lockspace_schedule.hpp"

#include "membership/lockspace_changes.hpp"
#include "simulator/checks/lockspace_names.hpp"

namespace interlock::simulator {
namespace {

constexpr std::uint32_t kSimulatedLockspaceCount = 3;

}  // namespace

void LockspaceSchedule::add_names(WorkloadProfile& profile) {
  profile.names.resize(std::min<std::size_t>(profile.names.size(), 5));
  for (const NameProfile& original : std::vector(profile.names)) {
    for (std::uint32_t lockspace = 1; lockspace < kSimulatedLockspaceCount; ++lockspace) {
      if (lockspace != 1 && random_.draw_chance(50)) {
        continue;
      }
      profile.names.emplace_back(original).name.insert(0, make_model_tag(lockspace));
      if (original.name.size() + kLockspaceTagSize <= kMaxNameSize && random_.draw_chance(30)) {
        profile.names.emplace_back(original).name += make_model_tag(lockspace);
      }
    }
  }
}

void LockspaceSchedule::schedule_change(CheckedCluster& cluster, FaultInjector& injector,
                                        const FaultSchedule& schedule) {
  const Duration max_delay =
      change_count_++ < 2 * kSimulatedLockspaceCount ? random_.draw_choice({5ms, 50ms, 300ms}) : 2s;
  cluster.get_scheduler().schedule_after(random_.draw_duration({}, max_delay), [&, this] {
    if (!schedule.is_finishing()) {
      injector.change_record(
          "lockspace_change", 0,
          [this](MembershipRecord& record, NodeId, WallTime) { return change_lockspace(record); });
      schedule_change(cluster, injector, schedule);
    }
  });
}

bool LockspaceSchedule::change_lockspace(MembershipRecord& record) {
  const LockspaceTable& table = record.lockspaces.value;
  const std::uint32_t lockspace = table.get_lockspace_count() < kSimulatedLockspaceCount
                                      ? table.get_lockspace_count()
                                      : random_.draw_index(kSimulatedLockspaceCount);
  const LockspaceDefinition definition{
      .name = lockspace == 0 ? std::string(kDefaultLockspaceName) : fmt::format("s{}", lockspace),
      .max_lock_count = random_.draw_choice({0U, 1U, 2U, 4U, 1000U, 1000U, 1000U}),
      .max_transaction_count = random_.draw_choice({1U, 1000U, 1000U}),
      .max_pending_request_count = random_.draw_choice({1U, 3U, 1000U, 1000U})};
  std::array<std::uint8_t, LockspaceMarkerSeed::extent> seed{};
  std::ranges::generate(seed, [this] { return random_.draw_bits(); });
  const bool is_supported = record.protocol_version >= kLockspaceProtocolVersion;
  const Status status = put_lockspace(record, definition, seed);
  if (status.get_code() != (is_supported ? StatusCode::ok : StatusCode::unsupported)) {
    throw Violation("operation", "put_lockspace returned `{}` at protocol_version={}",
                    get_status_code_name(status.get_code()), record.protocol_version);
  }
  return is_supported;
}

void LockspaceSchedule::check_final_state(CheckedCluster& cluster) {
  const LockspaceTable table =
      decode_record(cluster.get_disk().get_storage().get_record_bytes()).lockspaces.value;
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    if (!cluster.is_active_member(node)) {
      continue;
    }
    const Engine& engine = cluster.get_engine(node);
    if (!cluster.get_scheduler().run_until([&] { return engine.get_lockspaces() == table; },
                                           4 * cluster.get_timing().renewal_interval)) {
      throw Violation("quota", "node {} does not have the stored lockspaces", node);
    }
    for (LockspaceId lockspace = 0; lockspace < table.get_lockspace_count(); ++lockspace) {
      if (const LockspaceUsage& usage = engine.get_lockspace_usage(lockspace);
          (usage.lock_count | usage.guard_count | usage.page_lock_count |
           usage.pending_request_count | usage.transaction_count) != 0) {
        throw Violation("leak", "lockspace {} is still in use on node {}", lockspace, node);
      }
    }
  }
}

}  // namespace interlock::simulator
