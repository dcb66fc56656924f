interlock_add_component(
  requester
  SOURCES admission.cpp answer_handler.cpp blocking_lock_table.cpp
          keeper_link.cpp locator.cpp lock_name_index.cpp
          lock_table.cpp
          master_link.cpp master_link_handover.cpp
          persistent_lock_publisher.cpp transaction_preparer.cpp
          request_completer.cpp request_monitor.cpp requester.cpp
          requester_conversions.cpp requester_dispatch.cpp requester_sequences.cpp
          requester_wait_source.cpp
          restorer.cpp revocable_grants.cpp transaction_operations.cpp transaction_table.cpp
          wait_index.cpp
  LIBRARIES interlock_directory)

interlock_add_test(request_monitor SOURCES request_monitor_test.cpp LIBRARIES interlock_requester)
interlock_add_test(lock_name_index SOURCES lock_name_index_test.cpp LIBRARIES interlock_requester)
interlock_add_test(flow_control
  SOURCES release_delay_test.cpp release_window_test.cpp request_window_test.cpp
  LIBRARIES interlock_requester)
interlock_add_test(admission SHARDS 4 SOURCES admission_test.cpp thrashing_test.cpp
                   LIBRARIES interlock_simulator)
interlock_add_test(slicing SOURCES slicing_test.cpp wait_index_test.cpp LIBRARIES interlock_simulator)
