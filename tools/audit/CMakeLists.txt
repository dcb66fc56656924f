# The audit's client uses the public API alone.
add_executable(interlock_audit_client client/bookings.cpp client/driver.cpp client/episodes.cpp
               client/journeys.cpp
               client/main.cpp client/orphans.cpp client/overload.cpp client/probes.cpp
               client/recorder.cpp client/scans.cpp client/thrashing.cpp client/thread_sessions.cpp
               client/tracked_lock.cpp client/transactions.cpp client/workload.cpp)
target_link_libraries(interlock_audit_client PRIVATE interlock::interlock fmt::fmt CLI11::CLI11
                      Boost::headers)
