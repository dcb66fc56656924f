interlock_add_component(base SOURCES check.cpp huge_pages.cpp key_range.cpp name.cpp
                                     page_allocator.cpp segmented_index.cpp text.cpp types.cpp
                        LIBRARIES Boost::headers fmt::fmt PkgConfig::xxhash)
interlock_add_test(base SOURCES base_test.cpp huge_pages_test.cpp memory_test.cpp wake_queue_test.cpp
                   LIBRARIES interlock_base)
