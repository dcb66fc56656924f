# The programs of run.py. The tests need only the checker; the target history_check builds all.
if(INTERLOCK_BUILD_TESTS)
  add_executable(history_checker checker.cpp)
  add_executable(history_delay_line EXCLUDE_FROM_ALL delay_line.cpp)
  add_executable(history_recorder EXCLUDE_FROM_ALL recorder.cpp)
  target_link_libraries(history_recorder PRIVATE interlock_runtime)
  add_custom_target(history_check DEPENDS history_checker history_delay_line history_recorder)
endif()
