interlock_add_component(resp SOURCES resp_parser.cpp resp_writer.cpp
                        LIBRARIES interlock_base PkgConfig::hiredis)
interlock_add_test(resp SOURCES resp_parser_test.cpp resp_writer_test.cpp LIBRARIES interlock_resp)

interlock_add_component(server
  SOURCES client_command.cpp client_lock_table.cpp client_session.cpp client_socket.cpp
          command_arguments.cpp command_block.cpp command_table.cpp connection.cpp
          connection_commands.cpp connection_set.cpp disk_commands.cpp info_command.cpp
          io_thread_pool.cpp list_formatter.cpp
          lock_commands.cpp lock_losses.cpp lock_owners.cpp lock_service.cpp
          lock_set.cpp node_joiner.cpp node_server.cpp page_commands.cpp pending_reply.cpp
          prepared_commands.cpp query_commands.cpp
          server_lockspaces.cpp socket_path_monitor.cpp transaction_commands.cpp
  LIBRARIES interlock_resp interlock_posix interlock_runtime Threads::Threads)
interlock_add_test(client_lock_table SOURCES client_lock_table_test.cpp LIBRARIES interlock_server)
interlock_add_test(lock_losses SOURCES lock_losses_test.cpp LIBRARIES interlock_server)
interlock_add_test(io_thread_pool SOURCES io_thread_pool_test.cpp LIBRARIES interlock_server)
interlock_add_test(preemption_rate SOURCES preemption_rate_test.cpp LIBRARIES interlock_server)
interlock_add_test(socket_path_monitor SOURCES socket_path_monitor_test.cpp
                   LIBRARIES interlock_server)
target_compile_definitions(interlock_server PRIVATE INTERLOCK_VERSION="${PROJECT_VERSION}")
