interlock_add_component(runtime
  SOURCES attach_listener.cpp completion_queue.cpp engine_loop.cpp io_driver.cpp log_sink.cpp
          leave_sequence.cpp node.cpp node_log.cpp pages.cpp runtime.cpp send_thread.cpp socket_listener.cpp
          idle_process_monitor.cpp prepared_transactions.cpp session_inspection.cpp
          node_lockspaces.cpp transaction.cpp waker_pool.cpp
  LIBRARIES interlock_admin interlock_client interlock_disk interlock_dispatch interlock_fencing)

interlock_add_test(runtime SHARDS 4 LIBRARIES interlock_runtime interlock_cluster
                   SOURCES attached_client_test.cpp blocking_call_test.cpp completion_queue_test.cpp
                           concurrency_test.cpp engine_features_test.cpp
                           fast_path_test.cpp host_process_test.cpp leave_test.cpp
                           lockspace_test.cpp node_test.cpp overload_test.cpp send_thread_test.cpp session_test.cpp
                           prepared_transactions_test.cpp recovery_handler_test.cpp
                           wait_bound_test.cpp)
interlock_add_test(range_lock SOURCES range_lock_test.cpp
                   LIBRARIES interlock_runtime interlock_cluster)
interlock_add_test(page SOURCES page_test.cpp LIBRARIES interlock_runtime interlock_cluster)
interlock_add_test(api_model SOURCES api_model_test.cpp
                   LIBRARIES interlock_runtime interlock_cluster)
interlock_add_test(fault_model SOURCES fault_model_test.cpp
                   LIBRARIES interlock_runtime interlock_cluster)
interlock_add_test(prepared_model SHARDS 4 SOURCES prepared_model_test.cpp
                   LIBRARIES interlock_runtime interlock_cluster)
interlock_add_test(allocation_failure SOURCES allocation_failure_test.cpp
                   LIBRARIES interlock_runtime interlock_cluster)
if(INTERLOCK_BUILD_TESTS)
  target_link_options(allocation_failure_test PRIVATE LINKER:--wrap=mmap)
  add_executable(call_benchmark testing/call_benchmark.cpp)
  target_link_libraries(call_benchmark PRIVATE interlock_c_api interlock_cluster
                                               benchmark::benchmark_main)
  add_executable(range_benchmark testing/range_benchmark.cpp)
  target_link_libraries(range_benchmark PRIVATE interlock_runtime interlock_cluster
                                                benchmark::benchmark_main)
  add_executable(lockspace_benchmark testing/lockspace_benchmark.cpp)
  target_link_libraries(lockspace_benchmark PRIVATE interlock_runtime interlock_cluster)
  add_executable(page_benchmark testing/page_benchmark.cpp)
  target_link_libraries(page_benchmark PRIVATE interlock_runtime interlock_cluster)
  foreach(target allocation_failure_test api_model_test call_benchmark fault_model_test
                 lockspace_benchmark page_benchmark page_test prepared_model_test range_benchmark
                 range_lock_test runtime_test)
    add_dependencies(${target} interlock_cli)
  endforeach()
endif()
