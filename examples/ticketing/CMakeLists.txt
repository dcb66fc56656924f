# The database needs only the public API. Each program that uses it links an implementation.
add_library(interlock_ticketing STATIC audit.cpp database.cpp error.cpp event_loop.cpp log.cpp
                                       page_cache.cpp recovery.cpp server.cpp)
target_include_directories(interlock_ticketing PUBLIC ${PROJECT_SOURCE_DIR}/examples
                                                      ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(interlock_ticketing PRIVATE PkgConfig::xxhash)

# Runs and audits servers on this host, for `interlock demo` and `interlock bench`.
interlock_add_component(ticketing_cluster SOURCES demo/cluster_audit.cpp demo/server_process.cpp
                        LIBRARIES interlock_cluster interlock_ticketing)

# The buyers and the fault injection of `interlock demo`.
interlock_add_component(demo SOURCES demo/demo_server.cpp demo/sale.cpp demo/scenario.cpp
                        LIBRARIES interlock_ticketing_cluster interlock::interlock)
interlock_add_subcommand_program(demo SOURCES demo/demo_command.cpp LIBRARIES interlock_demo)

interlock_add_test(ticketing SOURCES audit_test.cpp
                   LIBRARIES interlock_ticketing interlock::interlock)
interlock_add_test(ticketing_recovery SOURCES log_test.cpp recovery_test.cpp
                   LIBRARIES interlock_ticketing interlock::interlock interlock_cluster)
if(INTERLOCK_BUILD_TESTS)
  target_include_directories(ticketing_recovery_test PRIVATE ${PROJECT_SOURCE_DIR}/src/api)
  add_dependencies(ticketing_recovery_test interlock_cli)
endif()
