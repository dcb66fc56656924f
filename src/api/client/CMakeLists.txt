interlock_add_component(client
  SOURCES attach.cpp blocking_requests.cpp
          client.cpp client_session.cpp client_transaction.cpp disk_transfer.cpp
          event_buffer.cpp event_queue.cpp fast_path.cpp lock_calls.cpp pending_operations.cpp
          lock_queries.cpp lock_requests.cpp request_limit.cpp request_submitter.cpp rollback.cpp slot_session_ring.cpp
          commit_number_issuer.cpp process_state.cpp data_slot_pool.cpp lock_data.cpp undelivered_grant.cpp
  LIBRARIES interlock_protocol interlock_session)

interlock_add_test(event_buffer SOURCES event_buffer_test.cpp overload_detector_test.cpp LIBRARIES interlock_client)
interlock_add_test(lock_state_table SOURCES lock_state_table_test.cpp LIBRARIES interlock_client)
