interlock_add_component(recovery
  SOURCES rebuild.cpp retained_lock_service.cpp retained_locks.cpp serving_roles.cpp takeover.cpp
          restore_demands.cpp retained_lock_adoption.cpp retained_lock_replicator.cpp
          lock_query_client.cpp lock_query_service.cpp orphan_locks.cpp
  LIBRARIES interlock_master interlock_membership interlock_requester)
interlock_add_test(stall_monitor SOURCES stall_monitor_test.cpp LIBRARIES interlock_simulator)
