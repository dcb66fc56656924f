interlock_add_component(runtime
  SOURCES blocking_call.cpp completion_queue.cpp disk_operations.cpp engine_host.cpp event_loop.cpp
          event_queue.cpp event_router.cpp io_driver.cpp log_sink.cpp loop_ownership.cpp node.cpp node_log.cpp
          operations.cpp runtime.cpp send_policy.cpp send_thread.cpp spin_policy.cpp transaction.cpp
          wake_signal.cpp
  LIBRARIES interlock_admin interlock_disk interlock_engine interlock_transport)

interlock_add_test(event_queue SOURCES event_queue_test.cpp LIBRARIES interlock_runtime)
interlock_add_test(send_policy SOURCES send_policy_test.cpp LIBRARIES interlock_runtime)
interlock_add_test(runtime LIBRARIES interlock_runtime interlock_cluster
                   SOURCES blocking_call_test.cpp completion_queue_test.cpp concurrency_test.cpp
                           node_test.cpp host_process_test.cpp overload_test.cpp)
if(INTERLOCK_BUILD_TESTS)
  add_executable(call_benchmark testing/call_benchmark.cpp)
  target_link_libraries(call_benchmark PRIVATE interlock_c_api interlock_cluster
                                               benchmark::benchmark_main)
  add_dependencies(runtime_test interlock_cli)
  add_dependencies(call_benchmark interlock_cli)
endif()
