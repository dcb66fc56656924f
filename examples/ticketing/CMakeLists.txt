# The database needs only the public API.
add_library(interlock_ticketing STATIC audit.cpp database.cpp error.cpp recovery.cpp server.cpp)
target_include_directories(interlock_ticketing PUBLIC ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(interlock_ticketing PUBLIC interlock::interlock)

# The buyers and the fault injection of `interlock demo`.
interlock_add_component(demo SOURCES demo/sale.cpp demo/scenario.cpp demo/server_process.cpp
                        LIBRARIES interlock_cluster interlock_ticketing)
interlock_add_subcommand_program(demo SOURCES demo/demo_command.cpp LIBRARIES interlock_demo)

interlock_add_test(ticketing SOURCES audit_test.cpp LIBRARIES interlock_ticketing)
interlock_add_test(ticketing_recovery SOURCES recovery_test.cpp
                   LIBRARIES interlock_ticketing interlock_cluster)
if(INTERLOCK_BUILD_TESTS)
  target_include_directories(ticketing_recovery_test PRIVATE ${PROJECT_SOURCE_DIR}/src/api)
  add_dependencies(ticketing_recovery_test interlock_cli)
endif()
