interlock_add_component(fencing
  SOURCES agent_process.cpp agent_runner.cpp agent_selector.cpp local_host.cpp process_list.cpp
  LIBRARIES interlock_config interlock_membership spdlog::spdlog)

interlock_add_test(fencing SOURCES local_host_test.cpp process_list_test.cpp
  LIBRARIES interlock_fencing)
