// Selection of the first elements in an order, with bounded memory.
#pragma once

#include <algorithm>
#include <vector>

namespace interlock::admin {

// Sorts `elements` by `precedes`, and drops all but the first `limit`.
template <typename Element, typename Order>
void keep_first(std::vector<Element>& elements, std::size_t limit, Order precedes) {
  if (elements.size() > limit) {
    std::nth_element(elements.begin(), elements.begin() + limit, elements.end(), precedes);
    elements.erase(elements.begin() + limit, elements.end());
  }
  std::sort(elements.begin(), elements.end(), precedes);
}

}  // namespace interlock::admin
