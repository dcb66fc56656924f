interlock_add_component(recovery
  SOURCES adopter.cpp departure_recovery.cpp guard_demands.cpp handover_receiver.cpp
          handover_sender.cpp
          keeper_query_client.cpp lock_query_client.cpp
          lock_query_service.cpp rebuild.cpp restore_demands.cpp retained_lock_replicator.cpp
          retained_lock_service.cpp retained_locks.cpp serving_roles.cpp takeover.cpp
  LIBRARIES interlock_keeper interlock_master interlock_membership interlock_requester)

interlock_add_test(stall_monitor SOURCES stall_monitor_test.cpp LIBRARIES interlock_simulator)
