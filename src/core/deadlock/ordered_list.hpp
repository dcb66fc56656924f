// A linked list of indexes that compares the positions of two elements in constant time.
//
// Each element has a label, and the labels ascend. An insertion that finds no gap spreads out the
// labels of a surrounding range, which it doubles until the range is sparse. Not thread-safe.
#pragma once

#include <cstdint>
#include <span>

#include "base/page_allocator.hpp"

namespace interlock::deadlock {

class OrderedList {
 public:
  using Element = std::uint32_t;

  // The list is empty, and its elements are below `capacity`.
  explicit OrderedList(Element capacity) : head_(capacity), links_(capacity + 2) {
    links_[head_].next = get_end();
    links_[get_end()] = {.label = UINT64_MAX, .previous = head_};
  }

  // The position after the last element.
  Element get_end() const { return head_ + 1; }
  // Above 0. Valid until the next insertion.
  std::uint64_t get_label(Element element) const { return links_[element].label; }
  void prefetch_element(Element element) const { __builtin_prefetch(&links_[element]); }

  void insert_before(Element position, std::span<const Element> elements) {
    const Element predecessor = links_[position].previous;
    for (const Element element : elements) {
      link_elements(links_[position].previous, element);
      link_elements(element, position);
    }
    assign_labels(predecessor, position, elements.size() + 1);
  }

  void remove_element(Element element) {
    link_elements(links_[element].previous, links_[element].next);
  }

  HugePageVector<Element> list_elements() const {
    HugePageVector<Element> elements;
    for (Element element = links_[head_].next; element != get_end();) {
      elements.push_back(element);
      element = links_[element].next;
    }
    return elements;
  }

 private:
  struct Link {
    std::uint64_t label = 0;
    Element previous = 0;
    Element next = 0;
  };

  void link_elements(Element first, Element second) {
    links_[first].next = second;
    links_[second].previous = first;
  }

  // `first` and `last` have valid labels, and are `distance` links apart.
  void assign_labels(Element first, Element last, std::uint64_t distance) {
    const auto get_gap = [&] { return (get_label(last) - get_label(first)) / distance; };
    while (get_gap() < distance) {
      for (std::uint64_t count = distance / 2 + 1; count > 0; --count) {
        if (first != head_) {
          first = links_[first].previous;
          ++distance;
        }
        if (last != get_end()) {
          last = links_[last].next;
          ++distance;
        }
      }
    }
    const std::uint64_t gap = get_gap();
    for (; links_[first].next != last; first = links_[first].next) {
      links_[links_[first].next].label = get_label(first) + gap;
    }
  }

  const Element head_;  // The position before the first element.
  HugePageVector<Link> links_;
};

}  // namespace interlock::deadlock
