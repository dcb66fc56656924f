#pragma once

#include <nlohmann/json.hpp>

#include "bench/outcome.hpp"

namespace interlock::bench {

// Returns the JSON report, whose keys docs/benchmarks.md defines.
nlohmann::json make_report(const Plan& plan, const Outcome& outcome);

}  // namespace interlock::bench
