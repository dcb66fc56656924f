// The parts of the workload. Each function starts its tasks on one incarnation's Driver.
#pragma once

#include <filesystem>

#include "tracked_lock.hpp"

namespace audit {

// The counts and the rate are one node's share.
struct Workload {
  int node_count = 8;
  int session_count = 5000;
  int request_rate = 37500;
  int page_count = 250000;
  int persistent_interval = 9;  // One page lock in this many is persistent.
  // One row or page name in this many is recorded, and one table lock in this many.
  int sampling_interval = 128;
  int thread_count = 8;
  bool is_attached = false;
  // Where the audit requests application faults. Empty for none.
  std::filesystem::path fault_directory;
};

// Word indexes of the disk. The checker reads the same layout from the image.
inline constexpr std::uint64_t kCounterCount = 40;
inline constexpr std::uint64_t kPrimaryIndex = 0;
inline constexpr std::uint64_t kMirrorIndex = 512;
inline constexpr std::uint64_t kBeaconIndex = 1024;  // Plus the incarnation number.
// Plus the incarnation number. The handler sets the word before it calls complete_recovery().
inline constexpr std::uint64_t kRecoveryMarkIndex = 32768;

inline constexpr int kTableCount = 4;

// Deadlock-free transactions on tables and skewed rows, which make up the bulk of the load.
void start_transactions(Driver& driver, const Workload& workload);
// Deliberate deadlocks, near-deadlocks, queue order scenarios and DDL.
void start_episodes(Driver& driver, const Workload& workload);
// Counters on the disk.
void start_bookings(Driver& driver);
// Repairs the counters of failed incarnations.
Task run_recovery_handler(Driver& driver, const Workload& workload);
// Long-held locks, and the fence's beacon.
void start_pages(Driver& driver, const Workload& workload);
// Cached locks, uncontended requests, and values under a long-held PR lock.
void start_probes(Driver& driver, const Workload& workload);
// Scans that prefetch their locks, and writers of the same names.
void start_scans(Driver& driver, const Workload& workload);
// Range locks on a few seats, and deadlocks among ranges.
void start_journeys(Driver& driver, const Workload& workload);
// Short overloads of a second completion queue.
void start_overloads(Driver& driver);
// Blocks the Driver's thread whenever the audit requests it.
Task inject_stalls(Driver& driver, const Workload& workload);
// Causes lock thrashing whenever the audit requests it.
Task inject_thrashing(Driver& driver, const Workload& workload);

// Runs `run_scenario` forever, with pauses of up to 200 ms.
Task repeat_scenario(Driver& driver, const Workload& workload,
                     Task (*run_scenario)(Driver&, const Workload&));
// Takes an NL lock, which keeps the value block of `name` for as long as this incarnation lasts.
Task retain_value(Driver& driver, std::string name);
// Of 100 requests, 2 are try-locks, 4 have a short timeout and 1 is cancelled.
Task request_with_random_options(Driver& driver, TrackedLock& lock, interlock::Mode mode);

// Reads and records the beacon of an incarnation that the cluster treats as departed. That
// incarnation must never write a later one.
Task record_final_beacon(Driver& driver, interlock::Incarnation departed, std::string_view cause);

}  // namespace audit
