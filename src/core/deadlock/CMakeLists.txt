interlock_add_component(deadlock
  SOURCES acyclic_graph.cpp bulk_selector.cpp cancel_plan.cpp confirmation_log.cpp
          cycle_search.cpp exact_selector.cpp overlap_cover.cpp
          deadlock_detector.cpp detection_round.cpp resolver.cpp resolver_election.cpp
          report_collector.cpp round_part.cpp round_reports.cpp round_task.cpp
          round_analysis.cpp survivor_graph.cpp survivor_search.cpp victim_registry.cpp
          victim_selector.cpp
          wait_chain_lengths.cpp wait_for_graph.cpp wait_for_graph_ranges.cpp wait_reporter.cpp
          wait_table.cpp
  LIBRARIES interlock_lock)

if(INTERLOCK_BUILD_TESTS)
  interlock_add_component(deadlock_testing
    SOURCES testing/fake_cluster.cpp testing/fake_wait_source.cpp testing/scenario.cpp
    LIBRARIES interlock_deadlock)
  interlock_add_test(deadlock SHARDS 3 SOURCES deadlock_detector_test.cpp resolver_election_test.cpp
                                      victim_rules_test.cpp acyclic_graph_test.cpp
                                      range_graph_test.cpp
                     LIBRARIES interlock_deadlock_testing)
  interlock_add_test(deadlock_property SHARDS 6 SOURCES deadlock_property_test.cpp
                     LIBRARIES interlock_deadlock_testing rapidcheck
                     SHARD_ENVIRONMENT RC_PARAMS=max_success=5000)
  interlock_add_test(deadlock_engine SHARDS 4
                     SOURCES conversion_deadlock_test.cpp deadlock_engine_test.cpp
                             dense_engine_test.cpp
                     LIBRARIES interlock_deadlock_testing interlock_posix interlock_simulator)
  add_executable(deadlock_benchmark testing/deadlock_benchmark.cpp)
  target_link_libraries(deadlock_benchmark PRIVATE interlock_deadlock_testing benchmark::benchmark)
endif()
