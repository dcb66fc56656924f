interlock_add_component(membership
  SOURCES connected_group.cpp departure_fencer.cpp event_text.cpp eviction_policy.cpp
          heartbeat_monitor.cpp join_policy.cpp membership.cpp membership_record.cpp
          membership_record_sync.cpp record_changes.cpp
  LIBRARIES interlock_base)

interlock_add_test(membership SHARDS 6
  SOURCES connected_group_test.cpp failure_detection_test.cpp join_leave_test.cpp
          membership_record_test.cpp random_fault_test.cpp test_cluster.cpp
  LIBRARIES interlock_membership)
