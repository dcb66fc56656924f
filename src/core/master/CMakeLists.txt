interlock_add_component(master SOURCES master.cpp master_prefetch.cpp master_rebuild.cpp resource_table.cpp
                        LIBRARIES interlock_directory interlock_lock)
