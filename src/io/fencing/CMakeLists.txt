interlock_add_component(fencing
  SOURCES agent_process.cpp agent_runner.cpp agent_selector.cpp process_list.cpp target_options.cpp
  LIBRARIES interlock_config interlock_membership spdlog::spdlog)

interlock_add_test(fencing SOURCES process_list_test.cpp target_options_test.cpp
  LIBRARIES interlock_fencing)
