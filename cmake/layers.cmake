# The components below src/, lowest first, and the components whose headers each may include.
# check_includes.cmake enforces this table.

# A dependency must be declared before its user, so the table has no cycle. Dependencies are not
# transitive, except that every component may use `base`.
function(declare_component name)
  foreach(dependency IN LISTS ARGN)
    if(NOT DEFINED ${dependency}_dependencies)
      message(FATAL_ERROR "${name} depends on ${dependency}, which is not declared before it")
    endif()
  endforeach()
  set(${name}_dependencies ${name} base ${ARGN} PARENT_SCOPE)
endfunction()

# src/core: deterministic state machines, with no I/O, threads or clocks.
declare_component(base)
declare_component(lock)
declare_component(protocol lock)
declare_component(arbiter protocol)
declare_component(directory protocol)
declare_component(membership protocol)
declare_component(persistent lock protocol)
declare_component(deadlock lock protocol)
declare_component(master directory lock protocol)
declare_component(requester deadlock directory lock protocol)
declare_component(pages lock protocol requester)
declare_component(keeper lock membership persistent protocol requester)
declare_component(recovery directory keeper lock master membership protocol requester)
declare_component(engine deadlock directory keeper lock master membership pages persistent
                  protocol recovery requester)

# src/io: files, sockets and the shared disk.
declare_component(posix)
declare_component(config membership posix protocol)
declare_component(fencing config membership posix)
declare_component(transport config posix protocol)
declare_component(metrics posix)
declare_component(shared_storage protocol)
declare_component(disk config metrics persistent posix protocol shared_storage transport)
declare_component(device config persistent posix protocol shared_storage)
declare_component(voter arbiter config metrics posix protocol shared_storage transport)
declare_component(rbd config persistent posix protocol shared_storage)
declare_component(backends arbiter config device disk membership persistent posix protocol rbd
                  shared_storage voter)
declare_component(admin backends config deadlock disk engine lock membership metrics posix protocol
                  recovery shared_storage transport voter)

# src/api: libinterlock.
declare_component(session posix protocol)
declare_component(client lock posix protocol session)
declare_component(dispatch engine lock posix protocol session transport)
declare_component(runtime client dispatch session
                  admin backends config deadlock disk engine fencing lock membership posix
                  protocol shared_storage transport)
declare_component(c_api posix)

# src/database: the SQLite extension, which uses only the public API.
declare_component(storage)
declare_component(sqlite storage)

# src/programs: the `interlock` command.
declare_component(cluster config posix)
declare_component(server admin config lock posix protocol runtime)
declare_component(cli admin arbiter backends cluster config disk membership posix protocol rbd
                  runtime server shared_storage voter)

# System headers that src/core may not include, and the file that maps the pools' memory.
set(io_header_pattern "sys/.*|netinet/.*|spdlog/.*|fcntl.h|netdb.h|poll.h|pthread.h|unistd.h")
string(APPEND io_header_pattern "|condition_variable|filesystem|fstream|iostream|mutex|thread")
set(core_files_with_system_calls core/base/page_allocator.cpp)
