# main(), for every program that consists of subcommands; see command.hpp.
interlock_add_component(command_line SOURCES command.cpp main.cpp
                        LIBRARIES interlock_posix CLI11::CLI11 nlohmann_json::nlohmann_json)
target_compile_definitions(interlock_command_line PRIVATE INTERLOCK_VERSION="${PROJECT_VERSION}")

file(GLOB command_sources CONFIGURE_DEPENDS *_command.cpp)
# An object library, so that only the link waits for the plugin.
add_library(interlock_cli_objects OBJECT acceptance_survey.cpp accepted_record.cpp settings_copy.cpp
            external_commands.cpp log_discard.cpp operator_support.cpp rbd_backup.cpp
            ${command_sources})
# CLI11 and JSON take about 15 s in each translation unit. See journal/test-time.md.
if(NOT DEFINED CMAKE_UNITY_BUILD)
  set_target_properties(interlock_cli_objects PROPERTIES UNITY_BUILD ON)
  target_compile_options(interlock_cli_objects PRIVATE
                         $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endif()
target_link_libraries(interlock_cli_objects PUBLIC interlock_command_line interlock_admin_client
                      interlock_cluster interlock_disk interlock_server interlock_voter_service
                      PkgConfig::hiredis)
target_compile_definitions(interlock_cli_objects PRIVATE INTERLOCK_VERSION="${PROJECT_VERSION}")

add_executable(interlock_cli)
set_target_properties(interlock_cli PROPERTIES OUTPUT_NAME interlock)
target_link_libraries(interlock_cli PRIVATE interlock_cli_objects)
interlock_optimize_at_link_time(interlock_cli)
add_dependencies(interlock_cli interlock_disk_plugin)
