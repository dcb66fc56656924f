// `interlock voter`, and the commands for the loss of voters: `confirm-voters` and `reset-voters`.
#include <fmt/core.h>
#include <sys/signalfd.h>

#include "base/status_macros.hpp"
#include "cli/accepted_record.hpp"
#include "cli/operator_support.hpp"
#include "posix/descriptor_limit.hpp"
#include "posix/file_descriptor.hpp"
#include "posix/scheduling_group.hpp"
#include "posix/signals.hpp"
#include "posix/system_call.hpp"
#include "runtime/log_sink.hpp"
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

// As an accepted image does, the new record skips every epoch that the lost one may have used.
Status reset_voters(const OperatorOptions& options, const ClusterConfig& config,
                    std::optional<FencingToken> highest_token) {
  INTERLOCK_RETURN_IF_ERROR(require_voters(config));
  const Result<VoterResetSurvey> survey = survey_before_voter_reset(config, highest_token);
  INTERLOCK_RETURN_IF_ERROR(survey.get_status());
  disk::ImageMetadata metadata;
  INTERLOCK_RETURN_IF_ERROR(reset_voter_states(config, *survey, metadata, options.get_timeout()));
  print_report(options, {{"revision", metadata.record.revision}}, [](const Json& /*report*/) {
    return std::string("The voters have a new membership record, in which every node is fenced.\n");
  });
  return {};
}

CommandRunner define_reset_voters_command(CLI::App& command) {
  auto options = std::make_shared<OperatorOptions>(OperatorOptions{.timeout_ms = 10'000});
  auto highest_token = std::make_shared<std::optional<FencingToken>>();
  command
      .add_option("--highest-token", *highest_token,
                  "The highest fencing token that your storage has seen; needed if no node runs")
      ->type_name("TOKEN")
      ->check(CLI::NonNegativeNumber);
  return define_operator_command(command, *options, [=](admin::ClusterClient& client) {
    return report_status(reset_voters(*options, client.get_config(), *highest_token));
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
