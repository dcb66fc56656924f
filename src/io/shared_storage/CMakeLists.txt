interlock_add_component(shared_storage SOURCES data_device.cpp storage_backend.cpp
                        LIBRARIES interlock_protocol)
