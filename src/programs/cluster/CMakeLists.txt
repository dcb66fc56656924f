interlock_add_component(cluster SOURCES child_process.cpp local_cluster.cpp
                        LIBRARIES interlock_config Threads::Threads)

interlock_add_test(child_process SOURCES child_process_test.cpp LIBRARIES interlock_cluster)
