#pragma once

#include <boost/container/flat_set.hpp>
#include <boost/container/static_vector.hpp>
#include <cstdint>

namespace interlock::bench {

using IndexSet = boost::container::flat_set<std::uint64_t, std::less<>,
                                            boost::container::static_vector<std::uint64_t, 4>>;

// Calls draw() until it has returned `count` different values, at most 4. They iterate in ascending
// order.
IndexSet draw_distinct_indexes(std::size_t count, const auto& draw) {
  IndexSet indexes;
  while (indexes.size() < count) {
    indexes.insert(draw());
  }
  return indexes;
}

}  // namespace interlock::bench
