interlock_add_component(
  checker
  SOURCES checker.cpp deadlock_checker.cpp duration_histogram.cpp file_survey.cpp findings.cpp
          lock_tracker.cpp resource_checker.cpp timeline.cpp wait_graph.cpp
  LIBRARIES interlock_history)
