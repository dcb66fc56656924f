// The part of a plan that worker processes need, as a CBOR file.
#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/failure.hpp"
#include "bench/plan.hpp"
#include "posix/files.hpp"

template <>
struct nlohmann::adl_serializer<interlock::Duration> {
  static void to_json(json& value, interlock::Duration duration) { value = duration.count(); }
  static void from_json(const json& value, interlock::Duration& duration) {
    duration = interlock::Duration(value.get<interlock::Duration::rep>());
  }
};

template <>
struct nlohmann::adl_serializer<std::optional<double>> {
  static void to_json(json& value, std::optional<double> number) {
    value = number ? json(*number) : json();
  }
  static void from_json(const json& value, std::optional<double>& number) {
    number = value.is_null() ? std::nullopt : std::optional(value.get<double>());
  }
};

namespace interlock::bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fault, action, nodes, offset, is_on_master)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Phase, start, end, request_rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Options, workload, backend, session_model, resident_mode,
                                   recovery_handler_ms, holder_count, seed, check_fraction,
                                   valkey_program, valkey_expiry_ms, valkey_shard_count,
                                   region_count, acquires_all, work_us, round_trip_us,
                                   skips_row_locks, skips_recovery, moves_pages_through_disk)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, options, work_directory, config_file, history_directory,
                                   node_count, session_count, worker_count, resource_count,
                                   name_encoding, deadlock_size, offered_rate, window_start,
                                   window_end, has_window_end, load_end, min_duration, faults,
                                   phases)

void save_plan(const Plan& plan) {
  std::string bytes;
  nlohmann::json::to_cbor(plan, bytes);
  std::filesystem::remove(plan.work_directory / "plan.cbor");
  require_ok(posix::create_file(plan.work_directory / "plan.cbor", bytes, 0600));
}

Plan load_plan(const std::filesystem::path& work_directory) {
  return nlohmann::json::from_cbor(std::ifstream(work_directory / "plan.cbor")).get<Plan>();
}

}  // namespace interlock::bench
