// `interlock voter`, and the commands for the loss of voters: `confirm-voters` and `reset-voters`.
#include <fmt/core.h>
#include <sys/signalfd.h>

#include "backends/operator_storage.hpp"
#include "backends/storage_settings.hpp"
#include "base/status_macros.hpp"
#include "cli/accepted_record.hpp"
#include "cli/decimal_option.hpp"
#include "cli/operator_support.hpp"
#include "membership/lockspace_changes.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/file_descriptor.hpp"
#include "posix/scheduling_group.hpp"
#include "posix/signals.hpp"
#include "posix/system_call.hpp"
#include "protocol/fencing_clock.hpp"
#include "runtime/log_sink.hpp"
#include "voter/stamp_table.hpp"
#include "voter/voter_service.hpp"
#include "voter/voter_status.hpp"

namespace interlock::cli {
namespace {

struct VoterOptions {
  std::filesystem::path config_file;
  std::uint32_t id = 0;
};

Status require_voters(const ClusterConfig& config) {
  return config.has_voters()
             ? Status()
             : Status(StatusCode::invalid_argument, "the configuration has no [[voter]] tables");
}

Status serve_as_voter(const VoterOptions& options) try {
  const posix::TerminationSignals signals;
  const Result<ClusterConfig> config = load_config(options.config_file);
  INTERLOCK_RETURN_IF_ERROR(config.get_status());
  INTERLOCK_RETURN_IF_ERROR(require_voters(*config));
  posix::raise_descriptor_limit();
  posix::start_autogroup();
  const posix::FileDescriptor stop_descriptor(
      posix::check_result(::signalfd(-1, &signals.get_set(), SFD_CLOEXEC), "signalfd"));
  const auto logger = detail::create_logger(fmt::format("interlock voter {}", options.id));
  return voter::run_voter(*config, options.id, stop_descriptor.get(), *logger);
} catch (const std::invalid_argument& error) {
  return {StatusCode::invalid_argument, error.what()};
}

CommandRunner define_voter_command(CLI::App& command) {
  auto options = std::make_shared<VoterOptions>();
  add_config_option(command, options->config_file);
  command.add_option("--id", options->id, "The voter's ID in the configuration")
      ->transform(remove_leading_zeros)
      ->type_name("ID")
      ->check(CLI::Range(std::size_t{0}, kVoterCount - 1))
      ->required();
  return [options] { return report_status(serve_as_voter(*options)); };
}

// Nothing stores the confirmation, so it cannot apply to a later start.
Status confirm_voter_states(const OperatorOptions& options, const ClusterConfig& config) {
  INTERLOCK_RETURN_IF_ERROR(require_voters(config));
  const std::vector<voter::SurveyedVoter> voters =
      voter::wait_for_voters(config, kVoterCount - 1, options.get_timeout());
  std::vector<std::size_t> ids;
  for (std::size_t id = 0; id < voters.size(); ++id) {
    if (voters[id].status.is_ok() && voters[id].status->has_state) {
      ids.push_back(id);
    }
  }
  if (ids.size() != kVoterCount - 1) {
    return {StatusCode::io_error,
            fmt::format("{} voters run with a state file, and a confirmation applies only to 2",
                        ids.size())};
  }
  INTERLOCK_RETURN_IF_ERROR(voter::send_until_voting(
      config, {.operation = arbiter::Operation::confirm_state}, ids.size(), options.get_timeout()));
  print_report(options, {{"voters", ids}}, [](const Json& report) {
    return fmt::format("The voters {} vote.\n", admin::format_field(report, "voters"));
  });
  return {};
}

CommandRunner define_confirm_voters_command(CLI::App& command) {
  auto options = std::make_shared<OperatorOptions>();
  return define_operator_command(command, *options, [options](admin::ClusterClient& client) {
    return report_status(confirm_voter_states(*options, client.get_config()));
  });
}

// Gives `survey` the settings of the storage, whose newest stamp has `stamped_position`. Returns
// the lockspaces whose user lists are lost.
std::vector<std::string> add_storage_settings(const ClusterConfig& config,
                                              const backends::StorageSettings& settings,
                                              arbiter::RecordPosition stamped_position,
                                              VoterResetSurvey& survey) {
  admin::StoredRecord& newest = survey.nodes.newest_record;
  std::vector<std::string> closed_names;
  MembershipRecord stored{.protocol_version = settings.protocol_version,
                          .lockspaces = {settings.lockspaces}};
  if (arbiter::RecordPosition{newest.record.epoch, newest.revision} >= settings.position) {
    if (settings.position < stamped_position) {  // Nodes of 0.5.0 have written since.
      return closed_names;
    }
    carry_over_settings(newest.record, stored);
  } else {
    for (LockspaceId id = 0; id < settings.lockspaces.get_lockspace_count(); ++id) {
      if ((settings.closed_lockspaces & get_lockspace_bit(id)) != 0) {
        closed_names.push_back(settings.lockspaces.get_definition(id).name);
      }
    }
  }
  if (newest.revision == 0) {
    newest = {1, {.cluster_id = config.cluster_id, .timing = config.timing}};
  }
  newest.record.protocol_version = stored.protocol_version;
  newest.record.lockspaces = stored.lockspaces;
  return closed_names;
}

Status fence_configured_nodes(const ClusterConfig& config, std::uint32_t incarnation_number,
                              backends::OperatorStorage& storage) {
  for (const NodeConfig& node : config.nodes) {
    INTERLOCK_RETURN_IF_ERROR(storage.fence_writer(make_member_id(node.id, incarnation_number)));
  }
  return {};
}

std::string format_voter_reset(const Json& report) {
  std::string text =
      report["is_storage_fenced"] == true
          ? "The voters have a new membership record, in which every node is fenced.\n"
          : "The voters have a new membership record, and give no earlier incarnation a lease. The "
            "first node that joins fences them on the storage.\n";
  if (!report["closed_lockspaces"].empty()) {
    text += fmt::format(
        "The storage had no room for the user lists of these lockspaces, which admit no user until "
        "`interlock lockspace set --users`: {}\n",
        admin::format_field(report, "closed_lockspaces"));
  }
  return text;
}

// As an accepted image does, the new record skips every epoch that the lost one may have used.
Status reset_voters(const OperatorOptions& options, const ClusterConfig& config,
                    std::optional<FencingToken> highest_token, bool accepts_lost_settings) {
  INTERLOCK_RETURN_IF_ERROR(require_voters(config));
  Result<VoterResetSurvey> survey = survey_before_voter_reset(config, highest_token);
  INTERLOCK_RETURN_IF_ERROR(survey.get_status());
  backends::OperatorStorage storage(config, options.get_timeout());
  const Result<std::string> stamp_area = storage.read_stamp_area();
  if (!stamp_area.is_ok() && survey->nodes.newest_record.revision == 0) {
    return {StatusCode::io_error,
            fmt::format("no running node has the protocol version and the lockspaces, and this "
                        "command {}. Run it on a node's host",
                        stamp_area.get_status().get_message())};
  }
  if (!stamp_area.is_ok() && !accepts_lost_settings) {
    return {
        StatusCode::io_error,
        fmt::format("the nodes that answer may have missed a change of the lockspaces, which "
                    "only the storage would show, and this command {}. Run it on a node's host, "
                    "or add --accept-lost-settings to take their permissions",
                    stamp_area.get_status().get_message())};
  }
  const std::string area = stamp_area.is_ok() ? *stamp_area : "";
  const arbiter::RecordPosition stamped_position = arbiter::find_highest_position(
      voter::decode_stamp_table(area, shared_storage::kStampSlotSize, config.cluster_id));
  const auto settings = backends::find_newest_settings(area, config.cluster_id);
  const admin::StoredRecord& newest = survey->nodes.newest_record;
  if (std::max(arbiter::RecordPosition{newest.record.epoch, newest.revision},
               settings ? settings->position : arbiter::RecordPosition()) < stamped_position &&
      !accepts_lost_settings) {
    return {StatusCode::invalid_argument,
            "nodes of 0.5.0 have used the storage last, so it lacks the current lockspaces and "
            "protocol version, and no running node has them. If neither has changed since a node "
            "of a later release last ran, or the cluster has never had a lockspace, add "
            "--accept-lost-settings. Otherwise that option lifts the lost permissions, and the "
            "prepared locks of a lost lockspace exclude nothing"};
  }
  const std::vector<std::string> closed_names =
      settings ? add_storage_settings(config, *settings, stamped_position, *survey)
               : std::vector<std::string>();
  survey->nodes.highest_epoch = std::max({survey->nodes.highest_epoch, stamped_position.epoch,
                                          settings ? settings->position.epoch : 0});
  disk::ImageMetadata metadata;
  INTERLOCK_RETURN_IF_ERROR(reset_voter_states(config, *survey, metadata, options.get_timeout()));
  // Every later reset skips more epochs beyond these stamps, whatever its --highest-token is. So
  // this fence never covers one of its incarnations.
  const auto fenced_number = static_cast<std::uint32_t>(
      std::min<std::uint64_t>(metadata.fences[0], stamped_position.epoch + kUnrecordedUpdateCount));
  const bool is_fenced =
      stamp_area.is_ok() && fence_configured_nodes(config, fenced_number, storage).is_ok() &&
      fenced_number >=
          std::max<std::uint64_t>(survey->nodes.highest_epoch,
                                  survey->highest_token >> FencingClock::kCounterBitCount);
  print_report(options,
               {{"revision", metadata.record.revision},
                {"is_storage_fenced", is_fenced},
                {"closed_lockspaces", closed_names}},
               format_voter_reset);
  return {};
}

CommandRunner define_reset_voters_command(CLI::App& command) {
  auto options = std::make_shared<OperatorOptions>(OperatorOptions{.timeout_ms = 10'000});
  auto highest_token = std::make_shared<std::optional<FencingToken>>();
  command
      .add_option("--highest-token", *highest_token,
                  "The highest fencing token that your storage has seen; needed if no node runs")
      ->transform(remove_leading_zeros)
      ->type_name("TOKEN")
      ->check(CLI::NonNegativeNumber);
  auto accepts_lost_settings = std::make_shared<bool>();
  command.add_flag("--accept-lost-settings", *accepts_lost_settings,
                   "Continue although the storage may lack the current lockspaces");
  return define_operator_command(command, *options, [=](admin::ClusterClient& client) {
    return report_status(
        reset_voters(*options, client.get_config(), *highest_token, *accepts_lost_settings));
  });
}

const CommandRegistration kResetVotersCommand(
    "reset-voters", "Give three empty voters a new membership record, which fences every node",
    define_reset_voters_command);
const CommandRegistration kVoterCommand("voter", "Run one of the three voters",
                                        define_voter_command);
const CommandRegistration kConfirmVotersCommand(
    "confirm-voters",
    "State that the two running voters have their latest state files, so that they vote without "
    "the third",
    define_confirm_voters_command);

}  // namespace
}  // namespace interlock::cli
