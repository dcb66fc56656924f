interlock_add_component(base SOURCES check.cpp histogram.cpp name.cpp page_buffer.cpp text.cpp types.cpp
                        LIBRARIES Boost::headers fmt::fmt PkgConfig::xxhash)
interlock_add_test(base SOURCES base_test.cpp histogram_test.cpp LIBRARIES interlock_base)
