interlock_add_component(engine SOURCES engine.cpp engine_components.cpp
                                       forwarded_request_table.cpp message_prefetch.cpp router.cpp
                        LIBRARIES interlock_deadlock interlock_pages interlock_recovery)
