interlock_add_component(recovery SOURCES rebuild.cpp
                        LIBRARIES interlock_master interlock_membership interlock_requester)
