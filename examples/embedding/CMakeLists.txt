# The code of the manual. tests/test_packaging.py builds and runs it.
if(INTERLOCK_BUILD_TESTS)
  foreach(source IN ITEMS first_lock.c first_lock.cpp recipes.cpp)
    string(MAKE_C_IDENTIFIER example_${source} target)
    add_executable(${target} ${source})
    target_link_libraries(${target} PRIVATE interlock::interlock)
  endforeach()
endif()
