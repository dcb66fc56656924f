#include "cli/acceptance_survey.hpp"

#include <fmt/core.h>

#include <thread>

#include "admin/client/formatting.hpp"
#include "admin/messages.hpp"
#include "admin/node_exchange.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "disk/tcp_connector.hpp"
#include "voter/stamp_table.hpp"

namespace interlock::cli {
namespace {

constexpr Duration kNodeTimeout = std::chrono::seconds(3);
// A rejoining node closes its port for less than this between two attempts.
constexpr Duration kRejoinGap = std::chrono::milliseconds(300);
// A silent node delays each backup by this much.
constexpr Duration kPositionTimeout = std::chrono::seconds(1);

// Returns the empty position if the process with `pid_file` has left no usable state file here.
disk::ImagePosition load_stored_position(const ClusterConfig& config,
                                         const std::filesystem::path& pid_file) {
  const Result<disk::ImagePosition> position =
      disk::StateFile(disk::get_state_file(pid_file), config.cluster_id).load_position();
  return position.is_ok() ? *position : disk::ImagePosition{};
}

// The state file of a node that answers is ignored, since it may be that of a staging cluster.
disk::ImagePosition select_node_position(const admin::NodeReport& report,
                                         const disk::ImagePosition& stored) {
  return report.disk_position.image_id != 0 ? report.disk_position : stored;
}

NodeMask find_nodes_on_host(const ClusterConfig& config, const std::string& host) {
  NodeMask nodes = 0;
  for (const NodeConfig& node : config.nodes) {
    nodes |= node.address.host == host ? get_node_bit(node.id) : 0;
  }
  return nodes;
}

Status make_unknown_token_error(std::string_view cause) {
  return {StatusCode::invalid_argument,
          fmt::format("cannot tell which fencing tokens were issued: {}. To continue now, add "
                      "`--highest-token TOKEN`, with the highest token that your storage has seen, "
                      "or 0 if nothing checks tokens",
                      cause)};
}

// Returns one answer for each configured node. Repeats the queries that failed before the timeout.
Result<std::vector<Result<std::string>>> request_reports_across_rejoin(
    const ClusterConfig& config) {
  auto answers = request_node_reports(config, config.nodes, kNodeTimeout);
  INTERLOCK_RETURN_IF_ERROR(answers.get_status());
  std::vector<NodeConfig> nodes;
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    if (const Result<std::string>& answer = (*answers)[index];
        !answer.is_ok() && !answer.get_status().get_message().starts_with("timed out")) {
      nodes.push_back(config.nodes[index]);
      indices.push_back(index);
    }
  }
  if (!nodes.empty()) {
    std::this_thread::sleep_for(kRejoinGap);
    auto repeated_answers = request_node_reports(config, nodes, kNodeTimeout);
    INTERLOCK_RETURN_IF_ERROR(repeated_answers.get_status());
    for (std::size_t index = 0; index < indices.size(); ++index) {
      (*answers)[indices[index]] = std::move((*repeated_answers)[index]);
    }
  }
  return answers;
}

// Returns whether the node of `report` counts a node of `config` as its peer.
bool lists_configured_node(const ClusterConfig& config, const admin::NodeReport& report) {
  return std::ranges::any_of(list_shared_settings(config), [&report](const Setting& own) {
    return own.key.starts_with("node.") && own.key.ends_with(".address") &&
           std::ranges::any_of(report.settings, [&own](const Setting& other) {
             return other.key == own.key && other.value == own.value;
           });
  });
}

// A paused service accepts a connection and stays silent. A proxy without its service closes it.
bool has_listening_service(const SocketAddress& address) {
  constexpr int kTimeoutMs = kNodeTimeout / std::chrono::milliseconds(1);
  disk::TcpConnector connector(address, 2 * kNodeTimeout);
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  Result<posix::FileDescriptor> connection = connector.poll_connection(start_time);
  if (connection.is_ok() && !connection->is_open()) {
    pollfd request = connector.get_poll_request();
    ::poll(&request, 1, kTimeoutMs);
    connection = connector.poll_connection(start_time);
  }
  if (!connection.is_ok() || !connection->is_open()) {
    return false;
  }
  pollfd request{connection->get(), POLLIN};
  char byte = 0;
  return ::poll(&request, 1, kTimeoutMs) <= 0 || ::recv(request.fd, &byte, 1, 0) > 0;
}

}  // namespace

Result<std::vector<Result<std::string>>> request_node_reports(const ClusterConfig& config,
                                                              const std::vector<NodeConfig>& nodes,
                                                              Duration timeout,
                                                              bool includes_settings) {
  const Result<std::vector<PresharedKey>> keys = load_keys(config.key_file);
  INTERLOCK_RETURN_IF_ERROR(keys.get_status());
  std::vector<admin::NodeRequest> requests;
  for (const NodeConfig& node : nodes) {
    const admin::QueryHeader header{.cluster_id = config.cluster_id, .node = node.id};
    requests.push_back({node.address, encode(header) + encode(admin::StatusQuery{
                                                           .includes_keys = includes_settings})});
  }
  return admin::exchange_messages(config.key_file, *keys, requests, timeout);
}

