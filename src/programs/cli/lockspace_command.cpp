// `interlock lockspace`: creates, changes and lists lockspaces.
#include <fmt/format.h>
#include <pwd.h>
#include <sys/random.h>

#include <boost/algorithm/string.hpp>
#include <charconv>
#include <thread>

#include "admin/client/lockspace_report.hpp"
#include "base/status_macros.hpp"
#include "cli/operator_support.hpp"
#include "cli/settings_copy.hpp"
#include "membership/lockspace_changes.hpp"
#include "posix/system_call.hpp"
#include "protocol/lockspace_access.hpp"

namespace interlock::cli {
namespace {

// How long a change waits for the running members to apply it.
constexpr Duration kLockspaceApplyTimeout = std::chrono::seconds(5);

constexpr auto kLockspaceColumns = std::to_array<admin::Column>({
    {"LOCKSPACE", "lockspace"},
    {"LOCKS", "lock_count"},
    {"MAX/NODE", "max_lock_count"},
    {"TRANSACTIONS", "transaction_count"},
    {"MAX/NODE", "max_transaction_count"},
    {"PENDING", "pending_request_count"},
    {"MAX/NODE", "max_pending_request_count"},
    {"SHARE", "share"},
    {"DISK", "disk_access"},
    {"HANDLER", "has_recovery_handler"},
    {"USERS", "user_ids"},
});

struct LockspaceChangeOptions : RecordChangeOptions {
  std::string name;
  bool is_creation = false;
  std::vector<std::function<void(LockspaceDefinition&)>> changes;  // One for each option.
};

// It has no access to the disk, and few enough locks for any node's memory.
LockspaceDefinition make_initial_lockspace(const std::string& name) {
  return {.name = name,
          .max_lock_count = 1'000'000,
          .max_transaction_count = 100'000,
          .max_pending_request_count = 100'000,
          .disk_access = DiskAccess::none,
          .has_recovery_handler = false};
}

// CLI11 would read an empty argument as 0, and "010" as 8.
std::optional<std::uint32_t> parse_decimal(std::string_view text) {
  std::uint32_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value)
                                                                  : std::nullopt;
}

// The parsers throw std::invalid_argument.

std::uint32_t parse_lockspace_count(const std::string& text) {
  const std::optional<std::uint32_t> count = parse_decimal(text);
  return count ? *count : throw std::invalid_argument("a decimal number without separators");
}

std::optional<std::uint32_t> parse_lockspace_quota(const std::string& text) {
  return text == "configured" ? std::nullopt : std::optional(parse_lockspace_count(text));
}

DiskAccess parse_disk_access(const std::string& text) {
  const auto* const name = std::ranges::find(kDiskAccessNames, text);
  return name != kDiskAccessNames.end()
             ? static_cast<DiskAccess>(name - kDiskAccessNames.begin())
             : throw std::invalid_argument("none, read_only or read_write");
}

bool parse_yes_or_no(const std::string& text) {
  return text == "yes" || (text == "no" ? false : throw std::invalid_argument("yes or no"));
}

std::optional<std::vector<std::uint32_t>> parse_lockspace_users(const std::string& text) {
  if (text == "all") {
    return std::nullopt;
  }
  std::vector<std::string> names;
  if (text != "none") {
    boost::split(names, text, boost::is_any_of(","));
  }
  std::set<std::uint32_t> user_ids;
  for (std::string& name : names) {
    boost::trim(name);
    std::optional<std::uint32_t> user_id = parse_decimal(name);
    if (const passwd* const entry = user_id ? nullptr : ::getpwnam(name.c_str())) {
      user_id = entry->pw_uid;
    }
    if (!user_id || *user_id == static_cast<uid_t>(-1)) {
      throw std::invalid_argument(
          fmt::format("all, none or a list of users; this host has no user \"{}\"", name));
    }
    user_ids.insert(*user_id);
  }
  return std::vector(user_ids.begin(), user_ids.end());
}

template <typename Value, typename Parser>
CLI::Option* add_lockspace_field(CLI::App& command, LockspaceChangeOptions& options,
                                 const std::string& name, Value LockspaceDefinition::*field,
                                 Parser parse, const std::string& description) {
  const auto add_change = [&options, name, field, parse](const std::string& text) {
    try {
      options.changes.emplace_back([field, value = parse(text)](LockspaceDefinition& definition) {
        definition.*field = value;
      });
    } catch (const std::invalid_argument& error) {
      throw CLI::ValidationError(name, fmt::format("\"{}\" is not {}", text, error.what()));
    }
  };
  return command.add_option_function<std::string>(name, add_change, description);
}

// Returns whether `record` has changed.
Result<bool> change_lockspace(const LockspaceChangeOptions& options, LockspaceMarkerSeed seed,
                              MembershipRecord& record) {
  if (record.epoch == 0) {
    return Status(StatusCode::io_error, "no node has ever joined the cluster");
  }
  const LockspaceTable& table = record.lockspaces.value;
  const Result<LockspaceId> lockspace = require_lockspace(table, options.name);
  if (!options.is_creation) {
    INTERLOCK_RETURN_IF_ERROR(lockspace.get_status());
  }
  LockspaceDefinition definition =
      options.is_creation ? make_initial_lockspace(options.name) : table.get_definition(*lockspace);
  for (const auto& change : options.changes) {
    change(definition);
  }
  if (lockspace.is_ok() && definition == table.get_definition(*lockspace)) {
    return false;
  }
  if (lockspace.is_ok() && options.is_creation) {
    return Status(StatusCode::conflict,
                  fmt::format("lockspace {} exists with other settings; change them with "
                              "`interlock lockspace set`",
                              options.name));
  }
  INTERLOCK_RETURN_IF_ERROR(put_lockspace(record, definition, seed));
  return true;
}

// Returns the members that have not read `revision`. A silent one applies it when it next does.
NodeMask wait_for_lockspace_change(admin::ClusterClient& client, const MembershipRecord& record,
                                   std::uint64_t revision) {
  const auto deadline = std::chrono::steady_clock::now() + kLockspaceApplyTimeout;
  NodeMask outdated_nodes = record.get_member_nodes();
  client.select_members(record);
  while (true) {
    bool has_outdated_answer = false;
    for (const auto& [node, report] : client.query_nodes(admin::StatusQuery{false})) {
      has_outdated_answer |= report.record_revision < revision;
      outdated_nodes &= report.record_revision < revision ? admin::kAllNodes : ~get_node_bit(node);
    }
    if (!has_outdated_answer || std::chrono::steady_clock::now() >= deadline) {
      return outdated_nodes;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

std::string format_lockspace_change(const Json& report) {
  std::string text = fmt::format(
      "Lockspace {} {}.\n", admin::format_field(report, "lockspace"),
      report["is_changed"] == true ? "has these settings" : "had these settings already");
  for (const auto& [key, value] : report["settings"].items()) {
    text += fmt::format("  {} = {}\n", key, admin::format_field(report["settings"], key));
  }
  if (!report["outdated_nodes"].empty()) {
    text += fmt::format("These members have not confirmed them, and apply them once they run: {}\n",
                        admin::format_field(report, "outdated_nodes"));
  }
  return text + format_storage_warning(report);
}

int run_lockspace_change(const LockspaceChangeOptions& options, admin::ClusterClient& client) {
  if (const Status status = validate_lockspace_name(options.name); !status.is_ok()) {
    return report_status(status);
  }
  std::array<std::uint8_t, LockspaceMarkerSeed::extent> seed{};
  posix::check_result(::getentropy(seed.data(), seed.size()), "getentropy");
  admin::RecordClient disk(client.get_config(), options.get_timeout());
  Result<bool> is_changed = false;
  const Result<MembershipRecord> record = disk.update_record([&](MembershipRecord& current) {
    is_changed = change_lockspace(options, seed, current);
    return is_changed.is_ok() && *is_changed;
  });
  if (!record.is_ok() || !is_changed.is_ok()) {
    return report_status(record.is_ok() ? is_changed.get_status() : record.get_status());
  }
  const Result<bool> has_copy =
      wait_for_settings_copy(client.get_config(), disk, *record, options.get_timeout());
  if (has_copy.is_ok()) {
    const LockspaceTable& table = record->lockspaces.value;
    const NodeMask outdated_nodes =
        wait_for_lockspace_change(client, *record, disk.get_updated_revision());
    print_report(options,
                 {{"lockspace", options.name},
                  {"settings", admin::make_definition_json(
                                   table.get_definition(*require_lockspace(table, options.name)))},
                  {"is_changed", *is_changed},
                  {"outdated_nodes", admin::list_nodes(outdated_nodes)},
                  {"is_safely_stored", *has_copy}},
                 format_lockspace_change);
  }
  return report_status(has_copy.get_status());
}

CommandRunner define_lockspace_change(CLI::App& command, bool is_creation) {
  using Definition = LockspaceDefinition;
  auto options = std::make_shared<LockspaceChangeOptions>();
  options->is_creation = is_creation;
  command.add_option("name", options->name, "The lockspace")->required();
  add_lockspace_field(command, *options, "--users", &Definition::user_ids, parse_lockspace_users,
                      "Who may open it: all, none, or user names and IDs, separated by commas")
      ->type_name("USERS")
      ->required(is_creation);
  for (const auto& [name, field, noun] :
       {std::tuple("--max-lock-count", &Definition::max_lock_count, "locks, held or pending,"),
        std::tuple("--max-transaction-count", &Definition::max_transaction_count, "transactions"),
        std::tuple("--max-pending-request-count", &Definition::max_pending_request_count,
                   "requests without an outcome")}) {
    add_lockspace_field(command, *options, name, field, parse_lockspace_quota,
                        fmt::format("The most {} on each node", noun))
        ->type_name("COUNT");
  }
  add_lockspace_field(command, *options, "--share", &Definition::share, parse_lockspace_count,
                      "Its weight in the division of each node's time, initially 100")
      ->type_name("WEIGHT");
  add_lockspace_field(command, *options, "--disk-access", &Definition::disk_access,
                      parse_disk_access, "none, read_only or read_write")
      ->type_name("ACCESS");
  add_lockspace_field(command, *options, "--recovery-handler", &Definition::has_recovery_handler,
                      parse_yes_or_no, "Whether each recovery awaits a handler in this lockspace")
      ->type_name("yes|no");
  return define_operator_command(command, *options, [options](admin::ClusterClient& client) {
    return run_lockspace_change(*options, client);
  });
}

int list_lockspaces(const OperatorOptions& options, admin::ClusterClient& client) {
  client.survey_cluster();
  const admin::Survey& survey = client.get_survey();
  if (survey.newest.revision == 0 && !survey.disk.is_ok()) {
    return report_status(survey.disk.get_status());
  }
  return print_node_report(options, survey,
                           {{"lockspaces", admin::make_lockspaces_json(nullptr, survey)}},
                           [](const Json& report) {
                             return admin::format_table(report["lockspaces"], kLockspaceColumns);
                           });
}

CommandRunner define_lockspace_command(CLI::App& command) {
  command.require_subcommand(1);
  CLI::App* const create_command = command.add_subcommand("create", "Add a lockspace");
  CLI::App* const set_command =
      command.add_subcommand("set", "Change the given settings of a lockspace");
  CLI::App* const list_command =
      command.add_subcommand("list", "Show each lockspace's settings and use");
  const CommandRunner run_create = define_lockspace_change(*create_command, /*is_creation=*/true);
  const CommandRunner run_set = define_lockspace_change(*set_command, /*is_creation=*/false);
  auto list_options = std::make_shared<OperatorOptions>();
  const CommandRunner run_list = define_operator_command(
      *list_command, *list_options, [list_options](admin::ClusterClient& client) {
        return list_lockspaces(*list_options, client);
      });
  return [=] {
    return create_command->parsed() ? run_create() : set_command->parsed() ? run_set() : run_list();
  };
}

const CommandRegistration kLockspaceCommand("lockspace", "Create, change and list lockspaces",
                                            define_lockspace_command);

}  // namespace
}  // namespace interlock::cli
