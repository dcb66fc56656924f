interlock_add_component(deadlock
  SOURCES cycle_search.cpp deadlock_detector.cpp detection_round.cpp resolver.cpp
          victim_registry.cpp victim_selector.cpp wait_for_graph.cpp wait_reporter.cpp
          wait_table.cpp
  LIBRARIES interlock_base)
