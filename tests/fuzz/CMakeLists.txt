if(NOT INTERLOCK_BUILD_TESTS AND NOT INTERLOCK_BUILD_FUZZERS)
  return()
endif()

interlock_add_component(stepped_cluster SOURCES stepped_cluster.cpp
                        LIBRARIES interlock_engine interlock_lock_log_testing)
interlock_add_test(protocol_violation SOURCES protocol_violation_test.cpp
                   LIBRARIES interlock_stepped_cluster)

add_custom_target(fuzzers)

# Defines the libFuzzer program NAME_fuzzer, which links the libraries that follow `name`.
function(add_fuzzer name)
  if(NOT INTERLOCK_BUILD_FUZZERS) # clang-tidy still needs the compile command.
    add_library(${name}_fuzzer OBJECT EXCLUDE_FROM_ALL ${name}_fuzzer.cpp)
    target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
    return()
  endif()
  add_executable(${name}_fuzzer ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzzer PRIVATE ${ARGN})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
endfunction()

add_fuzzer(config interlock_config)
add_fuzzer(engine interlock_stepped_cluster)
add_fuzzer(lock_log interlock_lock_log_testing)
add_fuzzer(membership interlock_stepped_cluster)
add_fuzzer(ring interlock_cluster interlock_runtime)
add_fuzzer(session interlock_transport)
add_fuzzer(socket interlock_cluster interlock_server)
add_fuzzer(trace interlock_bench_input)
add_fuzzer(transport interlock_transport)
