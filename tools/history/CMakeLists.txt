interlock_add_component(history
  SOURCES histogram.cpp history_reader.cpp history_writer.cpp ring_file.cpp
  LIBRARIES interlock_base interlock_posix Threads::Threads)
interlock_add_test(history SOURCES histogram_test.cpp history_writer_test.cpp
                   LIBRARIES interlock_history)
