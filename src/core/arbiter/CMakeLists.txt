interlock_add_component(arbiter SOURCES messages.cpp quorum_client.cpp stamp.cpp voter.cpp
                        LIBRARIES interlock_protocol)
