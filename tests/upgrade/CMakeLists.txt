# scripts/check-upgrade also compiles this program for the previous release.
if(INTERLOCK_BUILD_TESTS)
  add_executable(attached_probe attached_probe.cpp)
  target_link_libraries(attached_probe PRIVATE interlock_library)
endif()
