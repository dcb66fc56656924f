interlock_add_component(resp SOURCES resp_parser.cpp resp_writer.cpp
                        LIBRARIES interlock_base PkgConfig::hiredis)
interlock_add_test(resp SOURCES resp_parser_test.cpp LIBRARIES interlock_resp)

interlock_add_component(server
  SOURCES command_arguments.cpp command_table.cpp connection.cpp connection_commands.cpp
          connection_set.cpp
          disk_commands.cpp info_command.cpp listener.cpp lock_commands.cpp client_lock_table.cpp
          lock_set.cpp node_joiner.cpp node_server.cpp pending_reply.cpp client_session.cpp
          transaction_commands.cpp
  LIBRARIES interlock_resp interlock_posix interlock_runtime Threads::Threads)
interlock_add_test(client_lock_table SOURCES client_lock_table_test.cpp LIBRARIES interlock_server)
target_compile_definitions(interlock_server PRIVATE INTERLOCK_VERSION="${PROJECT_VERSION}")
