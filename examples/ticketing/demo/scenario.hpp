// The course of `interlock demo`: start a cluster, sell through faults, and audit the disk.
#pragma once

#include "ticketing/audit.hpp"
#include "ticketing/demo/sale.hpp"

namespace ticketing::demo {

enum class Scenario : std::uint8_t {
  kill_and_pause,
  // The server that recovers a killed one is killed too: before complete_recovery(), or after it
  // has rebuilt one page.
  kill_during_recovery,
  kill_during_repair,
  cold_start,  // Every server and the disk service are killed at once.
  restore,     // The same, and a backup that was taken during the sale replaces the disk.
};

struct DemoOptions {
  Scenario scenario = Scenario::kill_and_pause;
  interlock::Duration duration = std::chrono::seconds(9);  // Of the sale between the faults.
  bool skips_row_locks = false;
  bool skips_recovery = false;
  std::filesystem::path ceph_config_file;  // Empty for an image file.
};

struct DemoResult {
  SaleStatistics statistics;
  AuditResult audit;
  // Of the bookings that a fault interrupted after their commit, those that the disk has in full.
  std::size_t finished_fault_booking_count = 0;
};

// Works in a temporary directory, and leaves no file or process behind, also after SIGINT or
// SIGTERM. The caller must have started no thread.
interlock::Result<DemoResult> run_demo(const DemoOptions& options, const Sale::Printer& print_line);

}  // namespace ticketing::demo
