interlock_add_component(posix SOURCES file_allocation.cpp files.cpp priority_booster.cpp
                                      scheduling.cpp scheduling_group.cpp
                        LIBRARIES interlock_base)
interlock_add_test(job_thread SOURCES job_thread_test.cpp LIBRARIES interlock_posix)
interlock_add_test(preemption_monitor SOURCES preemption_monitor_test.cpp LIBRARIES interlock_posix)
interlock_add_test(scheduling SOURCES scheduling_test.cpp LIBRARIES interlock_posix)
