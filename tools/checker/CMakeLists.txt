interlock_add_component(
  checker
  SOURCES checker.cpp deadlock_checker.cpp duration_histogram.cpp file_survey.cpp findings.cpp
          lock_tracker.cpp resource_checker.cpp timeline.cpp wait_graph.cpp
  LIBRARIES interlock_history)
interlock_add_test(
  checker
  SOURCES deadlock_test.cpp directory_test.cpp exclusion_test.cpp queue_order_test.cpp
          script_history.cpp soundness_test.cpp
  LIBRARIES interlock_checker)
