interlock_add_component(c_api
  SOURCES conversions.cpp lock_queries.cpp node.cpp pages.cpp prepared_transactions.cpp queue.cpp
          transaction.cpp values.cpp
  LIBRARIES interlock_runtime)

if(INTERLOCK_BUILD_TESTS)
  # They need a running disk service, so tests/test_c_api.py and tests/test_fork.py run them.
  foreach(target c_api_test c_lockspace_test c_page_test fork_test)
    add_executable(${target} ${target}.c)
    set_target_properties(${target} PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
    target_compile_options(${target} PRIVATE -Wpedantic)
    target_link_libraries(${target} PRIVATE interlock_c_api)
  endforeach()
endif()
