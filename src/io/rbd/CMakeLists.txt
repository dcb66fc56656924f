interlock_add_component(rbd SOURCES module_loader.cpp
                        LIBRARIES interlock_config interlock_shared_storage ${CMAKE_DL_LIBS})
target_compile_definitions(interlock_rbd PRIVATE INTERLOCK_RELEASE="${PROJECT_VERSION}")
interlock_add_test(rbd SOURCES ceph_address_test.cpp ceph_json_test.cpp crush_rule.cpp
                               crush_rule_test.cpp
                   LIBRARIES interlock_rbd nlohmann_json::nlohmann_json)

if(NOT INTERLOCK_BUILD_RBD AND NOT INTERLOCK_BUILD_TESTS)
  return()
endif()

find_library(rados_library rados REQUIRED)
find_library(rbd_library rbd REQUIRED)
add_library(interlock_rbd_module MODULE
  ceph_connection.cpp client_list.cpp crush_rule.cpp io_queue.cpp module.cpp rbd_image.cpp
  rbd_snapshot.cpp rbd_store.cpp snapshot_participant.cpp writer_registry.cpp)
target_link_libraries(interlock_rbd_module PRIVATE interlock_config interlock_lock_log
                      interlock_shared_storage nlohmann_json::nlohmann_json ${rados_library}
                      ${rbd_library} Threads::Threads)
target_compile_definitions(interlock_rbd_module PRIVATE INTERLOCK_RELEASE="${PROJECT_VERSION}")
set_target_properties(interlock_rbd_module PROPERTIES PREFIX "" OUTPUT_NAME interlock-rbd
                      LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/interlock)
if(INTERLOCK_INSTALL)
  # The package omits it, and so needs no part of Ceph.
  install(TARGETS interlock_rbd_module LIBRARY DESTINATION lib/interlock COMPONENT rbd
          EXCLUDE_FROM_ALL)
endif()
