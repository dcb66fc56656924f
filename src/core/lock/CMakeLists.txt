interlock_add_component(lock SOURCES interval_forest.cpp lock_queues.cpp lock_queues_notices.cpp lock_queues_ranges.cpp
                                     range_queues.cpp
                        LIBRARIES interlock_base)
interlock_add_test(lock SOURCES lock_queues_invariant_test.cpp lock_queues_property_test.cpp
                                lock_queues_test.cpp lock_queues_work_test.cpp holder_lists_test.cpp interval_forest_test.cpp
                                range_queues_test.cpp
                   LIBRARIES interlock_lock rapidcheck)
