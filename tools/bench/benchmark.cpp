#include "bench/benchmark.hpp"

#include <unistd.h>

#include "bench/booking/booking_run.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"
#include "bench/report.hpp"
#include "bench/worker.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::bench {
namespace {

nlohmann::json run_plan(const Plan& plan) {
  if (plan.options.workload == WorkloadKind::durable_booking) {
    return run_durable_booking(plan);
  }
  std::filesystem::create_directories(plan.history_directory);
  return make_report(plan,
                     plan.is_across_hosts() ? run_across_hosts(plan) : run_local_cluster(plan));
}

}  // namespace

Result<nlohmann::json> run_benchmark(const Options& options) {
  install_interruption_handler();
  try {
    const posix::TemporaryDirectory directory;
    Plan plan = make_plan(options, directory.get_path());
    nlohmann::json report = run_plan(plan);
    int run_index = 0;
    for (const BackendKind backend : options.compared_backends) {
      const std::filesystem::path run_directory =
          directory.get_path() / std::to_string(++run_index);
      plan.options.backend = backend;
      plan.history_directory = run_directory / "history";
      plan.config_file = plan.is_across_hosts() ? plan.config_file : run_directory / "cluster.toml";
      report["comparisons"].push_back(run_plan(plan));
    }
    return report;
  } catch (const Failure& failure) {
    return Status(failure.get_code(), failure.what());
  } catch (const std::exception& error) {
    return Status(StatusCode::io_error, error.what());
  }
}

bool is_report_clean(const nlohmann::json& report) {
  const nlohmann::json comparisons = report.value("comparisons", nlohmann::json::array());
  const nlohmann::json& violation_count = report.at("violation_count");
  return (violation_count.is_null() || violation_count == 0) &&
         std::all_of(comparisons.begin(), comparisons.end(), is_report_clean);
}

Status run_worker_process(const std::filesystem::path& work_directory, NodeId node,
                          int state_descriptor) {
  try {
    const Plan plan = load_plan(work_directory);
    const SharedRunState state(state_descriptor);
    Worker worker(plan, node, state);
    worker.run_node();
    state->controls.at(node).has_finished = true;
    // The node stays a member until the coordinator kills it, so that no rebuild starts.
    while (state->controls.at(node).incarnation_number != 0) {
      ::pause();
    }
    return {};
  } catch (const std::exception& error) {
    return {StatusCode::io_error, error.what()};
  }
}

}  // namespace interlock::bench
