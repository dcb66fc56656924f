interlock_add_component(voter_client
  SOURCES frames.cpp link_set.cpp quorum_arbiter.cpp stamp_table.cpp voter_link.cpp voter_status.cpp
  LIBRARIES interlock_arbiter interlock_config interlock_shared_storage interlock_transport
            PkgConfig::xxhash Threads::Threads)

interlock_add_component(voter_service
  SOURCES state_file.cpp voter_listener.cpp voter_service.cpp
  LIBRARIES interlock_metrics interlock_voter_client PkgConfig::xxhash)
target_compile_definitions(interlock_voter_service PRIVATE INTERLOCK_VERSION="${PROJECT_VERSION}")
