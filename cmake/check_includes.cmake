# Fails if a file below SOURCE_DIRECTORY includes a header that its component may not use.
# Every build runs it first. Tests and the files in testing/ directories are exempt.
#
#   cmake -DSOURCE_DIRECTORY=src -P cmake/check_includes.cmake
cmake_minimum_required(VERSION 3.25)
include(${CMAKE_CURRENT_LIST_DIR}/layers.cmake)

function(check_include file layer component line)
  if(line MATCHES "[\"<]([^/\">]+)/")
    set(directory ${CMAKE_MATCH_1})
    if(line MATCHES "\\.\\./" OR (DEFINED ${directory}_dependencies AND
                                  NOT directory IN_LIST ${component}_dependencies))
      message(SEND_ERROR "${file}: cmake/layers.cmake forbids ${line}")
    endif()
  endif()
  if(layer STREQUAL "core" AND NOT file IN_LIST core_files_with_system_calls AND
     line MATCHES "<(${io_header_pattern})>")
    message(SEND_ERROR "${file}: the I/O-free core forbids ${line}")
  endif()
endfunction()

file(REAL_PATH ${SOURCE_DIRECTORY} SOURCE_DIRECTORY)
file(GLOB_RECURSE files RELATIVE ${SOURCE_DIRECTORY} ${SOURCE_DIRECTORY}/*.[ch]pp)
list(FILTER files EXCLUDE REGEX "_test\\.cpp$|/testing/")
foreach(file IN LISTS files)
  string(REPLACE "/" ";" path_elements ${file})
  list(POP_FRONT path_elements layer component)
  if(NOT DEFINED ${component}_dependencies)
    message(FATAL_ERROR "${file}: cmake/layers.cmake does not declare the component ${component}")
  endif()
  file(STRINGS ${SOURCE_DIRECTORY}/${file} lines REGEX "^ *# *include")
  foreach(line IN LISTS lines)
    check_include(${file} ${layer} ${component} "${line}")
  endforeach()
endforeach()
