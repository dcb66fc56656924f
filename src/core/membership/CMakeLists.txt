interlock_add_component(membership
  SOURCES connected_group.cpp demotion_policy.cpp departure_fencer.cpp event_text.cpp
          eviction_policy.cpp heartbeat_monitor.cpp join_policy.cpp lifecycle.cpp membership.cpp
          membership_record.cpp node_history.cpp record_changes.cpp record_migration.cpp
          record_replica.cpp response_monitor.cpp
          host_fence.cpp host_fencer.cpp lockspace_changes.cpp unfence_policy.cpp
  LIBRARIES interlock_base interlock_protocol)

interlock_add_test(membership SHARDS 6
  SOURCES connected_group_test.cpp demotion_test.cpp failure_detection_test.cpp join_leave_test.cpp
          lease_lapse_test.cpp membership_record_test.cpp random_fault_test.cpp
          host_fence_test.cpp testing/test_cluster.cpp version_test.cpp
  LIBRARIES interlock_membership)
