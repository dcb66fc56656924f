if(NOT INTERLOCK_BUILD_TESTS)
  return()
endif()

# These tests start the real service, which needs the programs' layer.
interlock_add_test(disk_client LIBRARIES interlock_disk interlock_cluster
                   SOURCES control_client_test.cpp data_client_test.cpp log_area_test.cpp)
add_dependencies(disk_client_test interlock_unfenced)

interlock_add_test(storage_conformance LIBRARIES interlock_backends interlock_cluster
                   SOURCES conformance_checks.cpp conformance_test.cpp)
add_dependencies(storage_conformance_test interlock_unfenced)

# tests/test_rbd_storage.py runs it beside a Ceph cluster.
add_executable(rbd_conformance conformance_checks.cpp rbd_conformance.cpp)
target_link_libraries(rbd_conformance PRIVATE interlock_backends interlock_cluster GTest::gmock_main)
add_dependencies(rbd_conformance interlock_cli interlock_rbd_module)

add_executable(durable_write_benchmark durable_write_benchmark.cpp)
target_link_libraries(durable_write_benchmark PRIVATE interlock::interlock PkgConfig::libnbd)

add_executable(disk_driver disk_driver.cpp)
target_link_libraries(disk_driver PRIVATE interlock::interlock)
