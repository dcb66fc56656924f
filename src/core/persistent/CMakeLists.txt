# The log is a library of its own, because the storage formats and copies the area.
interlock_add_component(lock_log
  SOURCES checkpoint_writer.cpp log_format.cpp log_reader.cpp log_requests.cpp log_writer.cpp
          slot_reservation.cpp
  LIBRARIES interlock_protocol)

if(INTERLOCK_BUILD_TESTS OR INTERLOCK_BUILD_FUZZERS)
  add_library(interlock_lock_log_testing STATIC testing/memory_log_device.cpp)
  target_link_libraries(interlock_lock_log_testing PUBLIC interlock_lock_log)
endif()
interlock_add_test(lock_log SOURCES log_crash_test.cpp log_test.cpp
                   LIBRARIES interlock_lock_log_testing)

interlock_add_component(lock_store SOURCES lock_store.cpp stored_lock_table.cpp
                        LIBRARIES interlock_lock interlock_lock_log)
interlock_add_test(lock_store SOURCES lock_store_test.cpp
                   LIBRARIES interlock_lock_store interlock_lock_log_testing)
