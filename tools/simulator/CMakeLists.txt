if(NOT INTERLOCK_BUILD_TESTS)
  return()
endif()

interlock_add_component(simulator
  SOURCES batch.cpp seed_features.cpp simulation.cpp
          checks/contention_checker.cpp checks/deadlock_checker.cpp checks/exclusion_checker.cpp
          checks/fault_log.cpp checks/history.cpp checks/notice_checker.cpp
          checks/order_checker.cpp checks/outcome_checker.cpp checks/value_checker.cpp
          checks/orphan_model.cpp checks/token_checker.cpp checks/wait_graph.cpp
          checks/arbiter_checker.cpp cluster/simulated_voters.cpp scenario/voter_fault_schedule.cpp
          cluster/message_text.cpp cluster/simulated_cluster.cpp cluster/simulated_disk.cpp
          cluster/simulated_log_area.cpp cluster/simulated_network.cpp
          scenario/checked_cluster.cpp scenario/client.cpp scenario/event_recorder.cpp
          scenario/fault_injector.cpp scenario/orphan_resolver.cpp scenario/page_workload.cpp
          scenario/handoff_fault_schedule.cpp
          scenario/lockspace_client.cpp scenario/lockspace_schedule.cpp
          scenario/fault_schedule.cpp scenario/recovery_handler.cpp scenario/workload.cpp
          scenario/workload_profile.cpp scenario/scripted_cluster.cpp scenario/upgrade_schedule.cpp
          scenario/fence_schedule.cpp scenario/role_change_schedule.cpp checks/witness_checker.cpp
          checks/demand_checker.cpp checks/submission_checker.cpp
  LIBRARIES interlock_arbiter interlock_engine interlock_lock_log_testing Threads::Threads)
target_compile_definitions(interlock_simulator INTERFACE
  INTERLOCK_KNOWN_ISSUES_FILE="${PROJECT_SOURCE_DIR}/README.md")

add_executable(interlock-simulator main.cpp)
target_link_libraries(interlock-simulator PRIVATE interlock_simulator CLI11::CLI11)
add_executable(interlock-limits-bench limits/main.cpp limits/shapes.cpp limits/timed_cluster.cpp)
target_link_libraries(interlock-limits-bench PRIVATE interlock_simulator CLI11::CLI11)

interlock_add_test(simulator_history SOURCES tests/history_test.cpp LIBRARIES interlock_simulator)
interlock_add_test(prior_art SHARDS 3 SOURCES tests/prior_art_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(simulator_regression SOURCES tests/rare_schedule_test.cpp tests/join_test.cpp
                   tests/hot_resource_test.cpp tests/lockspace_test.cpp tests/prefetch_test.cpp
                   tests/request_sequence_test.cpp tests/second_victim_test.cpp
                   tests/rebuild_deadlock_test.cpp tests/regression_test.cpp tests/requester_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(transcript SOURCES tests/transcript_test.cpp LIBRARIES interlock_simulator)
set_source_files_properties(tests/transcript_test.cpp PROPERTIES COMPILE_DEFINITIONS
  INTERLOCK_TRANSCRIPT_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}/tests/transcripts")
interlock_add_test(takeover SOURCES tests/takeover_test.cpp tests/takeover_order_test.cpp
                   tests/second_failure_test.cpp tests/value_block_test.cpp
                   tests/compatible_request_test.cpp tests/submission_order_test.cpp
                   tests/release_visibility_test.cpp tests/blocking_notice_test.cpp
                   tests/behind_writes_test.cpp tests/handoff_test.cpp
                   tests/shard_change_test.cpp tests/paced_rebuild_test.cpp
                   tests/pending_fence_test.cpp tests/unblocked_request_test.cpp
                   tests/range_lock_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(handover SOURCES tests/handover_test.cpp tests/cancelled_drain_test.cpp
                   tests/forwarded_request_test.cpp tests/resent_request_test.cpp
                   tests/slow_link_handover_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(lock_lifetime SOURCES tests/lock_lifetime_test.cpp tests/orphan_test.cpp
                   tests/orphan_scale_test.cpp
                   tests/retained_adoption_test.cpp tests/last_member_test.cpp
                   tests/step_size_test.cpp tests/work_bound_test.cpp
                   tests/step_work_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(prepared_transaction SHARDS 4
                   SOURCES tests/power_cut_test.cpp tests/prepared_random_test.cpp
                           tests/prepared_transaction_test.cpp tests/adoption_limit_test.cpp
                           tests/persistent_identity_test.cpp tests/sliced_prepare_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(simulation SOURCES tests/simulation_test.cpp
                   LIBRARIES interlock_simulator Threads::Threads)
interlock_add_test(voter_protocol SOURCES tests/arbiter_random_test.cpp tests/voter_fault_test.cpp
                   tests/voter_recovery_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(page_protocol SOURCES tests/page_random_test.cpp tests/page_transfer_test.cpp
                   LIBRARIES interlock_simulator)
set(seed_count 5000)
if(INTERLOCK_SANITIZER)
  set(seed_count 400)
endif()
target_compile_definitions(simulation_test PRIVATE INTERLOCK_SIMULATOR_SEED_COUNT=${seed_count})
if(TARGET voter_protocol_test) # The ThreadSanitizer build omits it.
  math(EXPR arbiter_seed_count "${seed_count} / 5")
  target_compile_definitions(voter_protocol_test PRIVATE
                             INTERLOCK_ARBITER_SEED_COUNT=${arbiter_seed_count})
endif()
if(TARGET page_protocol_test)
  math(EXPR page_seed_count "${seed_count} / 25")
  target_compile_definitions(page_protocol_test PRIVATE INTERLOCK_PAGE_SEED_COUNT=${page_seed_count})
endif()
if(NOT INTERLOCK_SANITIZER) # A sanitizer's own memory dominates the resident size.
  interlock_add_test(engine_memory SOURCES tests/memory_test.cpp LIBRARIES interlock_simulator)
endif()
