interlock_add_component(posix SOURCES files.cpp LIBRARIES interlock_base)
