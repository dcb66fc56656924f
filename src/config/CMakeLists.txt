interlock_add_component(config
  SOURCES address.cpp config_reader.cpp config_schema.cpp config_writer.cpp key_file.cpp
          local_config.cpp
  LIBRARIES interlock_posix OpenSSL::Crypto tomlplusplus::tomlplusplus)
