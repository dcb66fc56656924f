// INFO: `key:value` lines in sections, as in Redis.
#include <fmt/format.h>
#include <unistd.h>

#include <array>

#include "base/statistics_fields.hpp"
#include "runtime/server_hooks.hpp"
#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/connection_set.hpp"

namespace interlock::server {
namespace {

template <typename Value>
void append_field(std::string& text, std::string_view key, const Value& value) {
  text += fmt::format("{}:{}\r\n", key, value);
}

void append_server_fields(std::string& text, const ServerState& server) {
  const Duration uptime = std::chrono::steady_clock::now() - server.start_time;
  append_field(text, "interlock_version", INTERLOCK_VERSION);
  append_field(text, "process_id", ::getpid());
  append_field(text, "uptime_in_seconds", uptime / std::chrono::seconds(1));
}

void append_client_fields(std::string& text, const ServerState& server) {
  append_field(text, "connected_clients", server.connection_count);
  append_field(text, "maxclients", server.max_connection_count);
  append_field(text, "total_connections_received", server.accepted_connection_count);
  append_field(text, "rejected_connections", server.rejected_connection_count);
  append_field(text, "io_threads", server.connections->get_io_thread_count());
  append_field(text, "total_commands_processed", server.command_count);
}

void append_cluster_fields(std::string& text, const ServerState& server) {
  const LockService* service = server.service.get();
  const Membership membership = service ? service->node.get_membership() : Membership{};
  std::vector<NodeId> member_ids;
  member_ids.reserve(membership.members.size());
  for (const Incarnation& member : membership.members) {
    member_ids.push_back(member.node);
  }
  append_field(text, "node", server.node_id);
  append_field(text, "state", service ? "member" : "joining");
  append_field(text, "incarnation", service ? service->node.get_incarnation().number : 0);
  append_field(text, "epoch", membership.epoch);
  append_field(text, "protocol_version", service ? get_protocol_version(server.service->node) : 0);
  append_field(text, "members", member_ids.size());
  append_field(text, "member_ids", fmt::format("{}", fmt::join(member_ids, ",")));
  append_field(text, "unrecovered", membership.unrecovered.size());
  append_field(text, "rebuilding", int{membership.is_rebuilding});
  append_field(text, "lease_valid", int{server.is_lease_valid});
  append_field(text, "rejoin_count", server.rejoin_count);
}

void append_statistics_fields(std::string& text, const ServerState& server) {
  const Statistics statistics =
      server.service ? server.service->node.get_statistics() : Statistics{};
#define INTERLOCK_APPEND_STATISTIC(name) append_field(text, #name, statistics.name);
  INTERLOCK_FOR_EACH_STATISTIC(INTERLOCK_APPEND_STATISTIC)
#undef INTERLOCK_APPEND_STATISTIC
}

struct Section {
  std::string_view keyword;
  std::string_view title;
  void (*append_fields)(std::string& text, const ServerState& server);
};

constexpr auto kSections = std::to_array<Section>({
    {"SERVER", "Server", append_server_fields},
    {"CLIENTS", "Clients", append_client_fields},
    {"CLUSTER", "Cluster", append_cluster_fields},
    {"STATS", "Stats", append_statistics_fields},
});

bool is_section_selected(const Section& section, Arguments arguments) {
  return arguments.empty() ||
         std::any_of(arguments.begin(), arguments.end(), [&](std::string_view argument) {
           return matches_keyword(argument, section.keyword) || matches_keyword(argument, "ALL") ||
                  matches_keyword(argument, "EVERYTHING") || matches_keyword(argument, "DEFAULT");
         });
}

}  // namespace

Progress run_info(ClientSession& session, Arguments arguments) {
  std::string text;
  for (const Section& section : kSections) {
    if (is_section_selected(section, arguments)) {
      text += fmt::format("{}# {}\r\n", text.empty() ? "" : "\r\n", section.title);
      section.append_fields(text, session.get_server());
    }
  }
  session.get_writer().write_string(text);
  return Progress::done;
}

}  // namespace interlock::server
