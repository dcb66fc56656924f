// The parts of a cluster on this host: its directory, its disk and its node processes.
#pragma once

#include <filesystem>
#include <vector>

#include "cluster/child_process.hpp"
#include "config/cluster_config.hpp"

namespace interlock {

// The `interlock` program in the directory of the running program.
std::filesystem::path get_interlock_program();

// Returns directory/cluster.toml.
std::filesystem::path get_config_file(const std::filesystem::path& directory);

// Creates `directory`, its configuration and its key. If the configuration exists, loads it, and
// fails unless it has node_count nodes and voter_count voters. Keep the result while the cluster
// runs: it holds the reservation of the ports. With `ceph_config_file`, a new cluster with voters
// gets an RBD image in the pool `interlock`.
Result<ClusterConfig> prepare_local_cluster(const std::filesystem::path& directory,
                                            std::size_t node_count, std::size_t voter_count = 1,
                                            const std::filesystem::path& ceph_config_file = {});

// Runs `interlock disk`, and returns once it serves. `log_file` is as in SpawnOptions.
Result<ChildProcess> start_disk(const std::filesystem::path& config_file,
                                const std::filesystem::path& log_file = {});

// Runs `interlock voter`, and returns once it listens.
Result<ChildProcess> start_voter(const std::filesystem::path& config_file, std::size_t voter_id,
                                 const std::filesystem::path& log_file = {});

// Starts every voter, with its log in log_directory/voter-ID.log. Runs `interlock format` if none
// has a state file.
Result<std::vector<ChildProcess>> start_voters(const std::filesystem::path& config_file,
                                               const std::filesystem::path& log_directory);

// Runs `interlock node`, and returns without waiting for it to join.
Result<ChildProcess> start_node(const std::filesystem::path& config_file, NodeId node,
                                const std::filesystem::path& log_file = {});

// Runs `interlock confirm-image`, and returns at once. It lets the next node that waits for stopped
// nodes start without them.
Result<ChildProcess> start_image_confirmation(const std::filesystem::path& config_file,
                                              const std::filesystem::path& log_file = {});

// Returns "NAME exited with status N", and the last line of `log_file` if it has one.
std::string describe_exit(std::string_view name, int exit_status,
                          const std::filesystem::path& log_file);

// Stops the processes concurrently, as ChildProcess::stop() does.
void stop_processes(std::vector<ChildProcess>& processes,
                    Duration timeout = ChildProcess::kDefaultStopTimeout);

}  // namespace interlock
