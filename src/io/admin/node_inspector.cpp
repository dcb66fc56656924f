#include "admin/node_inspector.hpp"

#include <fcntl.h>

#include "base/statistics_fields.hpp"
#include "config/key_file.hpp"
#include "posix/clock.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::admin {
namespace {

void read_membership(const Engine& engine, NodeReport& report) {
  const MonotonicTime now = posix::read_boot_clock();
  const MembershipAgent& membership = engine.get_membership();
  report.time = now;
  report.self = membership.get_self();
  report.state = membership.get_state();
  report.state_reason = report.is_member() ? "" : membership.get_state_reason();
  report.remaining_lease = std::max(membership.get_lease_expiry() - now, Duration::zero());
  report.record_revision = membership.get_record_revision();
  report.record = membership.get_record().copy_without_events();
  report.member_health = membership.get_member_health(now);
  const RebuildProgress progress = engine.get_rebuild_progress();
  report.rebuild_phase = progress.phase;
  report.awaited_nodes = progress.awaited_nodes;
  if (report.is_member() && progress.phase != RebuildPhase::complete &&
      progress.may_delay_requests) {
    report.rebuild_age = now - progress.start_time;
  }
}

void read_keys(const std::filesystem::path& key_file, NodeReport& report) {
  const CurrentKeys current = load_current_keys(key_file);
  for (const PresharedKey& key : current.keys) {
    report.key_identities.push_back(key.identity);
  }
  report.key_file_error = current.file_status.get_message();
}

// A node takes its peers' addresses from the record. So those with which it started have no
// effect, and the ones in its current file replace them.
void read_settings(ClusterConfig config, const Result<ClusterConfig>& current_config,
                   NodeId own_node, NodeReport& report) {
  for (NodeConfig& node : config.nodes) {
    const NodeConfig* current_node =
        current_config.is_ok() ? current_config->find_node(node.id) : nullptr;
    if (current_node != nullptr && node.id != own_node) {
      node.address = current_node->address;
    } else if (current_node != nullptr) {
      report.next_address = format_address(current_node->address);
    }
  }
  report.settings = list_shared_settings(std::move(config));
}

}  // namespace

NodeReport NodeInspector::make_report(const StatusQuery& query) const {
  NodeReport report{.version = INTERLOCK_VERSION};
  if (query.includes_keys) {
    read_keys(config.key_file, report);
    read_settings(config, load_current_config(), node, report);
    const std::filesystem::path& socket_file = config.find_node(node)->socket_file;
    if (std::error_code error; needs_socket_file() && !is_socket(socket_file, error)) {
      report.missing_socket_file = socket_file;
    }
  }
  if (const Address& address = config.find_node(node)->metrics_address; address.port != 0) {
    report.metrics_address = format_address(address);
  }
  Statistics statistics;
  disk::RunGate* gate = disk_positions != nullptr ? disk_positions->get_run_gate() : nullptr;
  report.image_wait = image_wait->get_wait();
  run_on_engine([&](const Engine& engine) {
    read_membership(engine, report);
    if (gate != nullptr && report.image_wait && report.image_wait->awaited_nodes != 0 &&
        gate->confirm_run(query.confirmed_disk_run_id)) {
      report.image_wait->is_confirmed = true;
      log_action("confirmed that the served image is the newest");
    }
    if (gate != nullptr && query.claimed_disk_run_id != 0 && !report.has_lease()) {
      gate->revoke_admission(query.claimed_disk_run_id);
    }
    report.has_membership_subscriber = has_membership_subscriber();
    statistics = engine.get_statistics();  // It collects the counters of the sessions.
    report_sessions(query, report);
    report.max_lock_count = engine.get_lockspace_limits(kDefaultLockspace).max_lock_count;
    report.max_transaction_count =
        engine.get_lockspace_limits(kDefaultLockspace).max_transaction_count;
    report.application_lock_count = engine.get_application_lock_count();
    if (const std::optional<ThrashingPeriod>& period = engine.get_thrashing_period()) {
      report.thrashing_deadlock = describe_deadlock(period->notice, engine.get_lockspaces());
      report.thrashing_age = report.time - period->start_time;
    }
    report.disk_operation_age = engine.get_disk_operation_age();
    report.waiting_count = engine.get_waiting_count();
    for (const LockDescription& wait : engine.list_oldest_waits(1)) {
      report.oldest_wait = make_entry(wait);
    }
    const RequestMonitor& monitor = engine.get_request_monitor();
    report.latency_counts.assign(monitor.get_latency_counts().begin(),
                                 monitor.get_latency_counts().end());
    report.latency_sum = monitor.get_latency_sum();
  });
  if (!posix::is_client_descriptor(posix::FileDescriptor(::open("/", O_PATH | O_CLOEXEC)).get())) {
    report.exhausted_descriptor_limit = posix::get_descriptor_limit();
  }
  if (report.time < join_delay.end_time) {
    report.state_reason = join_delay.reason;
  }
  if (report.record.epoch == 0) {
    report.record_revision = previous_record.revision;
    if (previous_record.revision != 0) {
      report.record = previous_record.record;
    }
  }
  if (gate != nullptr) {
    report.disk_run_id = disk_positions->get_connected_run_id();
    report.disk_position = disk_positions->get_position();
    report.requested_disk_run_id = gate->get_requested_identity().position.run_id;
  }
  report.cpu_protection = cpu_protection;
#define INTERLOCK_REPORT_STATISTIC(name) report.statistics.push_back({#name, statistics.name});
  INTERLOCK_FOR_EACH_STATISTIC(INTERLOCK_REPORT_STATISTIC)
#undef INTERLOCK_REPORT_STATISTIC
  return report;
}

std::map<NodeId, Address> NodeInspector::list_member_addresses() const {
  View view;
  run_on_engine([&view](const Engine& engine) { view = engine.get_membership().get_view(); });
  std::map<NodeId, Address> addresses;
  visit_nodes(view.nodes, [&](NodeId member) {
    if (const Result<Address> address = parse_address(view.addresses[member]); address.is_ok()) {
      addresses[member] = *address;
    }
  });
  return addresses;
}

LockspaceTable NodeInspector::get_lockspaces() const {
  LockspaceTable table;
  run_on_engine([&table](const Engine& engine) { table = engine.get_lockspaces(); });
  return table;
}

Result<ClusterConfig> NodeInspector::load_current_config() const {
  if (std::error_code error; !is_regular_file(config.source_file, error)) {
    return Status(StatusCode::io_error, "source_file is not a regular file");
  }
  return load_config(config.source_file);
}

LockEntry NodeInspector::make_entry(const LockDescription& lock) const {
  const SessionDescription owner = describe_owner(lock.lock);
  return {.node = node,
          .lock = lock.lock,
          .name = std::string(lock.name),
          .transaction = lock.transaction,
          .label = std::string(owner.select_label(lock.label)),
          .master = lock.master,
          .held_mode = lock.held_mode,
          .requested_mode = lock.requested_mode,
          .sequence = lock.sequence,
          .hold_age = lock.hold_age,
          .wait_age = lock.wait_age,
          .host = config.find_node(node)->address.host,
          .process_id = lock.is_orphan ? 0 : owner.process_id,
          .is_orphan = lock.is_orphan,
          .range = {EncodedRange(lock.range)}};
}

}  // namespace interlock::admin
