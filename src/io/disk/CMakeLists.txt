set(service_sources access_gate.cpp disk_image.cpp disk_protocol.cpp disk_service.cpp
                    host_identity.cpp image_file.cpp image_history.cpp image_metadata.cpp
                    image_position.cpp image_snapshot.cpp flush_witnesses.cpp log_chunks.cpp
                    state_file.cpp)
set_source_files_properties(disk_service.cpp PROPERTIES COMPILE_DEFINITIONS
                            INTERLOCK_VERSION="${PROJECT_VERSION}")
interlock_add_component(disk
  SOURCES backup_format.cpp client_thread.cpp control_client.cpp data_client.cpp image_backup.cpp
          log_verification.cpp nbd_channel.cpp
          partial_file.cpp position_tracker.cpp run_gate.cpp service_launcher.cpp service_version.cpp
          tcp_connector.cpp tls_tunnel.cpp ${service_sources}
  LIBRARIES interlock_config interlock_lock_log interlock_shared_storage interlock_transport
            PkgConfig::gnutls PkgConfig::libnbd Threads::Threads)

if(NOT INTERLOCK_BUILD_PROGRAM)
  return()
endif()

# nbdkit has no sanitizer runtime, so the plugin has its own uninstrumented copy of the sources.
list(REMOVE_ITEM service_sources access_gate.cpp)
add_library(interlock_plugin_objects OBJECT
  handshake_limiter.cpp socket_overrides.cpp tls_session.cpp
  nbdkit_plugin.cpp service_log.cpp service_metrics.cpp tls_overrides.cpp ${service_sources}
  ../../core/base/check.cpp ../../core/base/text.cpp ../../core/persistent/log_format.cpp
  ../config/key_file.cpp ../metrics/metrics_server.cpp ../posix/file_allocation.cpp
  ../posix/files.cpp ../posix/scheduling.cpp)
target_include_directories(interlock_plugin_objects PUBLIC .. ../../core
                                                           ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(interlock_plugin_objects PUBLIC Boost::headers fmt::fmt PkgConfig::nbdkit
                      PkgConfig::gnutls PkgConfig::xxhash Threads::Threads)
target_compile_options(interlock_plugin_objects PUBLIC -fno-sanitize=all)

# Defines the plugin `target` below `prefix`, where prefix/bin/interlock finds it.
function(add_disk_plugin target prefix)
  add_library(${target} MODULE access_gate.cpp)
  target_link_libraries(${target} PRIVATE interlock_plugin_objects)
  target_link_options(${target} PRIVATE -fno-sanitize=all)
  set_target_properties(${target} PROPERTIES PREFIX "" OUTPUT_NAME nbdkit-interlock-plugin
                                             LIBRARY_OUTPUT_DIRECTORY ${prefix}/lib/interlock)
endfunction()

add_disk_plugin(interlock_disk_plugin ${PROJECT_BINARY_DIR})

if(INTERLOCK_BUILD_TESTS)
  # unfenced/bin/interlock is the product with a disk that acknowledges fences and ignores them.
  # Fault tests run it to prove that they detect a missing fence. It is never installed.
  set(unfenced_prefix ${PROJECT_BINARY_DIR}/unfenced)
  add_disk_plugin(interlock_unfenced_plugin ${unfenced_prefix})
  target_compile_definitions(interlock_unfenced_plugin PRIVATE INTERLOCK_TEST_DISABLE_FENCE)
  add_custom_command(OUTPUT ${unfenced_prefix}/bin/interlock DEPENDS interlock_cli
    COMMAND ${CMAKE_COMMAND} -E copy $<TARGET_FILE:interlock_cli> ${unfenced_prefix}/bin/interlock)
  add_custom_target(interlock_unfenced ALL DEPENDS ${unfenced_prefix}/bin/interlock)
  add_dependencies(interlock_unfenced interlock_unfenced_plugin)

  interlock_add_test(disk_service LIBRARIES interlock_disk
                     SOURCES access_gate_test.cpp disk_image_test.cpp group_flusher_test.cpp
                             disk_service_test.cpp image_history_test.cpp write_counter_test.cpp
                             fair_shared_mutex_test.cpp flush_witnesses_test.cpp run_gate_test.cpp
                             tls_session.cpp tls_session_test.cpp)
  interlock_add_test(image_crash LIBRARIES interlock_disk SOURCES image_crash_test.cpp)
  target_link_options(image_crash_test PRIVATE
                      LINKER:--wrap=pwrite,--wrap=ftruncate,--wrap=fsync,--wrap=fdatasync,--wrap=msync)
endif()
