#include "membership/connected_group.hpp"

#include <gtest/gtest.h>

#include <random>

#include "membership/testing/test_cluster.hpp"

namespace interlock {
namespace {

void break_link(BrokenLinks& links, NodeId left, NodeId right) {
  links[left] |= get_node_bit(right);
  links[right] |= get_node_bit(left);
}

BrokenLinks make_random_links(std::mt19937_64& random, NodeId node_count, unsigned percentage) {
  BrokenLinks links{};
  for (NodeId left = 0; left < node_count; ++left) {
    for (NodeId right = 0; right < left; ++right) {
      if (random() % 100 < percentage) {
        break_link(links, left, right);
      }
    }
  }
  return links;
}

NodeMask get_disconnected_nodes(const BrokenLinks& links, NodeMask group) {
  NodeMask nodes = 0;
  visit_nodes(group, [&](NodeId node) { nodes |= links[node]; });
  return nodes;
}

NodeMask find_group_by_enumeration(const BrokenLinks& links, NodeMask nodes) {
  NodeMask best = 0;
  for (NodeMask group = 1; group <= nodes; ++group) {
    const NodeMask difference = group ^ best;
    const int size_gain = std::popcount(group) - std::popcount(best);
    if ((get_disconnected_nodes(links, group) & group) == 0 &&
        (size_gain > 0 || (size_gain == 0 && (difference & -difference & group) != 0))) {
      best = group;
    }
  }
  return best;
}

TEST(ConnectedGroupTest, MatchesEnumeration) {
  std::mt19937_64 random(1);
  for (unsigned round = 0; round < 2000; ++round) {
    const NodeId node_count = 1 + round % 11;
    const BrokenLinks links = make_random_links(random, node_count, round % 100);
    const NodeMask nodes = get_first_nodes(node_count);
    ASSERT_EQ(find_largest_connected_group(links, nodes), find_group_by_enumeration(links, nodes));
  }
}

TEST(ConnectedGroupTest, FindsMaximalGroupOfSixtyFourNodesAtEveryDensity) {
  std::mt19937_64 random(1);
  for (unsigned percentage = 0; percentage <= 100; ++percentage) {
    const BrokenLinks links = make_random_links(random, 64, percentage);
    const NodeMask group = find_largest_connected_group(links, ~NodeMask{0});
    ASSERT_EQ(get_disconnected_nodes(links, group), ~group);
  }
}

TEST(ConnectedGroupTest, KeepsEvenNodesOfBrokenRing) {
  BrokenLinks links{};
  for (NodeId node = 0; node < 64; ++node) {
    break_link(links, node, (node + 1) % 64);
  }
  EXPECT_EQ(find_largest_connected_group(links, ~NodeMask{0}), 0x5555555555555555);
}

}  // namespace
}  // namespace interlock
