interlock_add_component(dispatch
  SOURCES active_sessions.cpp client_state.cpp commit_numbers.cpp conversion_log.cpp
          delegation_publisher.cpp disk_operations.cpp dispatch_context.cpp
          executor_conversions.cpp dispatcher.cpp dispatcher_merge.cpp operation_executor.cpp operation_prefetch.cpp operation_reader.cpp port.cpp
          executor_pages.cpp grant_data_table.cpp port_table.cpp upgrade_publisher.cpp
          dispatcher_lockspaces.cpp lockspace_pages.cpp process_table.cpp recovery_handlers.cpp
          write_scanner.cpp
  LIBRARIES interlock_engine interlock_session interlock_transport)

interlock_add_test(port_table SOURCES disk_operations_test.cpp port_table_test.cpp
                   LIBRARIES interlock_dispatch)
interlock_add_test(round_sizer SOURCES round_sizer_test.cpp LIBRARIES interlock_dispatch)
