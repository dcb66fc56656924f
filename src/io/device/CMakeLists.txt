interlock_add_component(device
  SOURCES deferred_file.cpp device_file.cpp device_store.cpp file_device.cpp local_fence.cpp
          uninherited_descriptor.cpp
  LIBRARIES interlock_config interlock_lock_log interlock_shared_storage PkgConfig::xxhash
            Threads::Threads)
interlock_add_test(device SOURCES local_fence_test.cpp LIBRARIES interlock_device)
