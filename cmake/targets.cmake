# interlock_add_component(NAME SOURCES file... [LIBRARIES target...])
# Defines the static library interlock_NAME.
function(interlock_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_library(interlock_${name} STATIC ${argument_SOURCES})
  target_include_directories(interlock_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                             ${PROJECT_SOURCE_DIR}/src/core ${PROJECT_SOURCE_DIR}/src/io
                             ${PROJECT_SOURCE_DIR}/src/api ${PROJECT_SOURCE_DIR}/src/programs
                             ${PROJECT_SOURCE_DIR}/tools)
  target_link_libraries(interlock_${name} PUBLIC ${argument_LIBRARIES})
endfunction()

# interlock_add_test(NAME SOURCES file... [LIBRARIES target...] [SHARDS count])
# Defines the GoogleTest program NAME_test and registers it with CTest. With SHARDS, that many
# processes share its tests, as NAME/0, NAME/1 and so on.
function(interlock_add_test name)
  if(NOT INTERLOCK_BUILD_TESTS)
    return()
  endif()
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "SHARDS" "SOURCES;LIBRARIES")
  add_executable(${name}_test ${argument_SOURCES})
  target_link_libraries(${name}_test PRIVATE ${argument_LIBRARIES} GTest::gmock GTest::gtest_main)
  if(NOT argument_SHARDS)
    add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    return()
  endif()
  math(EXPR last_index "${argument_SHARDS} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}/${index} COMMAND ${name}_test
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(${name}/${index} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${argument_SHARDS};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
