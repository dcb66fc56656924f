// main() of `interlock` and its tools: parses the command line, and runs one subcommand (see
// command.hpp).
#include <fmt/core.h>
#include <unistd.h>

#include <exception>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "posix/files.hpp"
#include "posix/standard_descriptors.hpp"

namespace interlock::cli {
namespace {

int report_usage_error(const CLI::App& application, std::string_view message) {
  const auto commands = application.get_subcommands();
  const std::string name = commands.empty() ? "" : commands.front()->get_name() + " ";
  return report_status(
      {StatusCode::invalid_argument,
       fmt::format("{}\nRun `interlock {}--help` for the usage.", escape_bytes(message), name)});
}

bool is_external_command(const std::string& name) {
  const auto command = get_commands().find(name);
  return command != get_commands().end() && command->second.define == nullptr;
}

// Replaces this process by the program of the subcommand arguments[1]. Returns only on failure.
int execute_external_command(char** arguments) {
  std::string program =
      posix::get_executable_directory() / fmt::format("interlock-{}", arguments[1]);
  arguments[0] = program.data();
  execv(arguments[0], arguments);
  return report_status(posix::make_file_error("execute", program));
}

int run_command_line(int argument_count, char** arguments) {
  if (const Status status = posix::reserve_standard_descriptors(); !status.is_ok()) {
    return report_status(status);
  }
  if (argument_count > 1 && is_external_command(arguments[1])) {
    return execute_external_command(arguments);
  }
  CLI::App application("Distributed lock manager for database servers that share one disk",
                       "interlock");
  application.set_version_flag("--version", "interlock " INTERLOCK_VERSION);
  application.require_subcommand(0, 1);
  std::map<const CLI::App*, CommandRunner> runners;
  for (const auto& [name, definition] : get_commands()) {
    CLI::App* command = application.add_subcommand(name, definition.description);
    if (definition.define != nullptr) {
      runners[command] = definition.define(*command);
    }
  }
  try {
    application.parse(argument_count, arguments);
  } catch (const CLI::Success& request) {
    return application.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_usage_error(application, error.what());
  }
  if (application.get_subcommands().empty()) {
    return report_usage_error(application, "a subcommand is required");
  }
  return runners.at(application.get_subcommands().front())();
}

}  // namespace
}  // namespace interlock::cli

int main(int argument_count, char** arguments) {
  try {
    return interlock::cli::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    return interlock::cli::report_status(
        {interlock::StatusCode::io_error, interlock::escape_bytes(error.what())});
  }
}
