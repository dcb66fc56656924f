#include "base/segmented_index.hpp"

#include <memory>
#include <span>

namespace interlock {
namespace {

// The share of a segment's slots that are in use. A segment below one page doubles instead.
constexpr std::size_t kMinLoadPercent = 40;
constexpr std::size_t kResizedLoadPercent = 72;
constexpr std::size_t kMaxLoadPercent = 86;

// Segments of at least this many buckets are mapped, and fill whole pages.
constexpr std::uint32_t kBucketsPerPage = 64;
constexpr std::size_t kTrimmedSegmentCount = 16;

}  // namespace

void SegmentedIndex::insert(std::uint64_t hash, PoolIndex index) {
  if (index >> kIndexBitCount != 0) [[unlikely]] {
    throw std::bad_alloc();
  }
  Segment& segment = segments_[get_segment_index(hash)];
  if (100 * std::size_t{segment.entry_count} >= kMaxLoadPercent * kSlotCount * segment.bucket_count)
      [[unlikely]] {
    segment.resize_buckets();
  }
  segment.store_entry(get_tag(hash), index);
  ++segment.entry_count;
}

bool SegmentedIndex::erase(std::uint64_t hash, PoolIndex index) {
  Segment& segment = segments_[get_segment_index(hash)];
  const std::uint32_t tag = get_tag(hash);
  const auto [bucket, slot] =
      segment.find_slot(tag, [index](PoolIndex other) { return other == index; });
  if (bucket == nullptr) {
    return false;
  }
  bucket->short_tags[slot] = 0;
  bucket->words[slot] = 0;
  --segment.entry_count;
  for (std::size_t position = segment.get_home_position(tag); &segment.buckets[position] != bucket;
       position = segment.get_next_position(position)) {
    std::uint8_t& count = segment.buckets[position].overflow_counts[tag % 4];
    count -= count != UINT8_MAX ? 1 : 0;
  }
  return true;
}

void SegmentedIndex::clear() {
  for (Segment& segment : segments_) {
    segment = {};
  }
}

void SegmentedIndex::trim_memory(TrimBudget& budget) {
  for (std::size_t count = 0; count < kTrimmedSegmentCount && !budget.is_spent(); ++count) {
    Segment& segment = segments_[++trim_cursor_ % kSegmentCount];
    // A single page must be emptier, since a smaller segment is resized to a lower load.
    const std::size_t min_load_percent =
        kMinLoadPercent / (segment.bucket_count == kBucketsPerPage ? 2 : 1);
    if (segment.bucket_count >= kBucketsPerPage &&
        100 * std::size_t{segment.entry_count} <
            min_load_percent * kSlotCount * segment.bucket_count) {
      budget.consume_bytes(2 * segment.bucket_count * sizeof(Bucket));
      segment.resize_buckets();
    }
  }
}

SegmentedIndex::Segment::~Segment() {
  free_block(buckets, bucket_count * sizeof(Bucket), bucket_count >= kBucketsPerPage);
}

void SegmentedIndex::Segment::swap(Segment& other) noexcept {
  std::swap(buckets, other.buckets);
  std::swap(bucket_count, other.bucket_count);
  std::swap(entry_count, other.entry_count);
}

// NOLINTNEXTLINE(readability-make-member-function-const): the segment owns its buckets.
void SegmentedIndex::Segment::store_entry(std::uint32_t tag, PoolIndex index) {
  for (std::size_t position = get_home_position(tag);; position = get_next_position(position)) {
    Bucket& bucket = buckets[position];
    if (const std::uint64_t empty_slots = bucket.match_slots(0); empty_slots != 0) [[likely]] {
      const std::size_t slot = Bucket::get_first_slot(empty_slots);
      bucket.short_tags[slot] = tag;
      bucket.words[slot] = tag >> 16 << kIndexBitCount | index;
      return;
    }
    std::uint8_t& count = bucket.overflow_counts[tag % 4];
    count += count != UINT8_MAX ? 1 : 0;
  }
}

[[gnu::noinline]] void SegmentedIndex::Segment::resize_buckets() {
  const std::uint32_t min_count =
      100 * std::size_t{entry_count} / (kResizedLoadPercent * kSlotCount) + 1;
  const std::uint32_t count = min_count <= kBucketsPerPage
                                  ? std::bit_ceil(min_count)
                                  : (min_count + kBucketsPerPage - 1) & ~(kBucketsPerPage - 1);
  Segment resized;
  resized.buckets =
      static_cast<Bucket*>(allocate_block(count * sizeof(Bucket), count >= kBucketsPerPage));
  resized.bucket_count = count;
  resized.entry_count = entry_count;
  if (count >= kBucketsPerPage) {
    populate_pages(resized.buckets, count * sizeof(Bucket));
  }
  std::uninitialized_value_construct_n(resized.buckets, count);
  for (const Bucket& bucket : std::span(buckets, bucket_count)) {
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
      if (bucket.short_tags[slot] != 0) {
        resized.store_entry(bucket.get_tag(slot), bucket.get_index(slot));
      }
    }
  }
  swap(resized);
}

}  // namespace interlock
