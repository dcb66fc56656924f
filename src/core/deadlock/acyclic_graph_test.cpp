#include "deadlock/acyclic_graph.hpp"

#include <gtest/gtest.h>

#include <bitset>
#include <random>
#include <set>

#include "deadlock/sparse_bitset.hpp"

namespace interlock::deadlock {
namespace {

using Index = AcyclicGraph::Index;

TEST(AcyclicGraphTest, AgreesWithTheTransitiveClosureAcrossRollbacks) {
  constexpr Index kCapacity = 256;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    std::mt19937_64 generator(seed);
    AcyclicGraph graph(kCapacity);
    std::vector<std::bitset<kCapacity>> closure;
    while (closure.size() < kCapacity) {
      const auto committed_closure = closure;
      const Index vertex = closure.size();
      graph.add_vertex(vertex, vertex == 0 ? graph.get_top_position() : generator() % vertex);
      closure.emplace_back().set(vertex);
      for (std::uint64_t count = 0; count < 40; ++count) {
        const Index source = generator() % closure.size();
        const Index target = generator() % closure.size();
        ASSERT_EQ(graph.has_path({&target, 1}, {&source, 1}), closure[target][source]) << seed;
        if (count < 2 + seed && !closure[target][source]) {
          graph.add_edge(source, target);
          for (std::bitset<kCapacity>& reached : closure) {
            reached |= reached[source] ? closure[target] : 0;
          }
        }
      }
      if (generator() % 3 == 0) {
        graph.roll_back_changes();
        closure = committed_closure;
      }
      graph.commit_changes();
    }
  }
}

TEST(OrderedListTest, KeepsLabelsAscendingWhenOneGapIsExhausted) {
  constexpr Index kCapacity = 5000;
  OrderedList list(kCapacity);
  for (Index element = 0; element < kCapacity; ++element) {
    list.insert_before(element == 0 ? list.get_end() : 0, {&element, 1});
  }
  for (Index element = 1; element < kCapacity; ++element) {
    ASSERT_LT(list.get_label(element), list.get_label((element + 1) % kCapacity));
  }
}

TEST(SparseBitsetTest, FindsTheNearestMembers) {
  const std::set<std::size_t> members{0, 63, 64, 4095, 4096, 13'000, 19'999};
  SparseBitset bitset(20'000);
  for (const std::size_t member : members) {
    bitset.insert(member);
  }
  bitset.insert(9000);
  bitset.erase(9000);
  for (std::size_t index = 0; index < 20'000; ++index) {
    ASSERT_EQ(bitset.find_next(index), *members.lower_bound(index));
    ASSERT_EQ(bitset.find_previous(index), *std::prev(members.upper_bound(index)));
  }
}

}  // namespace
}  // namespace interlock::deadlock
