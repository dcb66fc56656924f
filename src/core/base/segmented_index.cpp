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
// Segments of at least this many buckets are in huge pages. The index then has 8 MiB.
constexpr std::uint32_t kMinHugeBucketCount = 4 * kBucketsPerPage;
constexpr std::size_t kTrimmedSegmentCount = 16;

}  // namespace

void SegmentedIndex::insert(std::uint64_t hash, PoolIndex index) {
  if (index >> kIndexBitCount != 0) [[unlikely]] {
    throw std::bad_alloc();
  }
  if (segments_.empty()) {
    if (small_index_.get_size() < kMaxSmallSize) [[likely]] {
      return small_index_.insert(get_small_key(hash), index);
    }
    create_segments();
  }
  segments_[get_segment_index(hash)].insert_entry(get_tag(hash), index, huge_pages_);
}

[[gnu::noinline]] void SegmentedIndex::create_segments() {
  std::vector<Segment> segments(kSegmentCount);
  for (const auto [key, index] : small_index_.get_slots()) {
    if (index != 0) {
      segments[key % kSegmentCount].insert_entry(key / kSegmentCount, index, huge_pages_);
    }
  }
  segments_ = std::move(segments);
  small_index_ = {};
}

bool SegmentedIndex::erase(std::uint64_t hash, PoolIndex index) {
  if (segments_.empty()) {
    return small_index_.erase(get_small_key(hash), index);
  }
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
  segments_.clear();
  small_index_ = {};
  huge_pages_.clear();
}

void SegmentedIndex::trim_memory(TrimBudget& budget) {
  if (segments_.empty()) {
    return;
  }
  huge_pages_.trim_memory(budget);
  for (std::size_t count = 0; count < kTrimmedSegmentCount && !budget.is_spent(); ++count) {
    Segment& segment = segments_[++trim_cursor_ % kSegmentCount];
    // A single page must be emptier, since a smaller segment is resized to a lower load.
    const std::size_t min_load_percent =
        kMinLoadPercent / (segment.bucket_count == kBucketsPerPage ? 2 : 1);
    if (segment.bucket_count >= kBucketsPerPage &&
        100 * std::size_t{segment.entry_count} <
            min_load_percent * kSlotCount * segment.bucket_count) {
      budget.consume_bytes(2 * segment.bucket_count * sizeof(Bucket));
      segment.resize_buckets(huge_pages_);
    }
  }
}

SegmentedIndex::Segment::~Segment() {
  const std::size_t size =
      ends_huge_page ? kHugePageSize - reinterpret_cast<std::uintptr_t>(buckets) % kHugePageSize
                     : bucket_count * sizeof(Bucket);
  free_aligned_block(buckets, size, bucket_count >= kBucketsPerPage);
}

void SegmentedIndex::Segment::swap(Segment& other) noexcept {
  std::swap(buckets, other.buckets);
  std::swap(bucket_count, other.bucket_count);
  const std::pair<std::uint32_t, bool> fields(std::uint32_t{entry_count}, bool{ends_huge_page});
  entry_count = other.entry_count;
  ends_huge_page = other.ends_huge_page;
  other.entry_count = fields.first;
  other.ends_huge_page = fields.second;
}

void SegmentedIndex::Segment::insert_entry(std::uint32_t tag, PoolIndex index,
                                           HugePageCursor& huge_pages) {
  if (100 * std::size_t{entry_count} >= kMaxLoadPercent * kSlotCount * bucket_count) [[unlikely]] {
    resize_buckets(huge_pages);
  }
  store_entry(tag, index);
  ++entry_count;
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

[[gnu::noinline]] void SegmentedIndex::Segment::resize_buckets(HugePageCursor& huge_pages) {
  const std::uint32_t min_count =
      100 * std::size_t{entry_count} / (kResizedLoadPercent * kSlotCount) + 1;
  const std::uint32_t count = min_count <= kBucketsPerPage
                                  ? std::bit_ceil(min_count)
                                  : (min_count + kBucketsPerPage - 1) & ~(kBucketsPerPage - 1);
  const std::size_t size = count * sizeof(Bucket);
  PageBuffer block = count >= kMinHugeBucketCount ? huge_pages.allocate_block(size)
                     : count >= kBucketsPerPage   ? allocate_resident_block(size)
                                                  : PageBuffer(size, /*is_mapped=*/false);
  Segment resized;
  resized.ends_huge_page = block.get_size() != size;
  resized.buckets = reinterpret_cast<Bucket*>(block.release_data());
  resized.bucket_count = count;
  resized.entry_count = entry_count;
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
