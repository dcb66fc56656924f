interlock_add_component(backends
  SOURCES backends.cpp comparator.cpp freshness.cpp operator_storage.cpp stamped_backend.cpp
          stamper.cpp storage_monitor.cpp storage_settings.cpp
  LIBRARIES interlock_device interlock_disk interlock_membership interlock_rbd
            interlock_voter_client PkgConfig::xxhash)
interlock_add_test(isolation_detector SOURCES isolation_detector_test.cpp
                   LIBRARIES interlock_backends)
interlock_add_test(backends SOURCES freshness_test.cpp LIBRARIES interlock_backends)
