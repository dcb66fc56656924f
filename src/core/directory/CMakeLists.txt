interlock_add_component(directory SOURCES directory.cpp report_table.cpp shard_map.cpp
                        LIBRARIES interlock_protocol)

interlock_add_test(directory SOURCES directory_test.cpp LIBRARIES interlock_directory)
