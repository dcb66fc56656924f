# The trace parser and the statistics, which need no cluster.
interlock_add_component(bench_input
  SOURCES failure.cpp fault.cpp results.cpp trace/spool.cpp trace/trace_parser.cpp
  LIBRARIES interlock_history interlock_posix)

interlock_add_component(bench
  SOURCES backends/connection_set.cpp backends/echo_backend.cpp backends/interlock_backend.cpp
          backends/sockets.cpp backends/spin_policy.cpp backends/valkey_backend.cpp
          backends/valkey_server.cpp benchmark.cpp booking/booking_run.cpp
          booking/booking_server.cpp booking/buyers.cpp booking/order_generator.cpp
          config_settings.cpp exchange.cpp
          history_check.cpp host_run.cpp interruption.cpp load_run.cpp local_run.cpp meter.cpp
          local_services.cpp network_faults.cpp page_cache.cpp
          plan.cpp plan_file.cpp process_usage.cpp recovery_tracker.cpp report.cpp run_state.cpp
          sessions/api_client.cpp sessions/blocking_session.cpp sessions/dispatcher.cpp
          sessions/executor.cpp sessions/session_memory.cpp sessions/session_pool.cpp
          sessions/session_processes.cpp sessions/socket_client.cpp sessions/worker_group.cpp
          signal_timers.cpp slow_faults.cpp text_report.cpp usage_sampler.cpp worker.cpp
          workloads/arrivals.cpp workloads/contention.cpp
          workloads/deadlocks.cpp workloads/hot_table.cpp workloads/large_deadlocks.cpp
          workloads/name_encoding.cpp workloads/national.cpp workloads/probes.cpp
          workloads/journeys.cpp workloads/resident_locks.cpp
          workloads/ticketing.cpp workloads/trace_replay.cpp workloads/workloads.cpp
  LIBRARIES interlock_bench_input interlock_checker interlock_cluster interlock_history
            interlock_ticketing_cluster interlock_runtime interlock_server
            nlohmann_json::nlohmann_json PkgConfig::hiredis)

interlock_add_subcommand_program(bench SOURCES bench_command.cpp LIBRARIES interlock_bench)

interlock_add_test(bench
  SOURCES recovery_tracker_test.cpp statistics_test.cpp trace/trace_parser_test.cpp
          workloads/national_test.cpp workloads/workloads_test.cpp
  LIBRARIES interlock_bench)
