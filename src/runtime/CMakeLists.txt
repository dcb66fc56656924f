interlock_add_component(runtime
  SOURCES blocking_call.cpp completion_queue.cpp disk_operations.cpp engine_host.cpp event_loop.cpp
          event_queue.cpp event_router.cpp io_driver.cpp node.cpp node_log.cpp operations.cpp
          runtime.cpp transaction.cpp wake_signal.cpp
  LIBRARIES interlock_disk interlock_engine interlock_transport)
