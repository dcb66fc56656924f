interlock_add_component(backends SOURCES backends.cpp LIBRARIES interlock_device interlock_disk
                        interlock_rbd interlock_voter_client)
