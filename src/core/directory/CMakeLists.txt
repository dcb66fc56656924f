interlock_add_component(directory SOURCES directory.cpp persistent_lock_registry.cpp
                        persistent_lock_table.cpp persistent_lock_transfers.cpp
                        report_table.cpp shard_map.cpp
                        LIBRARIES interlock_protocol)
interlock_add_test(directory SOURCES directory_test.cpp persistent_lock_registry_test.cpp
                   LIBRARIES interlock_directory)
