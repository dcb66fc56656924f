// One sample of `interlock top`: the difference between two surveys.
#pragma once

#include <span>

#include "admin/client/report_json.hpp"

namespace interlock::admin {

// Interpolates within the bucket of the histogram (see kLatencyBucketCount) that holds the
// `fraction` quantile. Returns nothing for an empty histogram.
std::optional<Duration> estimate_quantile(std::span<const std::uint64_t> counts, double fraction);

// Returns an object with `nodes`, `total` and `resources`. A node has no rates unless the same
// incarnation answered both surveys.
Json make_activity_json(const Survey& earlier, const Survey& later,
                        const std::map<NodeId, ActivityQuery::Report>& activity, std::size_t limit);

}  // namespace interlock::admin
