# Each *_command.cpp registers its own subcommand; see command.hpp.
file(GLOB command_sources CONFIGURE_DEPENDS *_command.cpp)
add_executable(interlock_cli main.cpp command.cpp ${command_sources})
set_target_properties(interlock_cli PROPERTIES OUTPUT_NAME interlock)
target_compile_definitions(interlock_cli PRIVATE INTERLOCK_VERSION="${PROJECT_VERSION}")
target_link_libraries(interlock_cli PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json)
target_link_libraries(interlock_cli PRIVATE interlock_config)
target_link_libraries(interlock_cli PRIVATE interlock_cluster PkgConfig::hiredis)
target_link_libraries(interlock_cli PRIVATE interlock_checker)
