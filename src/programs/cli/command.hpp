// What every subcommand shares: registration, exit statuses, and the printing of errors and JSON.
//
// A subcommand is one file named *_command.cpp in this directory:
//
//   CommandRunner define_example_command(CLI::App& command) {
//     auto options = std::make_shared<Options>();
//     add_config_option(command, options->config_file);
//     return [options] { return run_example(*options); };
//   }
//   const CommandRegistration kRegistration("example", "What it does", define_example_command);
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <functional>
#include <interlock/types.hpp>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>

namespace interlock::cli {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;  // A failed check, an unhealthy cluster, a run-time error.
inline constexpr int kExitUsage = 2;    // A usage or configuration error.

// The subcommands that both `interlock` and a program of their own list.
inline constexpr const char* kBenchDescription =
    "Measure a workload or a trace, and check what its clients saw";
inline constexpr const char* kCheckDescription =
    "Check recorded client histories against the five promises";
inline constexpr const char* kDemoDescription =
    "Sell train seats on 8 servers through a crash and a pause, then audit the disk";

// Runs after the command line is parsed, and returns the exit status.
using CommandRunner = std::function<int()>;

struct CommandDefinition {
  std::string description;
  // Adds the options to `command`. If null, the program interlock-NAME runs the subcommand.
  CommandRunner (*define)(CLI::App& command);
};

// Every registered subcommand, by name.
std::map<std::string, CommandDefinition>& get_commands();

// Registers a subcommand during static initialization.
struct CommandRegistration {
  CommandRegistration(const char* name, const char* description,
                      CommandRunner (*define)(CLI::App& command));
};

// Adds the option --config FILE. Its default is $INTERLOCK_CONFIG, else
// /etc/interlock/cluster.toml.
void add_config_option(CLI::App& command, std::filesystem::path& config_file);
// Adds the option --ceph-config FILE of a local cluster. Its default is $INTERLOCK_CEPH_CONFIG.
void add_ceph_config_option(CLI::App& command, std::filesystem::path& ceph_config_file);
// Adds the flag --json.
void add_json_flag(CLI::App& command, bool& is_json);

// Prints the message of a failed `status` to standard error. Returns kExitSuccess for ok,
// kExitUsage for invalid_argument, and kExitFailure for any other code.
int report_status(const Status& status);

// Prints `document` to standard output. Bytes that are not UTF-8 become U+FFFD.
void print_json(const nlohmann::json& document);

}  // namespace interlock::cli
