interlock_add_component(membership
  SOURCES connected_group.cpp departure_fencer.cpp event_text.cpp eviction_policy.cpp
          heartbeat_monitor.cpp join_policy.cpp membership.cpp membership_record.cpp
          membership_record_sync.cpp record_changes.cpp
  LIBRARIES interlock_base)
