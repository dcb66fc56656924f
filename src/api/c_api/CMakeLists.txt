interlock_add_component(c_api
  SOURCES conversions.cpp node.cpp queue.cpp transaction.cpp values.cpp
  LIBRARIES interlock_runtime)

if(INTERLOCK_BUILD_TESTS)
  # It needs a running disk service, so tests/test_c_api.py runs it.
  add_executable(c_api_test c_api_test.c)
  set_target_properties(c_api_test PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
  target_compile_options(c_api_test PRIVATE -Wpedantic)
  target_link_libraries(c_api_test PRIVATE interlock_c_api)
endif()
