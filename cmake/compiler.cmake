# Compiler settings. Except for the top-level build type, all have the scope of this project's
# directory, so none reaches a project that includes this one.

if(PROJECT_IS_TOP_LEVEL)
  if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
  endif()
  set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
  # No object depends on the checkout's path, so that checkouts can share a compiler cache.
  add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
else()
  # An including project without a build type would get an unoptimized lock manager.
  add_compile_options("$<$<CONFIG:>:-O2;-DNDEBUG>")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

# GCC 12 reports false -Wrestrict warnings inside std::string.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
if(CMAKE_UNITY_BUILD)
  # GCC treats the included source files as headers.
  add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
endif()
if(INTERLOCK_SANITIZER)
  # Clang 14 cannot compile a coroutine with -fsanitize=function.
  add_compile_options(-fsanitize=${INTERLOCK_SANITIZER} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer $<$<CXX_COMPILER_ID:Clang>:-fno-sanitize=function>)
  add_link_options(-fsanitize=${INTERLOCK_SANITIZER})
endif()
if(INTERLOCK_BUILD_FUZZERS)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
