interlock_add_component(master
  SOURCES invalidation_marks.cpp master.cpp resource_table.cpp value_handover.cpp
          witness_link.cpp witness_table.cpp
  LIBRARIES interlock_directory interlock_lock)
