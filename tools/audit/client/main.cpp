// The audit's recording client: one cluster node that runs the workload, and writes its history to
// standard output. It rejoins after it is fenced, and leaves gracefully on SIGTERM.
#include <CLI/CLI.hpp>
#include <csignal>

#include "thread_sessions.hpp"
#include "workload.hpp"

namespace {

std::atomic<bool> is_stop_requested = false;

// Returns whether the incarnation left gracefully.
bool run_incarnation(interlock::Node node, audit::Recorder& recorder,
                     const audit::Workload& workload, std::uint64_t seed) {
  audit::Driver driver(std::move(node), recorder, seed);
  audit::start_bookings(driver, workload);
  audit::start_probes(driver, workload);
  audit::start_episodes(driver, workload);
  audit::start_scans(driver, workload);
  audit::start_overloads(driver);
  audit::start_transactions(driver, workload);
  driver.start_task(audit::inject_stalls(driver, workload));
  const std::vector<std::jthread> threads = audit::start_thread_sessions(driver, workload);
  return driver.run_until_stopped(is_stop_requested);
}

}  // namespace

int main(int argc, char** argv) {
  std::string config_path;
  interlock::NodeId node_id = 0;
  std::uint64_t seed = 1;
  audit::Workload workload;
  CLI::App app("Runs the audit's workload on one node, and prints its history.");
  app.add_option("--config", config_path, "The cluster's configuration file")->required();
  app.add_option("--id", node_id, "This node's ID")->required();
  app.add_option("--seed", seed, "Seed of the workload");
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
  add_count("--sampling-interval", workload.sampling_interval,
            "Record one row, page and table lock in this many");
  CLI11_PARSE(app, argc, argv);

  std::signal(SIGTERM, [](int) { is_stop_requested = true; });
  audit::Recorder recorder;
  recorder.write_record("started", audit::read_clock(), node_id);
  while (!is_stop_requested) {
    auto node = interlock::Node::open(config_path, node_id, {.has_recovery_handler = true});
    if (node.is_ok()) {
      if (run_incarnation(*std::move(node), recorder, workload, seed)) {
        return 0;
      }
    } else if (node.get_status().get_code() != interlock::StatusCode::timeout) {
      recorder.write_record("error", audit::read_clock(), "open", node.get_status().get_message());
      return 1;
    }
  }
  return 0;
}