Result<AcceptanceSurvey> survey_before_acceptance(const ClusterConfig& config,
                                                  bool has_highest_token) {
  const auto answers = request_reports_across_rejoin(config);
  INTERLOCK_RETURN_IF_ERROR(answers.get_status());
  const disk::ImagePosition service_position = load_stored_position(config, config.disk.pid_file);
  AcceptanceSurvey survey{service_position.sequence, service_position.run_id,
                          service_position.image_id};
  std::vector<admin::ImageWait> waits;
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    const NodeConfig& node = config.nodes[index];
    const Result<std::string>& answer = (*answers)[index];
    const auto report = admin::decode_answer<admin::NodeReport>(answer);
    const disk::ImagePosition stored = load_stored_position(config, node.pid_file);
    const std::uint64_t sequence = std::max(report.disk_position.sequence, stored.sequence);
    survey.highest_sequence = std::max(survey.highest_sequence, sequence);
    const arbiter::Stamps stamps = voter::StampFile(node.pid_file, config.cluster_id).load_stamps();
    survey.highest_epoch = std::max(
        {survey.highest_epoch, report.record.epoch, arbiter::find_highest_position(stamps).epoch});
    survey.highest_run_id =
        std::max({survey.highest_run_id, report.disk_position.run_id, stored.run_id});
    if (report.image_wait && report.image_wait->record_revision > report.record_revision) {
      waits.push_back(*report.image_wait);
    } else if (report.record_revision > survey.newest_record.revision) {
      survey.newest_record = {report.record_revision, report.record};
      survey.record_image_id = report.disk_position.image_id;
    }
    if (report.record_revision != 0 && report.disk_position.image_id != 0) {
      survey.used_image_ids.push_back(report.disk_position.image_id);
    }
    survey.has_reported_position |= report.disk_position.image_id != 0;
    if (const disk::ImagePosition position = select_node_position(report, stored);
        position.image_id != 0) {
      survey.node_image_ids.push_back(position.image_id);
    }
    if (!report.version.empty()) {
      survey.reported_image_ids[node.id] = report.disk_position.image_id;
    } else if (answer.get_status().get_code() != admin::kConnectionRefusedCode) {
      survey.silent_nodes |= get_node_bit(node.id);
    }
    if (stored.sequence != 0) {
      survey.stored_image_ids[node.id] = stored.image_id;
    }
  }
  // A node that waits for other nodes has read the keep-outs too, but maybe those of a copy.
  for (admin::ImageWait& wait : waits) {
    if (wait.record_revision > survey.newest_record.revision &&
        (survey.record_image_id == 0 || survey.record_image_id == wait.image_id)) {
      survey.newest_record = {wait.record_revision, std::move(wait.record)};
      survey.record_image_id = wait.image_id;
    }
  }
  if (!has_highest_token) {
    INTERLOCK_RETURN_IF_ERROR(
        verify_token_coverage(config, survey, [](std::uint64_t /*image_id*/) { return true; }));
  }
  return survey;
}

// The service's file is stale if the disk has since run on another host, and one node suffices to
// issue tokens there. So each node must answer, or have its address and state file on this host.
Status verify_token_coverage(const ClusterConfig& config, const AcceptanceSurvey& survey,
                             const std::function<bool(std::uint64_t)>& is_own_image) {
  NodeMask stateless_nodes = 0;
  NodeMask unreported_nodes = 0;
  NodeMask local_nodes = 0;
  NodeMask unrelated_nodes = 0;
  for (const NodeConfig& node : config.nodes) {
    const NodeMask bit = get_node_bit(node.id);
    const auto reported = survey.reported_image_ids.find(node.id);
    const auto stored = survey.stored_image_ids.find(node.id);
    const bool has_answered = reported != survey.reported_image_ids.end();
    const bool has_file = stored != survey.stored_image_ids.end() && admin::is_local_node(node);
    if (has_file && is_own_image(stored->second)) {
      local_nodes |= find_nodes_on_host(config, node.address.host);
    } else if (!has_answered || reported->second == 0 || !is_own_image(reported->second)) {
      stateless_nodes |= bit;
      unrelated_nodes |= has_file ? bit : 0;
    }
    unreported_nodes |= has_answered ? 0 : bit;
  }
  if (const NodeMask nodes = unreported_nodes & ~local_nodes & unrelated_nodes) {
    return make_unknown_token_error(
        fmt::format("the state of {} on this host is of another image, as after a drill",
                    admin::format_nodes(nodes)));
  }
  if (const NodeMask nodes = unreported_nodes & ~local_nodes) {
    return make_unknown_token_error(fmt::format(
        "{} did not answer. Start every node, which needs no disk for this, and repeat the command",
        admin::format_nodes(nodes)));
  }
  if ((survey.service_image_id == 0 || !is_own_image(survey.service_image_id)) &&
      2 * std::popcount(stateless_nodes) >= std::ssize(config.nodes)) {
    return make_unknown_token_error(
        fmt::format("{} is missing{}, and so is the state of {}",
                    escape_bytes(disk::get_state_file(config.disk.pid_file).native()),
                    survey.service_image_id == 0 ? "" : " or of another image",
                    admin::format_nodes(stateless_nodes)));
  }
  return {};
}

