// The parser of trace files (docs/benchmarks.md). It reads a stream once, and its memory is
// proportional to the longest line.
#pragma once

#include <functional>
#include <istream>

#include "bench/fault.hpp"
#include "bench/script.hpp"

namespace interlock::bench {

inline constexpr std::size_t kMaxTraceLineSize = std::size_t{64} << 20;
inline constexpr std::size_t kMaxTraceFaultCount = 1000;
// Bounds a start time, and the sum of one transaction's think times.
inline constexpr std::chrono::microseconds kMaxTraceTime = std::chrono::hours(24);

struct TraceWindow {
  Duration start{};
  Duration end{};
};

struct TraceSummary {
  std::uint32_t node_count = 0;
  std::optional<TraceWindow> window;
  std::vector<Fault> faults;
  Duration last_start{};
  Duration min_duration{};  // When the last transaction ends if no request takes any time.
};

// The script's start_time counts from the clock's epoch, and its tag identifies the session.
using TraceTransactionVisitor = std::function<void(NodeId node, const Script& script)>;

// Calls `visit` for each transaction, in order. An error is invalid_argument, and starts with the
// line number.
Result<TraceSummary> parse_trace(std::istream& input, const TraceTransactionVisitor& visit,
                                 std::size_t max_line_size = kMaxTraceLineSize);

}  // namespace interlock::bench
