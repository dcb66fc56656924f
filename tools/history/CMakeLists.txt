interlock_add_component(history SOURCES history_reader.cpp history_writer.cpp ring_file.cpp
                        LIBRARIES interlock_base interlock_posix Threads::Threads)