Status verify_service_stopped(const ClusterConfig& config) {
  const Resolution addresses = wait_for_resolution(config.disk.address);
  if (!addresses.is_ok() || std::ranges::none_of(*addresses, has_listening_service)) {
    return {};
  }
  return {
      StatusCode::conflict,
      fmt::format("cannot replace the cluster's image: another disk service is using it, at {}. "
                  "Stop that service, and run this command on its host",
                  format_address(config.disk.address))};
}

Result<BackupSurvey> survey_before_backup(const ClusterConfig& config) {
  const auto answers = request_node_reports(config, config.nodes, kPositionTimeout);
  INTERLOCK_RETURN_IF_ERROR(answers.get_status());
  BackupSurvey survey;
  bool has_voucher = false;
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    const NodeConfig& node = config.nodes[index];
    const auto report = admin::decode_answer<admin::NodeReport>((*answers)[index]);
    const disk::ImagePosition position =
        select_node_position(report, load_stored_position(config, node.pid_file));
    if (position.image_id != 0) {
      survey.positions.push_back(position);
    }
    has_voucher |= report.has_lease();
    survey.awaited_nodes |= report.version.empty() ? get_node_bit(node.id) : 0;
  }
  if (has_voucher) {
    survey.awaited_nodes = 0;
  } else if (survey.awaited_nodes != 0) {
    const Result<admin::StoredRecord> stored =
        admin::RecordClient(config, kNodeTimeout).read_record();
    INTERLOCK_RETURN_IF_ERROR(stored.get_status());
    survey.awaited_nodes &= ~stored->record.excluded_nodes;
  }
  return survey;
}

Result<BackupSurvey> survey_before_migration(const ClusterConfig& config, NodeMask excluded_nodes) {
  const auto answers =
      request_node_reports(config, config.nodes, kNodeTimeout, /*includes_settings=*/true);
  INTERLOCK_RETURN_IF_ERROR(answers.get_status());
  BackupSurvey survey;
  for (std::size_t index = 0; index < config.nodes.size(); ++index) {
    const NodeConfig& node = config.nodes[index];
    const auto report = admin::decode_answer<admin::NodeReport>((*answers)[index]);
    survey.positions.push_back(
        select_node_position(report, load_stored_position(config, node.pid_file)));
    // A node that has started with the configuration of the voters reads no state file.
    const bool has_answered =
        !report.version.empty() && std::ranges::any_of(report.settings, [](const Setting& setting) {
          return setting.key == "disk.address";
        });
    survey.awaited_nodes |= has_answered || admin::is_local_node(node) ? 0 : get_node_bit(node.id);
  }
  survey.awaited_nodes &= ~excluded_nodes;
  return survey;
}

Status verify_unlisted_members(const ClusterConfig& config, const MembershipRecord& record,
                               bool has_highest_token) {
  std::vector<NodeConfig> nodes;
  for (const MemberEntry& member : record.members) {
    const Result<Address> address = parse_address(member.address);
    if (address.is_ok() && config.find_node(get_node(member.id)) == nullptr) {
      nodes.push_back({.id = get_node(member.id), .address = *address});
    }
  }
  const auto answers =
      request_node_reports(config, nodes, kNodeTimeout, /*includes_settings=*/true);
  INTERLOCK_RETURN_IF_ERROR(answers.get_status());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const Result<std::string>& answer = (*answers)[index];
    if (has_highest_token &&
        lists_configured_node(config, admin::decode_answer<admin::NodeReport>(answer))) {
      return {StatusCode::invalid_argument,
              fmt::format("node {} at {} is running, and the configuration omits it, although both "
                          "have a node address in common. Add it to the configuration, or stop it. "
                          "A separate cluster needs its own node addresses",
                          nodes[index].id, format_address(nodes[index].address))};
    }
    if (!has_highest_token && answer.get_status().get_code() != admin::kConnectionRefusedCode) {
      return make_unknown_token_error(fmt::format(
          "node {} at {} is a member that the configuration omits, and may still grant locks on "
          "the original image. Add it to the configuration, or make sure that it is stopped",
          nodes[index].id, format_address(nodes[index].address)));
    }
  }
  return {};
}

}  // namespace interlock::cli
