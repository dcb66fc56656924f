#include "cli/operator_support.hpp"

#include <fmt/core.h>

#include <charconv>
#include <thread>

#include "admin/node_exchange.hpp"
#include "base/text.hpp"
#include "cli/acceptance_survey.hpp"
#include "cli/decimal_option.hpp"
#include "protocol/lockspace_access.hpp"

namespace interlock::cli {
namespace {

CLI::Option* add_name_option(CLI::App& command, std::string& prefix, bool& selects_whole_name,
                             bool is_whole_name) {
  const std::string name = is_whole_name ? "--name" : "--prefix";
  const auto set_prefix = [&prefix, &selects_whole_name, name,
                           is_whole_name](const std::string& text) {
    prefix = parse_escaped_text(name, text, "a name", /*may_be_empty=*/!is_whole_name);
    selects_whole_name = is_whole_name;
  };
  return command.add_option_function<std::string>(
      name, set_prefix,
      is_whole_name ? R"(Only this resource, written as it is printed (\\ and \xNN))"
                    : "Only the resources whose names start with this");
}

std::uint64_t count_locks(admin::ClusterClient& client, const admin::LocksQuery& query) {
  std::uint64_t lock_count = 0;
  for (const auto& [node, list] : client.query_nodes(query)) {
    lock_count += list.match_count;
  }
  return lock_count;
}

std::vector<NodeConfig> list_member_nodes(const MembershipRecord& record) {
  std::vector<NodeConfig> nodes;
  for (const MemberEntry& member : record.members) {
    if (const Result<Address> address = parse_address(member.address); address.is_ok()) {
      nodes.push_back({.id = get_node(member.id), .address = *address});
    }
  }
  return nodes;
}

}  // namespace

CommandRunner define_operator_command(CLI::App& command, OperatorOptions& options,
                                      std::function<int(admin::ClusterClient& client)> run) {
  add_config_option(command, options.config_file);
  add_json_flag(command, options.is_json);
  command.add_option("--timeout", options.timeout_ms, "How long a node or the disk may be silent")
      ->transform(remove_leading_zeros)
      ->type_name("MS")
      ->check(CLI::Range(1, 600'000))
      ->capture_default_str();
  return [&options, run = std::move(run)] {
    const Result<ClusterConfig> config = load_config(options.config_file);
    const Result<std::vector<PresharedKey>> keys =
        config.is_ok() ? load_keys(config->key_file) : config.get_status();
    if (!keys.is_ok()) {
      return report_status(keys.get_status());
    }
    admin::ClusterClient client(*config, *keys, options.get_timeout());
    return run(client);
  };
}

void add_limit_option(CLI::App& command, std::uint32_t& limit, std::uint32_t max_limit,
                      const std::string& description) {
  command.add_option("--limit", limit, description)
      ->transform(remove_leading_zeros)
      ->type_name("COUNT")
      ->check(CLI::Range(1U, max_limit))
      ->capture_default_str();
}

CLI::Option* add_node_option(CLI::App& command, const std::string& name,
                             std::optional<NodeId>& node, const std::string& description) {
  // CLI11 would read an empty argument as 0, and "010" as 8.
  const auto parse_node = [&node, name](const std::string& text) {
    NodeId id = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), id);
    if (error != std::errc() || end != text.data() + text.size() || id >= kMaxNodeCount) {
      throw CLI::ValidationError(
          name, fmt::format("\"{}\" is not a node ID from 0 to {}", text, kMaxNodeCount - 1));
    }
    node = id;
  };
  return command.add_option_function<std::string>(name, parse_node, description)->type_name("ID");
}

CLI::Option* add_transaction_option(CLI::App& command, const std::string& name,
                                    std::optional<TransactionId>& transaction,
                                    const std::string& description) {
  const auto parse_transaction = [&transaction, name](const std::string& text) {
    transaction = parse_transaction_id(text);
    if (!transaction) {
      throw CLI::ValidationError(
          name, fmt::format("\"{}\" is not a transaction ID of 32 hexadecimal digits", text));
    }
  };
  return command.add_option_function<std::string>(name, parse_transaction, description)
      ->type_name("ID");
}

std::string parse_escaped_text(const std::string& option_name, const std::string& text,
                               std::string_view noun, bool may_be_empty) {
  static_assert(kMaxGlobalIdSize == kMaxNameSize);
  const std::optional<std::string> bytes = unescape_bytes(text);
  if (!bytes) {
    throw CLI::ValidationError(option_name,
                               "a backslash must precede another, or x and 2 hex digits");
  }
  if (bytes->size() > kMaxNameSize || (!may_be_empty && bytes->empty())) {
    throw CLI::ValidationError(option_name, fmt::format("{} has 1 to {} bytes, not {}", noun,
                                                        kMaxNameSize, bytes->size()));
  }
  return *bytes;
}

void add_name_options(CLI::App& command, std::string& prefix, bool& is_whole_name) {
  CLI::Option* name_option = add_name_option(command, prefix, is_whole_name, true);
  add_name_option(command, prefix, is_whole_name, false)->excludes(name_option);
}

void add_lockspace_option(CLI::App& command, std::string& lockspace,
                          const std::string& description) {
  const auto set_lockspace = [&lockspace](const std::string& text) {
    if (const Status status = validate_lockspace_name(text); !status.is_ok()) {
      throw CLI::ValidationError("--lockspace", status.get_message());
    }
    lockspace = text;
  };
  command.add_option_function<std::string>("--lockspace", set_lockspace, description)
      ->type_name("NAME");
}

Result<std::string> survey_and_qualify_name(admin::ClusterClient& client,
                                            std::string_view lockspace, std::string_view name) {
  client.survey_cluster();
  const LockspaceTable& table = admin::get_lockspaces(client.get_survey());
  const Result<LockspaceId> id = require_lockspace(table, lockspace);
  INTERLOCK_RETURN_IF_ERROR(id.get_status());
  return table.qualify_name(*id, name);
}

Status check_lockspace_filter(const admin::Survey& survey, std::string_view lockspace) {
  return lockspace.empty()
             ? Status()
             : require_lockspace(admin::get_lockspaces(survey), lockspace).get_status();
}

std::string format_owner(const Json& lock) {
  const std::string label = lock["label"];
  if (lock.value("state", "") == "orphan") {
    return fmt::format("an orphan of {}{}, without a session",
                       admin::format_field(lock, "transaction"),
                       label.empty() ? "" : " (" + label + ")");
  }
  return fmt::format("{} on node {}{}, pid {} on {}", admin::format_field(lock, "transaction"),
                     admin::format_field(lock, "node"), label.empty() ? "" : " (" + label + ")",
                     admin::format_field(lock, "pid"), admin::format_field(lock, "host"));
}

std::string format_orphan_advice(const Json& report) {
  return fmt::format(
      "Transaction {} has orphan locks, which no session holds and no eviction ends. If `interlock "
      "prepared` lists it, decide it with `interlock adopt-prepared` or `interlock end-prepared`. "
      "Otherwise run `interlock purge`.\n",
      admin::format_field(report, "transaction"));
}

void print_report(const OperatorOptions& options, const Json& report,
                  const TextFormatter& format_text) {
  if (options.is_json) {
    print_json(report);
  } else {
    fmt::print("{}", format_text(report));
  }
}

int print_node_report(const OperatorOptions& options, const admin::Survey& survey, Json report,
                      const TextFormatter& format_text) {
  admin::split_qualified_names(admin::get_lockspaces(survey), report);
  report.update(admin::make_coverage_json(survey));
  print_report(options, report,
               [&](const Json& marked) { return format_text(marked) + format_coverage(marked); });
  return get_coverage_exit_status(survey);
}

int get_coverage_exit_status(const admin::Survey& survey) {
  bool has_answer = false;
  for (const auto& [id, node] : survey.nodes) {
    if (!node.error.empty() && survey.is_member(id)) {
      return kExitFailure;
    }
    has_answer = has_answer || node.error.empty();
  }
  return has_answer ? kExitSuccess : kExitFailure;
}

std::string format_coverage(const Json& report) {
  std::string text;
  for (const Json& node : report["unanswered_nodes"]) {
    text += fmt::format("Partial result: node {} at {}{} did not answer: {}\n", node["node"].dump(),
                        admin::format_field(node, "address"),
                        node["is_member"] == false ? " (not a member)" : "",
                        admin::format_field(node, "error"));
  }
  return text;
}

Json get_node_host(const admin::Survey& survey, NodeId node) {
  const auto entry = survey.nodes.find(node);
  return entry == survey.nodes.end() ? Json() : Json(escape_bytes(entry->second.address.host));
}

std::uint64_t count_transaction_orphans(admin::ClusterClient& client, TransactionId transaction) {
  return count_locks(client, {.transaction = transaction, .selects_orphans_only = true});
}

std::uint64_t count_transaction_locks(admin::ClusterClient& client, TransactionId transaction) {
  const std::uint64_t orphan_count = count_transaction_orphans(client, transaction);
  return std::max(count_locks(client, {.transaction = transaction}), orphan_count) - orphan_count;
}

Status require_image_backend(const ClusterConfig& config) {
  return config.has_voters()
             ? Status(StatusCode::invalid_argument,
                      "this command is for disk.backend = image, and the cluster has voters")
             : Status();
}

Result<MembershipRecord> change_node(
    admin::RecordClient& disk, const ClusterConfig& config, NodeId node,
    const std::function<bool(MembershipRecord&, WallTime)>& change) {
  bool is_known = false;
  Result<MembershipRecord> result = disk.update_record([&](MembershipRecord& record) {
    NodeMask recorded_nodes = record.get_member_nodes() | record.excluded_nodes;
    for (const MembershipEvent& event : record.events) {
      recorded_nodes |= get_node_bit(get_node(event.member));
    }
    is_known = config.find_node(node) != nullptr || (recorded_nodes & get_node_bit(node)) != 0;
    return is_known && change(record, std::chrono::system_clock::now());
  });
  if (result.is_ok() && !is_known) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("node {} is neither configured nor in the membership record", node));
  }
  return result;
}

