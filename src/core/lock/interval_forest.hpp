// Sets of key ranges that are searched by overlap.
#pragma once

#include <array>
#include <span>

#include "base/range_store.hpp"

namespace interlock {

// Each set is a B+ tree of records, ordered by the first key of their range in a RangeStore. A
// record may be in several trees, and its range must not change meanwhile. In each tree it has a
// *rank*, by which a search can be limited. Ranks are 0 throughout a tree, or nowhere in it.
//
// Invariant: a slot of an inner node has the first beginning, the last end and the lowest rank of
// its subtree. No node is empty, and all leaves have one depth.
//
// A slot has 8 bytes of its keys, so only equal prefixes cost a look-up in the store. They follow
// the tree's *stem*, with which all its keys began when it was small. A change takes O(log n), and
// a search that much for each overlapping record that it examines. Not thread-safe.
class IntervalForest {
 public:
  using Tree = PoolIndex;  // The root. 0 is an empty tree.

  explicit IntervalForest(const RangeStore& ranges) : ranges_(ranges) {}

  void insert_record(Tree& tree, PoolIndex record, std::uint64_t rank = 0);
  void erase_record(Tree& tree, PoolIndex record);
  // Takes O(n), and compares no keys.
  void erase_tree(Tree& tree);

  // Returns a record that overlaps `range`, has a rank below `rank_limit` and `matches`, or 0.
  // `matches` must not change the tree.
  template <typename Predicate>
  PoolIndex find_record(Tree tree, RangeView range, std::uint64_t rank_limit,
                        Predicate&& matches) const {
    return tree != 0 ? find_in_node(tree, make_query(tree, range, rank_limit), matches) : 0;
  }

  bool has_overlap(Tree tree, RangeView range, std::uint64_t rank_limit = UINT64_MAX) const {
    return find_record(tree, range, rank_limit, [](PoolIndex) { return true; }) != 0;
  }
  // Of the records that overlap `range`, or UINT64_MAX.
  std::uint64_t find_lowest_rank(Tree tree, RangeView range) const;

  // Every Tree must be discarded.
  void clear() {
    nodes_.clear();
    stems_.clear();
  }
  void trim_memory(TrimBudget& budget) {
    nodes_.trim_memory(budget);
    stems_.trim_memory(budget);
  }
  std::uint32_t get_node_count() const { return nodes_.get_size(); }
  // A measure of the work of all searches and changes.
  std::uint64_t get_visited_node_count() const { return visited_node_count_; }

 private:
  static constexpr std::size_t kMaxSlotCount = 16;

  // Has no initializers, so that a new node costs no writes.
  struct Slot {
    std::uint64_t begin_prefix;
    std::uint64_t end_prefix;
    std::uint64_t rank;
    PoolIndex begin_record;
    PoolIndex end_record;
    PoolIndex child;  // 0 in a leaf.
  };

  struct Node {
    std::span<const Slot> get_slots() const { return {slots.data(), slot_count}; }
    void insert_slot(std::size_t index, const Slot& slot);
    void erase_slot(std::size_t index);

    std::uint32_t slot_count = 0;
    PoolIndex stem = 0;  // Only of a root. 0 for the empty one.
    std::array<Slot, kMaxSlotCount> slots;
  };

  struct Stem {
    std::uint8_t size = 0;
    std::array<char, kMaxKeySize> bytes{};
  };

  struct Query {
    RangeView range;
    std::uint64_t begin_prefix = 0;
    std::uint64_t end_prefix = 0;
    std::uint64_t rank_limit = 0;
  };

  Query make_query(Tree tree, RangeView range, std::uint64_t rank_limit) const;
  Slot make_leaf_slot(Tree tree, PoolIndex record, std::uint64_t rank) const;
  const Node& load_node(PoolIndex index) const;

  template <typename Predicate>
  PoolIndex find_in_node(PoolIndex index, const Query& query, Predicate& matches) const {
    const Node& node = load_node(index);
    for (std::size_t count = count_slots_before_end(node, query); count != 0; --count) {
      const Slot& slot = node.slots[count - 1];
      if (slot.rank >= query.rank_limit || !ends_after_beginning(slot, query)) {
        continue;
      }
      if (slot.child == 0) {
        if (matches(slot.begin_record)) {
          return slot.begin_record;
        }
      } else if (const PoolIndex record = find_in_node(slot.child, query, matches)) {
        return record;
      }
    }
    return 0;
  }
  // Lowers `query.rank_limit` to the rank of each overlapping record.
  void lower_rank_limit(PoolIndex index, Query& query) const;
  std::size_t count_slots_before_end(const Node& node, const Query& query) const;
  bool ends_after_beginning(const Slot& slot, const Query& query) const {
    return slot.end_prefix != query.begin_prefix
               ? slot.end_prefix > query.begin_prefix
               : ranges_.get_range(slot.end_record).ends_after(query.range.get_begin());
  }

  bool begins_before(const Slot& first, const Slot& second) const;
  std::size_t count_slots_up_to(const Node& node, const Slot& slot) const;
  // Adds the end and the rank of `slot` to `summary`.
  void extend_summary(Slot& summary, const Slot& slot) const;
  Slot summarize_node(PoolIndex index) const;
  // Returns the node that has received the upper half of a full one, or 0.
  PoolIndex insert_below(PoolIndex index, const Slot& leaf_slot);
  // Returns the rank that the record had.
  std::uint64_t erase_below(PoolIndex index, const Slot& leaf_slot);
  void free_subtree(PoolIndex index);
  void try_merge_children(Node& node, std::size_t first_index);
  void choose_stem(Tree tree);
  void update_prefixes(Tree tree, PoolIndex index);

  const RangeStore& ranges_;
  Pool<Node> nodes_;
  Pool<Stem> stems_;
  mutable std::uint64_t visited_node_count_ = 0;
};

}  // namespace interlock
