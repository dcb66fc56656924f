interlock_add_component(arbiter SOURCES messages.cpp quorum_client.cpp voter.cpp
                        LIBRARIES interlock_protocol)
