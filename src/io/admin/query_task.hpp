// The work of answering one query, in slices.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "admin/node_inspector.hpp"

namespace interlock::admin {

// The pause after a slice. It is longer than the wake-up of a sleeping thread.
inline constexpr Duration kSliceGap = std::chrono::microseconds(100);

// Not thread-safe. A report is not a snapshot: locks change between slices.
class QueryTask {
 public:
  virtual ~QueryTask() = default;

  // Uses the engine thread at most once, for some microseconds. Sorting and encoding run outside
  // it. Returns the encoded report after the last slice.
  virtual std::optional<std::string> run_slice() = 0;
  virtual Duration get_slice_gap() const { return kSliceGap; }
};

// `message` is a QueryHeader and its query. `inspector` outlives the task. Throws ProtocolError if
// the message is malformed, or is meant for another node, cluster or protocol version.
std::unique_ptr<QueryTask> create_query_task(const NodeInspector& inspector,
                                             std::string_view message);

}  // namespace interlock::admin
