if(NOT INTERLOCK_BUILD_TESTS)
  return()
endif()

add_executable(load_benchmark controller.cpp main.cpp worker.cpp ../bench/process_usage.cpp)
target_include_directories(load_benchmark PRIVATE ..)
target_link_libraries(load_benchmark PRIVATE interlock_cluster interlock_runtime CLI11::CLI11
                                             nlohmann_json::nlohmann_json)
interlock_optimize_at_link_time(load_benchmark)
