interlock_add_component(config
  SOURCES address.cpp agent_options.cpp config_reader.cpp config_schema.cpp config_writer.cpp
          key_file.cpp local_config.cpp resolver.cpp
  LIBRARIES interlock_posix tomlplusplus::tomlplusplus Threads::Threads)

interlock_add_test(config SOURCES cluster_config_test.cpp LIBRARIES interlock_config)
set_source_files_properties(cluster_config_test.cpp PROPERTIES COMPILE_DEFINITIONS
  INTERLOCK_CONFIGURATION_MANUAL="${PROJECT_SOURCE_DIR}/docs/reference/configuration.md")
