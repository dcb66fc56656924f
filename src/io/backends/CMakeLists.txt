interlock_add_component(backends SOURCES backends.cpp stamped_backend.cpp stamper.cpp
                        LIBRARIES interlock_device interlock_disk interlock_membership
                        interlock_rbd interlock_voter_client)
