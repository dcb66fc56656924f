# libinterlock_sqlite.so, the loadable SQLite extension. It does not link SQLite.
find_package(SQLite3 3.39 REQUIRED)

add_library(interlock_sqlite_objects OBJECT btree_page.cpp connection.cpp database_commit.cpp
            database_failure.cpp database_file.cpp database_image.cpp errors.cpp extension.cpp
            file_methods.cpp file_names.cpp journal_file.cpp local_file.cpp open_database.cpp
            pragmas.cpp schema_scan.cpp statement_check.cpp statements.cpp super_journal.cpp)
target_include_directories(interlock_sqlite_objects PRIVATE ${SQLite3_INCLUDE_DIRS})
target_link_libraries(interlock_sqlite_objects PUBLIC interlock_storage)

add_library(interlock_sqlite MODULE)
target_link_libraries(interlock_sqlite PRIVATE interlock_sqlite_objects)
target_link_options(interlock_sqlite PRIVATE LINKER:--as-needed)

interlock_add_test(sqlite SOURCES extension_test.cpp
                   LIBRARIES interlock::interlock interlock_cluster SQLite::SQLite3)
if(INTERLOCK_BUILD_TESTS)
  target_include_directories(sqlite_test PRIVATE ${PROJECT_SOURCE_DIR}/src/api)
  add_dependencies(sqlite_test interlock_cli interlock_sqlite)
endif()

# A mutant that ignores the redo log when a value block is lost. Fault tests must fail with it.
if(INTERLOCK_BUILD_TESTS)
  set(original_file ${PROJECT_SOURCE_DIR}/src/database/storage/page_reader.cpp)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${original_file})
  file(READ ${original_file} source)
  string(REPLACE "  replay_log(results);" "" source "${source}")
  file(CONFIGURE OUTPUT page_reader_without_replay.cpp CONTENT "${source}" @ONLY)
  add_library(interlock_sqlite_without_replay MODULE
              ${CMAKE_CURRENT_BINARY_DIR}/page_reader_without_replay.cpp)
  target_link_libraries(interlock_sqlite_without_replay PRIVATE interlock_sqlite_objects)
endif()

if(INTERLOCK_BUILD_TESTS)
  add_library(interlock_lock_faults MODULE testing/lock_faults.cpp)
  target_link_libraries(interlock_lock_faults PRIVATE interlock::interlock ${CMAKE_DL_LIBS})
endif()
