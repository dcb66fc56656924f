interlock_add_component(
  requester
  SOURCES delegation_cache.cpp locator.cpp lock_table.cpp master_link.cpp request_monitor.cpp
          requester.cpp requester_admission.cpp requester_answers.cpp requester_background.cpp
          requester_outcomes.cpp requester_prefetch.cpp requester_transactions.cpp
          requester_values.cpp requester_wait_source.cpp scan_detector.cpp
  LIBRARIES interlock_directory)

interlock_add_test(request_monitor SOURCES request_monitor_test.cpp LIBRARIES interlock_requester)
interlock_add_test(scan_detector SOURCES scan_detector_test.cpp LIBRARIES interlock_requester)
interlock_add_test(flow_control
  SOURCES admission_control_test.cpp release_delay_test.cpp transaction_gate_test.cpp
  LIBRARIES interlock_requester)
