interlock_add_component(cluster SOURCES child_process.cpp local_cluster.cpp
                        LIBRARIES interlock_config Threads::Threads)
