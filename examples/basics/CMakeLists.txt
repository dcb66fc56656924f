foreach(example IN ITEMS async_booking coherent_cache ddl_timeout)
  add_executable(example_${example} ${example}.cpp)
  target_link_libraries(example_${example} PRIVATE interlock::interlock)
endforeach()

interlock_add_test(examples SOURCES examples_test.cpp LIBRARIES interlock_cluster)
