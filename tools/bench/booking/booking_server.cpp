#include "bench/booking/booking_run.hpp"
#include "bench/network_faults.hpp"
#include "ticketing/server.hpp"

namespace interlock::bench {

Status run_booking_server(const std::filesystem::path& work_directory, NodeId node_id,
                          int state_descriptor, int socket) try {
  const Plan plan = load_plan(work_directory);
  const SharedRunState state(state_descriptor);
  NetworkFaultThread fault_thread(*state, node_id);
  const auto set_node = [&](Node* node) {
    state->controls.at(node_id).incarnation_number = node ? node->get_incarnation().number : 0;
    fault_thread.set_node(node);
  };
  ticketing::ServerOptions options = {plan.config_file, node_id, socket};
  options.database.cache.moves_pages_through_disk = plan.options.moves_pages_through_disk;
  options.database.test = {.skips_row_locks = plan.options.skips_row_locks,
                           .skips_recovery = plan.options.skips_recovery,
                           .on_node_change = set_node};
  set_node(nullptr);
  return ticketing::run_server(options);
} catch (const std::exception& error) {
  return {StatusCode::io_error, error.what()};
}

}  // namespace interlock::bench
