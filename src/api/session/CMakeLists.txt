interlock_add_component(session SOURCES completion_ring.cpp segment.cpp LIBRARIES interlock_posix)

interlock_add_test(fast_slot SOURCES fast_slot_test.cpp LIBRARIES interlock_session)
