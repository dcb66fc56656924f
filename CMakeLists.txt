cmake_minimum_required(VERSION 3.25)
project(interlock VERSION 0.1.0 LANGUAGES C CXX
        DESCRIPTION "Distributed lock manager for database servers that share one disk")

option(INTERLOCK_BUILD_TESTS "Build the tests and the simulator" ${PROJECT_IS_TOP_LEVEL})
set(INTERLOCK_SANITIZER "" CACHE STRING "Value for -fsanitize, such as address,undefined or thread")

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

# GCC 12 reports false -Wrestrict warnings inside std::string.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(INTERLOCK_SANITIZER)
  add_compile_options(-fsanitize=${INTERLOCK_SANITIZER} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${INTERLOCK_SANITIZER})
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Every directory below src, tools, examples and tests that has a CMakeLists.txt is a component.
file(GLOB component_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt
     examples/*/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(component_file IN LISTS component_files)
  cmake_path(GET component_file PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
