interlock_add_component(session SOURCES completion_ring.cpp segment.cpp spin_policy.cpp
                        LIBRARIES interlock_posix)

interlock_add_test(spin_policy SOURCES spin_policy_test.cpp LIBRARIES interlock_session)
interlock_add_test(fast_slot SOURCES fast_slot_test.cpp LIBRARIES interlock_session)