bool has_answering_member(const ClusterConfig& config, const MembershipRecord& record) {
  const auto answers =
      request_node_reports(config, list_member_nodes(record), std::chrono::seconds(3));
  return !answers.is_ok() || std::ranges::any_of(*answers, [](const Result<std::string>& answer) {
    return admin::decode_answer<admin::NodeReport>(answer).is_member() ||
           answer.get_status().get_message().find(admin::kVersionRefusal) != std::string::npos;
  });
}

Result<bool> wait_for_record_copies(const ClusterConfig& config, const admin::RecordClient& disk,
                                    const MembershipRecord& record) {
  using namespace std::chrono_literals;
  if (config.has_voters()) {
    return true;  // Two hosts have stored it already.
  }
  std::vector<NodeConfig> nodes = list_member_nodes(record);
  for (const NodeConfig& node : config.nodes) {
    if (record.find_member(node.id) == nullptr) {
      nodes.push_back(node);
    }
  }
  const auto deadline = std::chrono::steady_clock::now() + 2s;
  bool has_copy = false;
  while (!nodes.empty() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(20ms);
    const auto answers = request_node_reports(config, nodes, 250ms);
    if (!answers.is_ok()) {
      continue;
    }
    NodeMask finished_nodes = 0;
    NodeMask answering_members = 0;
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const Result<std::string>& answer = (*answers)[index];
      const auto report = admin::decode_answer<admin::NodeReport>(answer);
      // The revisions of another copy of the image are not comparable.
      const bool is_current =
          report.requested_disk_run_id == disk.get_run_id() &&
          std::max(report.record_revision, report.image_wait ? report.image_wait->record_revision
                                                             : 0) >= disk.get_updated_revision();
      has_copy |= is_current;
      if (is_current || answer.get_status().get_code() == admin::kConnectionRefusedCode) {
        finished_nodes |= get_node_bit(nodes[index].id);
      }
      answering_members |= report.is_member() ? get_node_bit(nodes[index].id) : 0;
    }
    // A silent or joining node is awaited only while no node has the record.
    finished_nodes |= has_copy ? ~answering_members : 0;
    std::erase_if(nodes, [finished_nodes](const NodeConfig& entry) {
      return (finished_nodes & get_node_bit(entry.id)) != 0;
    });
  }
  if (has_copy || std::ranges::all_of(nodes, [&record](const NodeConfig& node) {
        return (record.excluded_nodes & get_node_bit(node.id)) != 0;
      })) {
    return has_copy;
  }
  return Status(
      StatusCode::timeout,
      "the change is in effect, but not safely stored: no node has read it within 2 s, so it "
      "would be lost with the image. Repeat the command once a node answers");
}

std::string format_storage_warning(const Json& report) {
  return report.value("is_safely_stored", true) ? ""
                                                : "The change is not safely stored: no member "
                                                  "runs, so only the image holds it, and it "
                                                  "would be lost with the image.\n";
}

}  // namespace interlock::cli
