// The audit's recording client: a node, or a process attached to one, that runs the workload and
// writes its history to standard output. It rejoins after it is fenced, and leaves on SIGTERM.
#include <CLI/CLI.hpp>
#include <csignal>

#include "thread_sessions.hpp"
#include "workload.hpp"

namespace {

std::atomic<bool> is_stop_requested = false;

struct ClientOptions {
  std::string config_path;
  interlock::NodeId node_id = 0;
  std::string socket_path;  // Empty unless the client attaches.
  bool is_secondary = false;
  std::uint64_t seed = 1;
};

// Returns nothing while the node is not a member, and sets `has_failed` if no retry can help.
std::optional<interlock::Node> open_node(const ClientOptions& options, audit::Recorder& recorder,
                                         bool& has_failed) {
  using interlock::StatusCode;
  const bool is_attached = !options.socket_path.empty();
  auto node = is_attached ? interlock::Node::attach(options.socket_path)
                          : interlock::Node::open(options.config_path, options.node_id,
                                                  {.has_recovery_handler = true});
  if (node.is_ok()) {
    return *std::move(node);
  }
  const StatusCode code = node.get_status().get_code();
  has_failed = code != StatusCode::timeout &&
               !(is_attached && (code == StatusCode::io_error || code == StatusCode::retryable));
  if (has_failed) {
    recorder.write_record("error", audit::read_clock(), "open", node.get_status().get_message());
  }
  return std::nullopt;
}

// Returns whether the incarnation left gracefully.
bool run_incarnation(interlock::Node node, audit::Recorder& recorder,
                     const audit::Workload& workload, const ClientOptions& options) {
  audit::Driver driver(std::move(node), recorder, options.seed);
  if (!workload.is_attached || options.is_secondary) {
    driver.start_task(audit::run_recovery_handler(driver, workload));
  }
  if (!options.is_secondary) {
    audit::start_bookings(driver);
    audit::start_pages(driver, workload);
    audit::start_episodes(driver, workload);
    audit::start_overloads(driver);
    driver.start_task(audit::inject_thrashing(driver, workload));
  }
  audit::start_probes(driver, workload);
  audit::start_scans(driver, workload);
  audit::start_journeys(driver, workload);
  audit::start_transactions(driver, workload);
  driver.start_task(audit::inject_stalls(driver, workload));
  const std::vector<std::jthread> threads = audit::start_thread_sessions(driver, workload);
  const std::jthread orphan_thread = audit::start_orphan_session(driver);
  // No recovery follows the leave of an attached process.
  return driver.run_until_stopped(is_stop_requested, workload.is_attached);
}

}  // namespace

int main(int argc, char** argv) {
  ClientOptions options;
  audit::Workload workload;
  CLI::App app("Runs the audit's workload on one node, and prints its history.");
  app.add_option("--config", options.config_path, "The cluster's configuration file")->required();
  app.add_option("--id", options.node_id, "This node's ID")->required();
  app.add_option("--seed", options.seed, "Seed of the workload");
  CLI::Option* attach =
      app.add_option("--attach", options.socket_path, "Attach to the node at this socket");
  app.add_flag("--secondary", options.is_secondary,
               "Be the recovery handler, and omit the parts that last for the whole incarnation")
      ->needs(attach);
  app.add_option("--fault-directory", workload.fault_directory,
                 "Where files request faults of the application");
  const auto add_count = [&](const char* name, int& count, const char* description) {
    app.add_option(name, count, description)->check(CLI::PositiveNumber)->capture_default_str();
  };
  add_count("--nodes", workload.node_count, "Nodes in the cluster");
  add_count("--sessions", workload.session_count, "Sessions on this node");
  add_count("--threads", workload.thread_count, "Further sessions, with a thread each");
  add_count("--rate", workload.request_rate, "Requests per second on this node");
  add_count("--pages", workload.page_count, "Locks that this node holds throughout");
  add_count("--persistent-interval", workload.persistent_interval,
            "One page lock in this many is persistent");
  add_count("--sampling-interval", workload.sampling_interval,
            "Record one row, page and table lock in this many");
  CLI11_PARSE(app, argc, argv);
  workload.is_attached = !options.socket_path.empty();

  std::signal(SIGTERM, [](int) { is_stop_requested = true; });
  audit::Recorder recorder;
  recorder.write_record("started", audit::read_clock(), options.node_id);
  bool has_failed = false;
  while (!is_stop_requested && !has_failed) {
    std::optional<interlock::Node> node = open_node(options, recorder, has_failed);
    if (node && run_incarnation(*std::move(node), recorder, workload, options)) {
      break;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return has_failed ? 1 : 0;
}
