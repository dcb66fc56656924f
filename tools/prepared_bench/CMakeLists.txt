if(NOT INTERLOCK_BUILD_TESTS)
  return()
endif()

add_executable(prepared_benchmark controller.cpp main.cpp worker.cpp)
target_include_directories(prepared_benchmark PRIVATE ..)
target_link_libraries(prepared_benchmark PRIVATE interlock_bench CLI11::CLI11)
interlock_optimize_at_link_time(prepared_benchmark)
