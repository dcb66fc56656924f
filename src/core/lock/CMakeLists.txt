interlock_add_component(lock SOURCES lock_queues.cpp LIBRARIES interlock_base)
interlock_add_test(lock SOURCES lock_queues_invariant_test.cpp lock_queues_property_test.cpp
                                lock_queues_test.cpp holder_lists_test.cpp
                   LIBRARIES interlock_lock rapidcheck)
