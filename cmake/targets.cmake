add_custom_target(interlock_check_includes
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR}/src
          -P ${CMAKE_CURRENT_LIST_DIR}/check_includes.cmake
  COMMENT "Checking the includes against cmake/layers.cmake" VERBATIM)

# The path of a request crosses these components, and its [[gnu::flatten]] functions can inline
# across them only at link time. Their objects also have machine code, so that only the targets of
# interlock_optimize_at_link_time() pay for the slower link. See journal/engine-instructions.md.
set(interlock_request_path_components base directory dispatch engine lock master protocol requester)
set(interlock_has_lto "$<AND:$<CXX_COMPILER_ID:GNU>,$<CONFIG:Release,RelWithDebInfo>>")
add_link_options(
  "$<${interlock_has_lto}:$<IF:$<BOOL:$<TARGET_PROPERTY:INTERLOCK_LTO>>,-flto=auto,-fno-lto>>")

# interlock_optimize_at_link_time(TARGET)
function(interlock_optimize_at_link_time target)
  set_target_properties(${target} PROPERTIES INTERLOCK_LTO ON)
  # GCC clears an object of over 80 bytes, such as a message, with `rep stos`, which starts slowly.
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    target_link_options(${target} PRIVATE
      "$<${interlock_has_lto}:-mmemset-strategy=vector_loop:256:noalign$<COMMA>libcall:-1:noalign>")
  endif()
endfunction()

# interlock_add_component(NAME SOURCES file... [LIBRARIES target...])
# Defines the static library interlock_NAME. Its include path has the public headers, its own layer
# and the layers of its LIBRARIES.
function(interlock_add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_library(interlock_${name} STATIC ${argument_SOURCES})
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH layer_directory)
  target_include_directories(interlock_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                                                      ${layer_directory})
  target_link_libraries(interlock_${name} PUBLIC ${argument_LIBRARIES})
  add_dependencies(interlock_${name} interlock_check_includes)
  if(name IN_LIST interlock_request_path_components)
    target_compile_options(interlock_${name} PRIVATE
                           "$<${interlock_has_lto}:-flto;-ffat-lto-objects>")
  endif()
endfunction()

# interlock_add_subcommand_program(NAME SOURCES file... LIBRARIES target...)
# Defines the program interlock-NAME, which `interlock NAME` executes.
function(interlock_add_subcommand_program name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "SOURCES;LIBRARIES")
  add_executable(interlock-${name} ${argument_SOURCES})
  target_link_libraries(interlock-${name} PRIVATE interlock_command_line ${argument_LIBRARIES})
  interlock_optimize_at_link_time(interlock-${name})
endfunction()

# interlock_add_test(NAME SOURCES file... [LIBRARIES target...] [SHARDS count]
#                    [SHARD_ENVIRONMENT name=value])
# Defines the GoogleTest program NAME_test and registers it with CTest. With SHARDS, that many
# processes share its tests, as NAME/0, NAME/1 and so on. Tests of the engine alone get the label
# virtual_time.
function(interlock_add_test name)
  if(NOT INTERLOCK_BUILD_TESTS)
    return()
  endif()
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "SHARDS;SHARD_ENVIRONMENT" "SOURCES;LIBRARIES")
  cmake_path(GET CMAKE_CURRENT_SOURCE_DIR PARENT_PATH layer_directory)
  if(layer_directory MATCHES "/src/core$" OR interlock_simulator IN_LIST argument_LIBRARIES)
    set(label virtual_time)
    # The engine has no threads unless a test supplies them, so ThreadSanitizer has nothing to check.
    if(INTERLOCK_SANITIZER STREQUAL "thread" AND
       NOT argument_LIBRARIES MATCHES "interlock_posix|Threads::Threads")
      return()
    endif()
  endif()
  add_executable(${name}_test ${argument_SOURCES})
  target_include_directories(${name}_test PRIVATE ${layer_directory})
  target_link_libraries(${name}_test PRIVATE ${argument_LIBRARIES} GTest::gmock GTest::gtest_main)
  if(NOT argument_SHARDS)
    add_test(NAME ${name} COMMAND ${name}_test WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_property(TEST ${name} PROPERTY LABELS ${label})
    return()
  endif()
  math(EXPR last_index "${argument_SHARDS} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}/${index} COMMAND ${name}_test
             WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_property(TEST ${name}/${index} PROPERTY LABELS ${label})
    set_property(TEST ${name}/${index} PROPERTY ENVIRONMENT GTEST_TOTAL_SHARDS=${argument_SHARDS}
                 GTEST_SHARD_INDEX=${index} ${argument_SHARD_ENVIRONMENT})
  endforeach()
endfunction()
