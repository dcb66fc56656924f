#include "lock/interval_forest.hpp"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/prefetch.hpp"

namespace interlock {
namespace {

// Prefixes are ordered as their keys are, unless they are equal.
std::uint64_t get_key_prefix(std::string_view key, std::string_view stem) {
  if (!stem.empty()) {
    if (!key.starts_with(stem)) {
      return key < stem ? 0 : UINT64_MAX;
    }
    key.remove_prefix(stem.size());
  }
  std::array<char, sizeof(std::uint64_t)> bytes{};
  if (key.size() >= bytes.size()) [[likely]] {
    std::memcpy(bytes.data(), key.data(), bytes.size());
  } else {
    key.copy(bytes.data(), key.size());
  }
  return boost::endian::big_to_native(std::bit_cast<std::uint64_t>(bytes));
}

// Orders the records of one first key. A search then meets them in no relation to their ranks.
std::uint32_t scramble_record(PoolIndex record) { return record * 0x9e3779b1U; }

}  // namespace

void IntervalForest::Node::insert_slot(std::size_t index, const Slot& slot) {
  std::copy_backward(slots.begin() + index, slots.begin() + slot_count,
                     slots.begin() + slot_count + 1);
  slots[index] = slot;
  ++slot_count;
}

void IntervalForest::Node::erase_slot(std::size_t index) {
  std::copy(slots.begin() + index + 1, slots.begin() + slot_count, slots.begin() + index);
  --slot_count;
}

IntervalForest::Query IntervalForest::make_query(Tree tree, RangeView range,
                                                 std::uint64_t rank_limit) const {
  const PoolIndex index = tree != 0 ? nodes_[tree].stem : 0;
  const std::string_view stem =
      index != 0 ? std::string_view(stems_[index].bytes.data(), stems_[index].size) : "";
  return {range, get_key_prefix(range.get_begin(), stem),
          range.has_open_end() ? UINT64_MAX : get_key_prefix(range.get_end(), stem), rank_limit};
}

IntervalForest::Slot IntervalForest::make_leaf_slot(Tree tree, PoolIndex record,
                                                    std::uint64_t rank) const {
  const Query query = make_query(tree, ranges_.get_range(record), 0);
  return {query.begin_prefix, query.end_prefix, rank, record, record, 0};
}

// The cache misses of one node overlap.
const IntervalForest::Node& IntervalForest::load_node(PoolIndex index) const {
  constexpr std::size_t kLineSize = 64;
  ++visited_node_count_;
  const Node& node = nodes_[index];
  for (std::size_t offset = 0; offset < sizeof(Node); offset += kLineSize) {
    prefetch_cache_line(reinterpret_cast<const char*>(&node) + offset);
  }
  return node;
}

std::uint64_t IntervalForest::find_lowest_rank(Tree tree, RangeView range) const {
  Query query = make_query(tree, range, UINT64_MAX);
  if (tree != 0) {
    lower_rank_limit(tree, query);
  }
  return query.rank_limit;
}

// The slot with the lowest rank goes first, which usually rules out the others.
void IntervalForest::lower_rank_limit(PoolIndex index, Query& query) const {
  const Node& node = load_node(index);
  std::array<const Slot*, kMaxSlotCount> slots{};
  std::size_t slot_count = 0;
  for (const Slot& slot : node.get_slots().first(count_slots_before_end(node, query))) {
    if (slot.rank < query.rank_limit && ends_after_beginning(slot, query)) {
      slots[slot_count++] = &slot;
    }
  }
  while (slot_count != 0) {
    const auto lowest =
        std::ranges::min_element(slots.begin(), slots.begin() + slot_count, {}, &Slot::rank);
    const Slot& slot = *std::exchange(*lowest, slots[slot_count - 1]);
    --slot_count;
    if (slot.rank >= query.rank_limit) {
      return;
    }
    if (slot.child != 0) {
      lower_rank_limit(slot.child, query);
    } else {
      query.rank_limit = slot.rank;
    }
  }
}

std::size_t IntervalForest::count_slots_before_end(const Node& node, const Query& query) const {
  const std::span slots = node.get_slots();
  return std::ranges::partition_point(
             slots,
             [&](const Slot& slot) {
               return slot.begin_prefix != query.end_prefix
                          ? slot.begin_prefix < query.end_prefix
                          : query.range.ends_after(
                                ranges_.get_range(slot.begin_record).get_begin());
             }) -
         slots.begin();
}

bool IntervalForest::begins_before(const Slot& first, const Slot& second) const {
  if (first.begin_prefix != second.begin_prefix || first.begin_record == second.begin_record) {
    return first.begin_prefix < second.begin_prefix;
  }
  const int order = ranges_.get_range(first.begin_record)
                        .get_begin()
                        .compare(ranges_.get_range(second.begin_record).get_begin());
  return order != 0 ? order < 0
                    : scramble_record(first.begin_record) < scramble_record(second.begin_record);
}

std::size_t IntervalForest::count_slots_up_to(const Node& node, const Slot& slot) const {
  const std::span slots = node.get_slots();
  return std::ranges::partition_point(
             slots, [&](const Slot& other) { return !begins_before(slot, other); }) -
         slots.begin();
}

void IntervalForest::extend_summary(Slot& summary, const Slot& slot) const {
  summary.rank = std::min(summary.rank, slot.rank);
  if (summary.end_prefix != slot.end_prefix
          ? summary.end_prefix < slot.end_prefix
          : ranges_.get_range(summary.end_record).ends_before(ranges_.get_range(slot.end_record))) {
    summary.end_prefix = slot.end_prefix;
    summary.end_record = slot.end_record;
  }
}

IntervalForest::Slot IntervalForest::summarize_node(PoolIndex index) const {
  const std::span slots = nodes_[index].get_slots();
  Slot summary = slots.front();
  summary.child = index;
  for (const Slot& slot : slots.subspan(1)) {
    extend_summary(summary, slot);
  }
  return summary;
}

[[gnu::noinline]] void IntervalForest::insert_record(Tree& tree, PoolIndex record,
                                                     std::uint64_t rank) {
  const Slot leaf_slot = make_leaf_slot(tree, record, rank);
  if (tree == 0) {
    tree = nodes_.allocate();
    nodes_[tree].insert_slot(0, leaf_slot);
  } else if (const PoolIndex sibling = insert_below(tree, leaf_slot)) {
    const PoolIndex previous_root = std::exchange(tree, nodes_.allocate());
    nodes_[tree].insert_slot(0, summarize_node(previous_root));
    nodes_[tree].insert_slot(1, summarize_node(sibling));
    nodes_[tree].stem = nodes_[previous_root].stem;
    choose_stem(tree);
  }
}

// Any stem is correct. A higher tree keeps its own, since a change visits every record.
void IntervalForest::choose_stem(Tree tree) {
  constexpr int kMaxHeight = 3;
  // The keys of later records may differ earlier, as ascending numbers do.
  constexpr std::size_t kSlackSize = 3;
  int height = 0;
  for (PoolIndex index = tree; index != 0; index = nodes_[index].slots.front().child) {
    ++height;
  }
  if (height > kMaxHeight) {
    return;
  }
  std::string_view stem;
  std::size_t max_key_size = 0;
  find_record(tree, {}, UINT64_MAX, [&](PoolIndex record) {
    if (const std::string_view key = ranges_.get_range(record).get_begin(); !key.empty()) {
      stem = max_key_size == 0
                 ? key
                 : std::string_view(stem.begin(), std::ranges::mismatch(stem, key).in1);
      max_key_size = std::max(max_key_size, key.size());
    }
    return false;
  });
  const std::size_t size =
      std::min(stem.size() - std::min(stem.size(), kSlackSize),
               max_key_size - std::min(max_key_size, sizeof(Slot::begin_prefix)));
  PoolIndex& index = nodes_[tree].stem;
  if (size == 0 && index == 0) {
    return;
  }
  index = index != 0 ? index : stems_.allocate();
  stems_[index].size = stem.copy(stems_[index].bytes.data(), size);
  update_prefixes(tree, tree);
}

void IntervalForest::update_prefixes(Tree tree, PoolIndex index) {
  for (Slot& slot : std::span(nodes_[index].slots.data(), nodes_[index].slot_count)) {
    if (slot.child != 0) {
      update_prefixes(tree, slot.child);
    }
    slot = slot.child != 0 ? summarize_node(slot.child)
                           : make_leaf_slot(tree, slot.begin_record, slot.rank);
  }
}

PoolIndex IntervalForest::insert_below(PoolIndex index, const Slot& leaf_slot) {
  std::size_t position = count_slots_up_to(load_node(index), leaf_slot);
  Node& node = nodes_[index];
  Slot new_slot = leaf_slot;
  if (node.slots.front().child != 0) {
    Slot& summary = node.slots[position != 0 ? position - 1 : 0];
    const PoolIndex new_child = insert_below(summary.child, leaf_slot);
    if (new_child == 0) {
      if (position == 0) {
        summary.begin_prefix = leaf_slot.begin_prefix;
        summary.begin_record = leaf_slot.begin_record;
      }
      extend_summary(summary, leaf_slot);
      return 0;
    }
    summary = summarize_node(summary.child);
    new_slot = summarize_node(new_child);
    position = std::max<std::size_t>(position, 1);
  }
  if (node.slot_count < kMaxSlotCount) {
    node.insert_slot(position, new_slot);
    return 0;
  }
  constexpr std::size_t kHalfCount = kMaxSlotCount / 2;
  const PoolIndex sibling_index = nodes_.allocate();
  Node& sibling = nodes_[sibling_index];
  std::copy(node.slots.begin() + kHalfCount, node.slots.end(), sibling.slots.begin());
  node.slot_count = sibling.slot_count = kHalfCount;
  position <= kHalfCount ? node.insert_slot(position, new_slot)
                         : sibling.insert_slot(position - kHalfCount, new_slot);
  return sibling_index;
}

[[gnu::noinline]] void IntervalForest::erase_record(Tree& tree, PoolIndex record) {
  erase_below(tree, make_leaf_slot(tree, record, 0));
  while (tree != 0 && (nodes_[tree].slot_count == 0 ||
                       (nodes_[tree].slot_count == 1 && nodes_[tree].slots.front().child != 0))) {
    const PoolIndex child = nodes_[tree].slot_count != 0 ? nodes_[tree].slots.front().child : 0;
    if (child != 0) {
      nodes_[child].stem = nodes_[tree].stem;
    } else if (nodes_[tree].stem != 0) {
      stems_.free(nodes_[tree].stem);
    }
    nodes_.free(std::exchange(tree, child));
  }
}

void IntervalForest::erase_tree(Tree& tree) {
  if (tree == 0) {
    return;
  }
  if (nodes_[tree].stem != 0) {
    stems_.free(nodes_[tree].stem);
  }
  free_subtree(std::exchange(tree, 0));
}

void IntervalForest::free_subtree(PoolIndex index) {
  for (const Slot& slot : nodes_[index].get_slots()) {
    if (slot.child != 0) {
      free_subtree(slot.child);
    }
  }
  nodes_.free(index);
}

std::uint64_t IntervalForest::erase_below(PoolIndex index, const Slot& leaf_slot) {
  const PoolIndex record = leaf_slot.begin_record;
  const std::size_t count = count_slots_up_to(load_node(index), leaf_slot);
  Node& node = nodes_[index];
  INTERLOCK_CHECK(count != 0 && (node.slots[count - 1].child != 0 ||
                                 node.slots[count - 1].begin_record == record),
                  "record={} is not in the tree", record);
  const std::size_t position = count - 1;
  Slot& slot = node.slots[position];
  const std::uint64_t rank = slot.child != 0 ? erase_below(slot.child, leaf_slot) : slot.rank;
  if (slot.child == 0 || nodes_[slot.child].slot_count == 0) {
    if (slot.child != 0) {
      nodes_.free(slot.child);
    }
    node.erase_slot(position);
    return rank;
  }
  if (slot.begin_record == record || slot.end_record == record ||
      (rank != 0 && slot.rank == rank)) {
    slot = summarize_node(slot.child);
  }
  if (nodes_[slot.child].slot_count < kMaxSlotCount / 4 && node.slot_count > 1) {
    try_merge_children(node, position != 0 ? position - 1 : 0);
  }
  return rank;
}

void IntervalForest::try_merge_children(Node& node, std::size_t first_index) {
  Slot& summary = node.slots[first_index];
  const Slot second_summary = node.slots[first_index + 1];
  Node& first = nodes_[summary.child];
  const Node& second = nodes_[second_summary.child];
  if (first.slot_count + second.slot_count > kMaxSlotCount) {
    return;
  }
  std::ranges::copy(second.get_slots(), first.slots.begin() + first.slot_count);
  first.slot_count += second.slot_count;
  extend_summary(summary, second_summary);
  nodes_.free(second_summary.child);
  node.erase_slot(first_index + 1);
}

}  // namespace interlock
