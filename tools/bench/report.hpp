#pragma once

#include <nlohmann/json.hpp>

#include "bench/outcome.hpp"

namespace interlock::bench {

// Returns the JSON report, whose keys docs/benchmarks.md defines.
nlohmann::json make_report(const Plan& plan, const Outcome& outcome);

// Returns the sample count, the percentiles and the maximum, in multiples of `unit`.
nlohmann::json summarize_histogram(const Histogram& histogram, Duration unit);

}  // namespace interlock::bench
